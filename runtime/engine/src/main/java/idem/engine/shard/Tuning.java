package idem.engine.shard;

import idem.engine.ports.ChunkedBlob;
import idem.engine.snapshot.Paging;

/**
 * How shards share threads and memory. Nothing here can change a run's results.
 *
 * @param sliceNs how long a shard runs objects before it sends, receives and lets other shards run
 * @param briefTurnNs about what waking a worker costs; shards whose turns are no longer share one, and with 0 none do
 * @param pollQuantum how many loop iterations pass between looks at the clock
 * @param queueBytes about how much one shard invites its senders to queue
 * @param roundTrips whether every object is replaced by a snapshot of itself whenever it is suspended, as a test.
 *     That finds state which a snapshot loses. It is off since it only costs time, which was not measured; turn it on to
 *     test a change to snapshots. See journal/exact-snapshots.md.
 * @param eagerInterims whether interim checkpoints are taken far more often than they pay, as a test. Short runs then
 *     restore from them too. It is off since it only costs time, which was not measured; turn it on to test a change to
 *     recovery or moves. See journal/interim-checkpoints.md.
 * @param auditsIdleObjects whether checkpoints read idle objects after all, and fail if one has changed. That finds a change
 *     which nothing noted. It is off since it costs all that is saved; the simulator turns it on. See journal/idle-objects-in-checkpoints.md.
 */
public record Tuning(
        long sliceNs,
        long briefTurnNs,
        int pollQuantum,
        long queueBytes,
        boolean roundTrips,
        boolean eagerInterims,
        boolean auditsIdleObjects,
        Paging paging) {
    public Tuning(long sliceNs, int pollQuantum, long queueBytes, boolean roundTrips) {
        this(sliceNs, 0, pollQuantum, queueBytes, roundTrips, false, false, Paging.on(1));
    }

    public Tuning withEagerInterims() {
        return new Tuning(sliceNs, briefTurnNs, pollQuantum, queueBytes, roundTrips, true, auditsIdleObjects, paging);
    }

    public Tuning withAuditOfIdleObjects() {
        return new Tuning(sliceNs, briefTurnNs, pollQuantum, queueBytes, roundTrips, eagerInterims, true, paging);
    }

    public Tuning with(Paging other) {
        return new Tuning(
                sliceNs, briefTurnNs, pollQuantum, queueBytes, roundTrips, eagerInterims, auditsIdleObjects, other);
    }

    public Tuning withBriefTurnNs(long ns) {
        return new Tuning(sliceNs, ns, pollQuantum, queueBytes, roundTrips, eagerInterims, auditsIdleObjects, paging);
    }

    /** Returns how many of the node's cores may help with an image. */
    public int cores() {
        return paging.threads();
    }

    /** Returns the size at which a result is cut as it is appended to, which is smaller in a small heap. */
    public int chunkBytes() {
        return Math.clamp(queueBytes, 1, ChunkedBlob.CHUNK_BYTES);
    }

    /** Returns the size beyond which a few batches are more than any receiver has invited. */
    public long largeBatchBytes() {
        return queueBytes / 4;
    }

    /** Returns how long one shard may keep others waiting that share its worker. */
    public long longTurnNs() {
        return 4 * briefTurnNs;
    }
}
