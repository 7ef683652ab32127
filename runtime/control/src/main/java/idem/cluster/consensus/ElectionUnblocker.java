package idem.cluster.consensus;

import idem.cluster.protocol.Calls;
import idem.cluster.protocol.LogPosition;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.VoterConfiguration;
import idem.cluster.protocol.VoterId;
import idem.cluster.time.Loop;
import idem.cluster.time.Tasks;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the two states in which enough seats are open, and Raft still elects nobody.
 *
 * <p>A leader may fall in a change of seats, and leave the longest log on one that is leaving or not yet in. That can't
 * win, and votes for no shorter log, so it sends its own to the others.
 *
 * <p>One of two voters may have moved. Its seat opens only at its old address, and the other can commit no change without
 * it, so that one logs a new seat in its place.
 */
final class ElectionUnblocker {
    private record Offer(VoterId seat, LogPosition after) {}

    private static final Logger LOG = LoggerFactory.getLogger(ElectionUnblocker.class);

    private final Calls calls;
    private final Loop loop;
    private final Executor io;
    /** A try that failed is repeated with the same seat, or the moved node would get one more at each survey. */
    private volatile @Nullable Offer offer;

    ElectionUnblocker(Calls calls, Loop loop, Executor io) {
        this.calls = calls;
        this.loop = loop;
        this.io = io;
    }

    /** Takes one step, if the survey calls for any. If that fails, the next survey calls for it again. */
    CompletableFuture<?> resolve(Replica voter, HandshakeReplies survey) {
        List<CompletableFuture<?>> steps = new ArrayList<>();
        if (!survey.isContradicted() && !voter.isElected()) {
            // A change to a pair of which one is silent could never be finished, so it had better be forgotten.
            VoterConfiguration seating = voter.seating();
            boolean whole = !seating.leavesAPair(voter.seat())
                    || seating.seats().stream().map(VoterId::address).noneMatch(survey.silent()::contains);
            survey.behind(voter.seat()).forEach((seat, log) -> steps.add(relay(voter, seat, log, whole)));
            if (survey.isMostAdvanced(voter.seat()) && survey.electorate().contains(voter.seat())) {
                survey.movedFellow()
                        .ifPresent(moved ->
                                survey.floor().ifPresent(floor -> steps.add(pair(voter, moved.address(), floor))));
            }
        }
        return CompletableFuture.allOf(steps.toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<?> relay(Replica voter, VoterId to, LogPosition theirs, boolean whole) {
        return Tasks.call(
                () -> {
                    voter.relay(to, theirs, whole);
                    return new Reply.Done();
                },
                io);
    }

    private CompletableFuture<?> pair(Replica voter, Address node, Fence.Floor floor) {
        long term = floor.term() + 1;
        Offer last = offer;
        VoterId fresh = last != null
                        && last.seat().address().equals(node)
                        && last.after().equals(floor.log())
                ? last.seat()
                : VoterId.create(term, node, loop.random());
        offer = new Offer(fresh, floor.log());
        return calls.send(node, new Request.TakeSeat(fresh), Timeouts.SLOW_ANSWER)
                .thenCompose(taken -> Tasks.call(
                        () -> {
                            voter.pairWith(fresh, floor.log(), term);
                            LOG.info(
                                    "{}: the other voter has moved to {}, and has a new seat there",
                                    voter.seat().address(),
                                    node);
                            return taken;
                        },
                        io));
    }
}
