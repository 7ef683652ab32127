package idem.engine.shard;

import idem.engine.snapshot.Paging;

/**
 * How shards share threads and memory. Nothing here can change a run's results.
 *
 * @param sliceNs how long a shard runs objects before it sends, receives and lets other shards run
 * @param pollQuantum how many loop iterations pass between looks at the clock
 * @param queueBytes about how much one shard invites its senders to queue
 * @param roundTrips whether every object is replaced by a snapshot of itself whenever it is suspended, as a test
 * @param eagerInterims whether interim checkpoints are taken far more often than they pay, as a test
 */
public record Tuning(
        long sliceNs, int pollQuantum, long queueBytes, boolean roundTrips, boolean eagerInterims, Paging paging) {
    public Tuning(long sliceNs, int pollQuantum, long queueBytes, boolean roundTrips) {
        this(sliceNs, pollQuantum, queueBytes, roundTrips, false, Paging.on(1));
    }

    public Tuning withEagerInterims() {
        return new Tuning(sliceNs, pollQuantum, queueBytes, roundTrips, true, paging);
    }

    public Tuning with(Paging other) {
        return new Tuning(sliceNs, pollQuantum, queueBytes, roundTrips, eagerInterims, other);
    }
}
