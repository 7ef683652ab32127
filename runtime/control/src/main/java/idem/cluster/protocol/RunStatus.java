package idem.cluster.protocol;

import idem.cluster.ledger.Origin;
import idem.engine.ports.BlobRef;
import idem.engine.run.Phase;
import idem.engine.run.Progress;
import idem.engine.run.SkipReport;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Where a run stands.
 *
 * @param id its number
 * @param identity which no other run anywhere has
 * @param phase is {@link Phase#RUNNING} until it stops, also while it is queued
 * @param plan its classes and layout, which are kept only while it runs
 * @param results how many have been saved
 * @param unconfirmed the names of those that a recovery found with no proof that they had been saved
 * @param rollbacks how many shards were started again in those recoveries
 * @param progress live counts, which are zero once the run has stopped
 * @param blockedReason what it is waiting for and why, or empty
 * @param outcome set once it has finished
 * @param error why it failed, or empty
 * @param owners the node that runs each shard, or -1; empty for a watcher that waits, since that is answered for every result
 * @param placeInQueue counting from 1, or 0 unless it is queued
 * @param requeues how often it has gone back to its checkpoint, since runs had filled a heap between them
 * @param hold why it must not be deleted, or empty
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
        String blockedReason,
        @Nullable BlobRef outcome,
        String error,
        List<Integer> owners,
        int placeInQueue,
        int requeues,
        Scheduling scheduling,
        String hold,
        SkipReport skipping) {
    public boolean isQueued() {
        return placeInQueue > 0;
    }

    /** Returns the phase for a user, to whom a run that went on to its end with a trouble has failed. */
    public Phase verdict() {
        return isQueued() ? Phase.QUEUED : phase.given(error);
    }
}
