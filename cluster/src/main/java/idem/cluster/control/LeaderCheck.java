package idem.cluster.control;

import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.Seat;
import idem.cluster.protocol.SeatReport;
import idem.cluster.protocol.Seating;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Asks the other seats whether they have seen a later term. If a majority have not, no later leader had been elected
 * when the check began, so this one's ledger held everything that anyone had been told.
 *
 * <p>Ratis's own linearizable reads skip this round whenever the commit index has been confirmed once before, so a
 * leader that has been cut off goes on answering them.
 */
final class LeaderCheck {
    private final Seating seating;
    private final Set<Seat> loyal = new HashSet<>();
    private final CompletableFuture<Void> confirmed = new CompletableFuture<>();

    private LeaderCheck(Seating seating) {
        this.seating = seating;
    }

    static CompletableFuture<?> of(Seat leader, long term, Seating seating, Calls calls) {
        LeaderCheck check = new LeaderCheck(seating);
        check.count(leader);
        CompletableFuture<?>[] answers = seating.all().stream()
                .filter(seat -> !seat.equals(leader))
                .map(seat -> calls.send(seat.address(), new Request.Survey(seat.id()), RatisSettings.CALL_TIMEOUT)
                        .thenAccept(reply -> {
                            if (reply instanceof Reply.Surveyed(SeatReport report)
                                    && report != null
                                    && report.current()
                                    && report.term() <= term) {
                                check.count(seat);
                            }
                        }))
                .toArray(CompletableFuture<?>[]::new);
        var _ = CompletableFuture.allOf(answers)
                .whenComplete((_, _) -> check.confirmed.completeExceptionally(
                        new IOException("too few voters confirmed the leader of term " + term)));
        return check.confirmed;
    }

    private synchronized void count(Seat seat) {
        loyal.add(seat);
        if (hasMajorityOf(seating.seats()) && (!seating.isChanging() || hasMajorityOf(seating.outgoing()))) {
            confirmed.complete(null);
        }
    }

    private boolean hasMajorityOf(List<Seat> seats) {
        return seats.stream().filter(loyal::contains).count() > seats.size() / 2;
    }
}
