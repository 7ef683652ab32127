package idem.cluster.leader;

import idem.cluster.ledger.Entry;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.Roster;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.Seat;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Address;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the control group at five serving seats on five machines, or as near as the cluster allows, one change at a time.
 *
 * <p>A lost seat with no spare to take over stays in the group. A smaller group would commit on fewer disks, and a
 * paused voter that woke could no longer help it.
 */
final class SeatKeeper {
    /** How long a new leader waits for the node of a founding seat to join, before it counts that seat as lost. */
    private static final long TIME_TO_JOIN_MS = 2_200;

    /** Longer than the offer of a seat may take, since one that gets no answer fails by itself. */
    private static final long ABANDON_AFTER_MS =
            Timeouts.SLOW_ANSWER.plus(Timeouts.ANSWER).toMillis();

    /** A seat catches up in about a second. One whose disk hangs would still say that it serves. */
    private static final long MOST_CATCH_UP_MS = 60_000;

    private static final long FIRST_BACK_OFF_MS = 20_000;
    private static final int MOST_DOUBLINGS = 5;

    private static final Logger LOG = LoggerFactory.getLogger(SeatKeeper.class);

    private final Term term;
    private final Calls calls;
    private final AwakeClock clock;
    /** What each seat's node last said of it. */
    private final Map<Seat, Boolean> serves = new HashMap<>();

    private final Set<Address> leaving = new HashSet<>();
    private List<Seat> seats;
    private boolean changing;
    private @Nullable Seat offered;
    private long offeredAtMs;
    private long offeredServedAtMs;
    private long retryAtMs;

    SeatKeeper(Term term, Calls calls, AwakeClock clock) {
        this.term = term;
        this.calls = calls;
        this.clock = clock;
        this.seats = term.voter().seating().all();
    }

    List<Address> addresses() {
        return seats.stream().map(Seat::address).distinct().toList();
    }

    Reply hear(Request.Seated report) {
        heard(report.node(), report.serving());
        return new Reply.Retired(retired(report.held()));
    }

    private void heard(Address node, List<String> servingSeats) {
        if (offered != null
                && servingSeats.contains(offered.id())
                && clock.millis() - offeredAtMs < MOST_CATCH_UP_MS - ABANDON_AFTER_MS) {
            offeredServedAtMs = clock.millis();
        }
        for (Seat seat : seats) {
            if (seat.address().equals(node)) {
                serves.put(seat, servingSeats.contains(seat.id()));
            }
        }
    }

    /** Gives up the seat at an address even if no spare can take it. */
    void release(Address address) {
        leaving.add(address);
    }

    boolean isSettled(Roster roster) {
        return !changing
                && term.voter().committedSeating().isPresent()
                && seats.stream().allMatch(seat -> serves.containsKey(seat) && !isLost(seat, roster))
                && (seats.size() >= Seat.MOST || spares(seats, roster).findAny().isEmpty());
    }

    /**
     * Picks out the seats that can never vote again. One made in a later term is unknown here, not retired: this leader
     * may have been deposed without knowing it.
     */
    private List<String> retired(List<String> held) {
        return term.voter()
                .committedSeating()
                .map(seating -> held.stream()
                        .filter(id -> Seat.termOf(id) <= term.leader().term())
                        .filter(id -> offered == null || !offered.id().equals(id))
                        .filter(id -> seating.seats().stream()
                                .noneMatch(seat -> seat.id().equals(id)))
                        .toList())
                .orElse(List.of());
    }

    void tick(Roster roster) {
        seats = term.voter().seating().all();
        abandonDeadOffer(roster);
        if (changing
                || clock.millis() < retryAtMs
                || term.voter().committedSeating().isEmpty()) {
            return;
        }
        List<Seat> lost = seats.stream().filter(seat -> isLost(seat, roster)).toList();
        List<Seat> serving = seats.stream().filter(seat -> !lost.contains(seat)).toList();
        Seat own = term.voter().seat();
        List<Seat> others = serving.stream().filter(seat -> !seat.equals(own)).toList();
        Optional<Seat> heir = others.stream()
                .filter(seat -> serves.containsKey(seat) && !isDraining(seat, roster))
                .findAny();
        if (isDraining(own, roster) && heir.isPresent()) {
            changing = true;
            var _ = term.voter().handOver(heir.get()).whenCompleteAsync((_, _) -> pause(), term.loop());
            return;
        }
        Seat out = Stream.concat(lost.stream(), others.stream().filter(seat -> isMisplaced(seat, serving, roster)))
                .findFirst()
                .orElse(null);
        Optional<NodeRecord> spare =
                out != null || seats.size() < Seat.MOST ? spare(serving, roster) : Optional.empty();
        if (spare.isPresent()) {
            // A node that has lost a seat takes the new one in that seat's place, not beside it.
            Address address = spare.get().address();
            Seat replaced = lost.stream()
                    .filter(seat -> seat.address().equals(address))
                    .findAny()
                    .orElse(out);
            change(
                    replaced,
                    Seat.create(term.leader().term(), address, term.loop().random()));
        } else {
            seats.stream()
                    .filter(seat -> !seat.equals(own) && isLeaving(seat, roster))
                    .findAny()
                    .ifPresent(seat -> change(seat, null));
        }
    }

    /**
     * Ratis gives up on a new seat that has died only when it is idle, and allows no other change until then. Stepping
     * down is the one way to call the change off. The ledger tells the next leader whose fault that was.
     */
    private void abandonDeadOffer(Roster roster) {
        if (offered != null && clock.millis() - offeredServedAtMs > stretched(ABANDON_AFTER_MS)) {
            LOG.info("the new seat at {} does not serve, so this leader steps down", offered.address());
            offeredServedAtMs = clock.millis();
            var _ = term.loop()
                    .limit(countForfeits(offered, roster, forfeits -> forfeits + 1), Timeouts.ANSWER)
                    .whenComplete((_, _) -> {
                        var _ = term.voter().handOver(null);
                    });
        }
    }

    private CompletableFuture<?> countForfeits(Seat seat, Roster roster, IntUnaryOperator count) {
        NodeRecord node = roster.at(seat.address()).orElse(null);
        return node == null || count.applyAsInt(node.forfeits()) == node.forfeits()
                ? CompletableFuture.completedFuture(null)
                : term.commit(new Entry.Forfeit(node.disk(), count.applyAsInt(node.forfeits())));
    }

    private static boolean isDraining(Seat seat, Roster roster) {
        return roster.at(seat.address()).filter(NodeRecord::draining).isPresent();
    }

    private boolean isLost(Seat seat, Roster roster) {
        boolean absent = roster.at(seat.address())
                .map(node -> !node.isLive())
                .orElse(clock.millis() > stretched(TIME_TO_JOIN_MS));
        return !seat.equals(term.voter().seat()) && (absent || !serves.getOrDefault(seat, true));
    }

    private boolean isMisplaced(Seat seat, List<Seat> serving, Roster roster) {
        List<Seat> others =
                serving.stream().filter(other -> !other.equals(seat)).toList();
        return roster.at(seat.address())
                .filter(node -> node.draining()
                        || machines(others, roster).contains(node.who().machine()))
                .isPresent();
    }

    private boolean isLeaving(Seat seat, Roster roster) {
        return leaving.contains(seat.address())
                && roster.at(seat.address()).map(NodeRecord::draining).orElse(true);
    }

    /** Draws at random, so that one node that can't take a seat does not hold the group up. */
    private Optional<NodeRecord> spare(List<Seat> serving, Roster roster) {
        List<NodeRecord> spares =
                spares(serving, roster).filter(this::hasWaited).toList();
        return spares.isEmpty()
                ? Optional.empty()
                : Optional.of(spares.get(term.loop().random().nextInt(spares.size())));
    }

    private static Stream<NodeRecord> spares(List<Seat> serving, Roster roster) {
        Set<String> taken = machines(serving, roster);
        return roster.disks().stream()
                .filter(node -> node.isLive()
                        && !node.draining()
                        && !taken.contains(node.who().machine()));
    }

    /** A forfeit ends a term, so the wait is counted from the start of this one. */
    private boolean hasWaited(NodeRecord spare) {
        return spare.forfeits() == 0
                || clock.millis() >= FIRST_BACK_OFF_MS << Math.min(spare.forfeits() - 1, MOST_DOUBLINGS);
    }

    private static Set<String> machines(List<Seat> seats, Roster roster) {
        return seats.stream()
                .flatMap(seat -> roster.at(seat.address()).stream())
                .map(node -> node.who().machine())
                .collect(Collectors.toSet());
    }

    private void change(@Nullable Seat out, @Nullable Seat in) {
        List<Seat> next = new ArrayList<>(seats);
        next.remove(out);
        CompletableFuture<?> taken = CompletableFuture.completedFuture(null);
        if (in != null) {
            next.add(in);
            taken = calls.send(in.address(), new Request.TakeSeat(in), Timeouts.SLOW_ANSWER);
        }
        changing = true;
        offered = in;
        offeredAtMs = clock.millis();
        offeredServedAtMs = offeredAtMs;
        var _ = taken.thenComposeAsync(_ -> term.voter().reseat(term.leader().term(), next), term.loop())
                .whenCompleteAsync((_, failure) -> changed(next, failure), term.loop());
    }

    private void changed(List<Seat> next, @Nullable Throwable failure) {
        if (failure == null && offered != null) {
            var _ = countForfeits(offered, term.ledger().roster(), _ -> 0);
        }
        changing = false;
        offered = null;
        if (failure != null) {
            pause();
            List<Address> addresses = next.stream().map(Seat::address).toList();
            LOG.info("could not make {} the voters: {}", addresses, failure.toString());
        }
    }

    private long stretched(long usualMs) {
        return usualMs + calls.allowance().toMillis();
    }

    private void pause() {
        changing = false;
        retryAtMs = clock.millis() + Timeouts.RETRY.toMillis();
    }
}
