package idem.cluster.consensus;

import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Leader;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.Seat;
import idem.cluster.time.Loop;
import idem.cluster.time.Tasks;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The seats on one node's disk: usually none, often one, and two while a new one replaces the one that a restart closed.
 * A seat's folder is deleted only when a leader says that the group has let it go.
 */
public final class Seats implements AutoCloseable {
    /** How long a node looks for a leader before it concludes that its closed seats are needed. */
    private static final Duration LEADERLESS = Duration.ofSeconds(1);

    private static final Duration ROUND = Duration.ofMillis(40);
    /** The gap between voters' bids to succeed a dead leader, which keeps them from splitting the vote. */
    private static final Duration TURN = Duration.ofMillis(100);

    private static final Logger LOG = LoggerFactory.getLogger(Seats.class);

    private final SeatDisk disk;
    private final Address address;
    private final ClusterConfig config;
    private final Loop loop;
    private final Calls calls;
    private final Runnable onChange;
    private final Map<String, HeldSeat> held = new ConcurrentHashMap<>();

    private volatile long ledAtNs;
    private volatile boolean everLed;
    private volatile boolean closed;

    /** @param onChange called, on any thread, when a ledger changes or a seat comes to lead */
    public Seats(SeatDisk disk, ClusterConfig config, Address address, Calls calls, Loop loop, Runnable onChange) {
        this.disk = disk;
        this.address = address;
        this.config = config;
        this.calls = calls;
        this.loop = loop;
        this.onChange = onChange;
        ledAtNs = loop.nanoTime();
        disk.found().forEach(id -> held.put(id, heldSeat(id)));
    }

    public void start() {
        held.values()
                .forEach(seat ->
                        disk.io().execute(() -> tend(seat, disk.isBlank(seat.id()), new Mandate(calls, loop))));
    }

    public List<String> held() {
        return List.copyOf(held.keySet());
    }

    /** Lists the seats that would follow the leader of {@code term}. */
    public List<String> serving(long term) {
        return voters().filter(voter -> voter.fence().admitsLeader(term))
                .map(voter -> voter.seat().id())
                .toList();
    }

    public Optional<Replica> leading() {
        return voters().filter(voter -> voter.leadingTerm() >= 0).findAny();
    }

    /** Says which seat can't be opened until this process has ended. */
    public Optional<String> lostLock() {
        return held.values().stream()
                .filter(HeldSeat::isLockedOut)
                .map(seat -> "a server that failed has kept the lock of seat " + seat.id())
                .findAny();
    }

    /** Takes note that a leader is at work, and that it no longer needs some of this node's seats. */
    public void heardFromLeader(List<String> retired) {
        ledAtNs = loop.nanoTime();
        everLed = true;
        retired.stream().map(held::get).filter(Objects::nonNull).forEach(HeldSeat::retire);
    }

    /** Takes note that a node has failed. If it led, the voters stand for election in turn. */
    public void died(Address peer) {
        voters().forEach(voter -> voter.followed()
                .filter(leader -> leader.address().equals(peer))
                .ifPresent(leader -> succeed(voter, leader)));
    }

    public CompletableFuture<Reply> deliver(Request.Raft call) {
        return later(() -> {
            Replica voter = Optional.ofNullable(held.get(call.seat()))
                    .flatMap(HeldSeat::voter)
                    .orElseThrow(() -> new IOException("seat " + call.seat() + " is not open at " + address));
            return new Reply.Raft(voter.deliver(call));
        });
    }

    public CompletableFuture<Reply> survey(Request.Survey survey) {
        String id = survey.seat();
        return later(() -> {
            HeldSeat seat = held.get(id);
            if (seat == null || seat.isUnreadable()) {
                return new Reply.Surveyed(null);
            }
            Optional.ofNullable(survey.asker()).ifPresent(seat::askedBy);
            return new Reply.Surveyed(seat.voter()
                    .orElseThrow(() -> new IOException("seat " + id + " is not open yet"))
                    .report());
        });
    }

    public CompletableFuture<Reply> take(Seat offered) {
        return open(offered, List.of());
    }

    /** Begins a group of one. Only one node is ever asked to in an era, but it may be asked again. */
    public CompletableFuture<Reply> foundAlone() {
        Seat only = Seat.firstOfEra(address);
        return everLed ? CompletableFuture.completedFuture(new Reply.Done()) : open(only, List.of(only));
    }

    @Override
    public void close() {
        closed = true;
        disk.close();
        held.values().forEach(HeldSeat::close);
    }

    private CompletableFuture<Reply> open(Seat fresh, List<Seat> first) {
        return later(() -> {
            HeldSeat seat = heldSeat(fresh.id());
            if (held.putIfAbsent(fresh.id(), seat) == null) {
                try {
                    seat.openNew(first);
                } finally {
                    tend(seat, false, new Mandate(calls, loop));
                }
            }
            return new Reply.Done();
        });
    }

    /** Looks after one seat, a round at a time, for as long as the node has it. */
    private void tend(HeldSeat seat, boolean founding, Mandate mandate) {
        if (closed) {
            return;
        }
        if (seat.isRetired()) {
            var _ = later(() -> forget(seat));
            return;
        }
        var _ = loop.pause(ROUND)
                .thenComposeAsync(_ -> review(seat, mandate), disk.io())
                .thenComposeAsync(_ -> reopenIfNeeded(seat, founding), disk.io())
                .whenComplete((_, failure) -> {
                    if (failure != null && !closed) {
                        LOG.warn("{}: could not look after seat {}, and will try again", address, seat.id(), failure);
                    }
                    tend(seat, founding, mandate);
                });
    }

    private CompletableFuture<?> review(HeldSeat seat, Mandate mandate) {
        seat.closeIfStopped();
        return seat.voter()
                .<CompletableFuture<?>>map(mandate::renewOrResign)
                .orElse(CompletableFuture.completedFuture(null));
    }

    private CompletableFuture<?> reopenIfNeeded(HeldSeat seat, boolean founding) {
        boolean needed = (founding && !everLed) || loop.nanoTime() - ledAtNs > LEADERLESS.toNanos();
        CompletableFuture<?> surveyed = needed ? seat.reopen() : CompletableFuture.completedFuture(null);
        disk.keepRoom();
        return surveyed;
    }

    private Reply forget(HeldSeat retired) {
        retired.close();
        disk.delete(retired.id());
        held.remove(retired.id());
        if (held.isEmpty()) {
            disk.giveUpRoom();
        }
        return new Reply.Done();
    }

    /** A bid that failed would begin a term without a leader, and leave the next to Raft's own timeouts. */
    private void succeed(Replica voter, Leader failed) {
        int turn = voter.seating().seats().stream()
                .filter(seat -> !seat.address().equals(failed.address()))
                .toList()
                .indexOf(voter.seat());
        if (turn >= 0) {
            var _ = loop.pause(TURN.multipliedBy(turn))
                    .thenComposeAsync(_ -> Quorum.wouldElect(voter, calls), disk.io())
                    .thenCompose(_ -> later(() -> {
                        voter.succeed(failed);
                        return new Reply.Done();
                    }));
        }
    }

    public Stream<Replica> voters() {
        return held.values().stream().flatMap(seat -> seat.voter().stream());
    }

    private HeldSeat heldSeat(String id) {
        return new HeldSeat(new Seat(id, address), disk, config, calls, loop, onChange);
    }

    private CompletableFuture<Reply> later(Callable<Reply> work) {
        return Tasks.call(work, disk.io());
    }
}
