package idem.cluster.ledger;

import idem.verifier.stored.Tag;

/**
 * What a run takes of the cluster, as it or a like run has shown. A wrong need costs only time.
 *
 * @param centiCores hundredths of the cores that it keeps busy
 * @param heapPercent its state, as a share of all the heaps together
 * @param spanMs how long it takes on cores of its own, at the least; see {@link idem.engine.run.RunUsage#spanMs}
 * @param isWhole whether that was measured up to a run's end
 */
public record Need(
        @Tag(1) int centiCores,
        @Tag(2) int heapPercent,
        @Tag(3) long spanMs,
        @Tag(4) boolean isWhole) {
    public static final Need UNKNOWN = new Need(0, 0, 0, false);

    /** The most that a short run takes. */
    public static final long SHORT_MS = 1500;

    public double cores() {
        return centiCores / 100.0;
    }

    public boolean isShort() {
        return isWhole && spanMs <= SHORT_MS;
    }

    public Need withHeapOfAtLeast(int percent) {
        return new Need(centiCores, Math.max(heapPercent, percent), spanMs, isWhole);
    }
}
