package idem.cluster.consensus;

import idem.cluster.protocol.Calls;
import idem.cluster.protocol.CommitWatermark;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.VoterConfiguration;
import idem.cluster.protocol.VoterId;
import idem.cluster.protocol.VoterReport;
import idem.cluster.time.Timeouts;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;

/** Asks the other seats what they hold, to find whether a majority agree with this one. */
public final class Quorum {
    private final VoterConfiguration seating;
    private final Set<VoterId> agreed = new HashSet<>();
    private final CompletableFuture<Void> reached = new CompletableFuture<>();

    private Quorum(VoterConfiguration seating) {
        this.seating = seating;
    }

    /**
     * Completes if a majority have seen no later term. Then no later leader had been elected when the call began, so this
     * one's ledger held everything that anyone had been told.
     *
     * <p>Ratis's own linearizable reads skip this round whenever the commit index has been confirmed once before, so a
     * leader that has been cut off goes on answering them.
     */
    public static CompletableFuture<?> confirmsLeader(Replica leader, long term, Calls calls) {
        return backs(leader, term, leader.seating(), calls);
    }

    /**
     * Does as {@link #confirmsLeader} does, but counts no node that was told of entries which the ledger lacks. Histories that
     * parted at a restore share their seats and terms, so Raft may elect a leader of one with the votes of the other.
     */
    public static CompletableFuture<?> confirmsLedger(Replica leader, long term, Calls calls) {
        return leader.leadingTerm() == term
                ? ask(
                        leader.seat(),
                        leader.seating(),
                        calls,
                        (report, mark) -> report.term() <= term && mark.isIn(leader.ledger()))
                : CompletableFuture.failedFuture(new IOException("term " + term + " is over"));
    }

    /** Completes if a majority of some seats are up, and would follow the leader of {@code term}. */
    public static CompletableFuture<?> backs(Replica leader, long term, VoterConfiguration seating, Calls calls) {
        return leader.leadingTerm() == term
                ? ask(leader.seat(), seating, calls, (report, _) -> report.term() <= term)
                : CompletableFuture.failedFuture(new IOException("term " + term + " is over"));
    }

    /** Completes if a majority would elect a seat just now. */
    static CompletableFuture<?> wouldElect(Replica candidate, Calls calls) {
        VoterReport own = candidate.report();
        return ask(
                candidate.seat(),
                own.seating(),
                calls,
                (report, _) -> report.term() <= own.term() && report.log().compareTo(own.log()) <= 0);
    }

    private static CompletableFuture<?> ask(
            VoterId own, VoterConfiguration seating, Calls calls, BiPredicate<VoterReport, CommitWatermark> agrees) {
        Quorum quorum = new Quorum(seating);
        quorum.count(own);
        CompletableFuture<?>[] answers = seating.all().stream()
                .filter(seat -> !seat.equals(own))
                .map(seat -> calls.send(seat.address(), new Request.Survey(seat.id(), own), Timeouts.ANSWER)
                        .thenAccept(reply -> {
                            if (reply instanceof Reply.Surveyed(VoterReport report, CommitWatermark mark)
                                    && report != null
                                    && report.current()
                                    && agrees.test(report, mark)) {
                                quorum.count(seat);
                            }
                        }))
                .toArray(CompletableFuture<?>[]::new);
        var _ = CompletableFuture.allOf(answers)
                .whenComplete((_, _) -> quorum.reached.completeExceptionally(
                        new IOException("too few voters agreed with seat " + own.id())));
        return quorum.reached;
    }

    private synchronized void count(VoterId seat) {
        agreed.add(seat);
        if (hasMajorityOf(seating.seats()) && (!seating.isChanging() || hasMajorityOf(seating.outgoing()))) {
            reached.complete(null);
        }
    }

    private boolean hasMajorityOf(List<VoterId> seats) {
        return seats.stream().filter(agreed::contains).count() > seats.size() / 2;
    }
}
