package idem.cluster.leader;

import idem.cluster.ledger.Applicant;
import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.Standing;
import idem.cluster.net.Address;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Admits nodes, records the failure detector's verdicts, and makes this leader known. */
final class Membership {
    /** How often the addresses of suspected nodes are called. One that restarted may know of nobody who is left. */
    private static final long CALL_GAP_MS = 2000;

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
    private static final Logger LOG = LoggerFactory.getLogger(Membership.class);

    private final Term term;
    private final Calls calls;
    private final AwakeClock clock;
    private final FailureDetector detector;
    private final SeatKeeper seats;
    private final Heartbeats heartbeats;
    private final Set<Address> missed = new HashSet<>();
    private int pendingVerdicts;
    private long loggedVersion;
    private long calledAtMs;

    Membership(Term term, Calls calls, AwakeClock clock, SeatKeeper seats) {
        this.term = term;
        this.calls = calls;
        this.clock = clock;
        this.seats = seats;
        this.detector = new FailureDetector(clock);
        this.heartbeats = new Heartbeats(term.leader(), clock, seats);
        this.loggedVersion = term.ledger().version();
        Stream.concat(addresses(node -> !node.standing().isRetired()), seats.addresses().stream())
                .distinct()
                .forEach(this::announceTo);
    }

    void tick(Ledger ledger) {
        List<Entry> verdicts = detector.verdicts(ledger.roster());
        if (pendingVerdicts == 0) {
            pendingVerdicts = verdicts.size();
            for (Entry verdict : verdicts) {
                var _ = term.commit(verdict).whenComplete((_, _) -> pendingVerdicts--);
            }
        }
        heartbeats.tick(ledger);
        for (NodeRecord node : ledger.roster().changedSince(loggedVersion)) {
            String standing = node.standing().name().toLowerCase(Locale.ROOT);
            LOG.info("{} is {}{}", node, standing, node.draining() ? ", and draining" : "");
        }
        loggedVersion = ledger.version();
        missed.forEach(this::announceTo);
        missed.clear();
        if (clock.millis() - calledAtMs >= CALL_GAP_MS) {
            calledAtMs = clock.millis();
            addresses(node -> node.standing() == Standing.SUSPECTED).forEach(this::announceTo);
        }
    }

    void unseated(Address address) {
        term.ledger().roster().at(address).ifPresent(detector::unseated);
    }

    void refused(Address address) {
        term.ledger().roster().at(address).ifPresent(detector::refused);
    }

    CompletableFuture<Reply> join(Request.Join join) {
        if (join.history() != 0 && join.history() != term.ledger().roster().history()) {
            return term.read()
                    .thenApply(
                            _ -> new Reply.Refused(
                                    "its data folder is from before this cluster was founded again;"
                                            + " to keep its runs, stop the new voters and use `idem cluster recover`, or else empty it"));
        }
        Optional<NodeRecord> twin = term.ledger()
                .roster()
                .withFolder(join.who().folder())
                .filter(node ->
                        node.isLive() && !node.address().equals(join.who().address()));
        if (twin.isPresent()) {
            return copiedOrMoved(twin.get());
        }
        return term.commit(new Entry.Join(join.who())).thenApply(ledger -> {
            NodeRecord node = ledger.roster().withFolder(join.who().folder()).orElseThrow();
            return node.standing() == Standing.REMOVED
                    ? new Reply.Refused("it was removed from the cluster; give it an empty data folder to join again")
                    : new Reply.Joined(node, ledger.roster().history());
        });
    }

    CompletableFuture<Reply> heartbeat(Request.Heartbeat heartbeat) {
        NodeRecord node = member(heartbeat.disk(), heartbeat.life()).orElse(null);
        if (node == null) {
            return CompletableFuture.completedFuture(new Reply.Stranger());
        }
        if (heartbeat.answered()) {
            detector.heard(node);
            seats.heard(node.address(), heartbeat.servingSeats());
        }
        return heartbeats.hold(heartbeat);
    }

    CompletableFuture<Reply> swamped(Request.Swamped swamped) {
        member(swamped.disk(), swamped.life()).ifPresent(detector::stirred);
        return CompletableFuture.completedFuture(new Reply.Done());
    }

    void close() {
        heartbeats.close();
    }

    /** Two nodes on one folder's identity would evict each other for ever. A folder that moved waits for the verdict. */
    private CompletableFuture<Reply> copiedOrMoved(NodeRecord twin) {
        return calls.send(twin.address(), new Request.Identify(), CALL_TIMEOUT)
                .handle((reply, _) -> reply instanceof Reply.Identified(Applicant there)
                                && there.folder().equals(twin.who().folder())
                        ? new Reply.Refused("its data folder and that of the live node at " + twin.address()
                                + " are copies of one; give this node an empty folder, or stop that one first")
                        : new Reply.NotYet("its data folder was at " + twin.address() + " a moment ago"));
    }

    private Optional<NodeRecord> member(int disk, long life) {
        List<NodeRecord> disks = term.ledger().roster().disks();
        return Optional.ofNullable(disk < disks.size() ? disks.get(disk) : null)
                .filter(node -> node.who().life() == life && !node.standing().isRetired());
    }

    private Stream<Address> addresses(Predicate<NodeRecord> which) {
        return term.ledger().roster().disks().stream().filter(which).map(NodeRecord::address);
    }

    /** If nobody listens there, the transport says so, which ends that node's grace. */
    private void announceTo(Address address) {
        var _ = calls.send(address, new Request.Announce(term.leader()), CALL_TIMEOUT)
                .whenCompleteAsync((_, failure) -> announced(address, failure == null), term.thread());
    }

    /** A live node may be waiting for the last leader, and a connection that broke in a cut fails only when it is used. */
    private void announced(Address address, boolean reached) {
        term.ledger().roster().at(address).filter(NodeRecord::isLive).ifPresent(node -> {
            if (reached) {
                detector.stirred(node);
            } else {
                missed.add(address);
            }
        });
    }
}
