package idem.cluster.protocol;

import idem.cluster.ledger.Origin;
import idem.engine.ports.BlobRef;
import idem.engine.run.Phase;
import idem.engine.run.Progress;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Where a run stands.
 *
 * @param id its number
 * @param identity which no other run anywhere has
 * @param plan its classes and layout, which are kept only while it runs
 * @param results how many have been saved
 * @param unconfirmed the names of those that a recovery found with no proof that they had been saved
 * @param rollbacks how many shards were started again in those recoveries
 * @param progress live counts, which are zero once the run has stopped
 * @param holdup what it is waiting for and why, or empty
 * @param outcome set once it has finished
 * @param error why it failed, or empty
 * @param owners the node that runs each shard, or -1
 */
public record RunStatus(
        long id,
        String identity,
        Origin origin,
        BlobRef plan,
        Phase phase,
        int results,
        Set<String> unconfirmed,
        int recoveries,
        long rollbacks,
        long committedEpoch,
        Progress progress,
        String holdup,
        @Nullable BlobRef outcome,
        String error,
        List<Integer> owners) {
    /** Returns the phase for a user, to whom a run that went on to its end with a trouble has failed. */
    public Phase verdict() {
        return phase.given(error);
    }
}
