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
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the three states in which enough replicas are open, and Raft still elects nobody, or not for long.
 *
 * <p>A leader may fall in a change of replicas, and leave the longest log on one that is leaving or not yet in. That can't
 * win, and votes for no shorter log, so it sends its own to the others.
 *
 * <p>One of two voters may have moved. Its replica opens only at its old address, and the other can commit no change without
 * it, so that one logs a new replica in its place.
 *
 * <p>A leader may step down when the voters' timeouts have grown to many seconds, as after stalls. Those are there to keep a leader, so one
 * voter stands without waiting for them.
 */
final class ElectionUnblocker {
    private record Offer(VoterId replica, LogPosition after) {}

    private static final Logger LOG = LoggerFactory.getLogger(ElectionUnblocker.class);

    private final Calls calls;
    private final Loop loop;
    private final Executor io;
    /** A try that failed is repeated with the same replica, or the moved node would get one more at each survey. */
    private volatile @Nullable Offer offer;

    ElectionUnblocker(Calls calls, Loop loop, Executor io) {
        this.calls = calls;
        this.loop = loop;
        this.io = io;
    }

    /** Takes one step, if the survey calls for any. If that fails, the next survey calls for it again. */
    CompletableFuture<?> resolve(Replica voter, SurveyReplies survey) {
        List<CompletableFuture<?>> steps = new ArrayList<>();
        if (!survey.isContradicted() && !voter.isElected()) {
            // A change to a pair of which one is silent could never be finished, so it had better be forgotten.
            VoterConfiguration configuration = voter.configuration();
            boolean whole = !configuration.leavesAPair(voter.replica())
                    || configuration.replicas().stream().map(VoterId::address).noneMatch(survey.silent()::contains);
            survey.behind(voter.replica()).forEach((replica, log) -> steps.add(relay(voter, replica, log, whole)));
            if (survey.successorOfAResignedLeader().equals(Optional.of(voter.replica()))) {
                steps.add(stand(voter, survey.floorLog().term()));
            }
            if (survey.isMostAdvanced(voter.replica()) && survey.electorate().contains(voter.replica())) {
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

    private CompletableFuture<?> stand(Replica voter, long term) {
        return Tasks.call(
                () -> {
                    voter.succeedResigned(term);
                    return new Reply.Done();
                },
                io);
    }

    private CompletableFuture<?> pair(Replica voter, Address node, Fence.Floor floor) {
        long term = floor.term() + 1;
        Offer last = offer;
        VoterId fresh = last != null
                        && last.replica().address().equals(node)
                        && last.after().equals(floor.log())
                ? last.replica()
                : VoterId.create(term, node, loop.random());
        offer = new Offer(fresh, floor.log());
        return calls.send(node, new Request.TakeReplica(fresh, voter.snapshotBytes()), Timeouts.SLOW_ANSWER)
                .thenCompose(taken -> Tasks.call(
                        () -> {
                            voter.pairWith(fresh, floor.log(), term);
                            LOG.info(
                                    "{}: the other voter has moved to {}, and has a new replica there",
                                    voter.replica().address(),
                                    node);
                            return taken;
                        },
                        io));
    }
}
