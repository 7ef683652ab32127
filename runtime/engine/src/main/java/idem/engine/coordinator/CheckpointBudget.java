package idem.engine.coordinator;

import idem.engine.protocol.Report;

/**
 * Limits how much of a run goes on checkpoints that are dear. They take a tenth of it at most, until losses make more of them
 * pay. See journal/spilling-the-logs.md.
 */
final class CheckpointBudget {
    /** Hashing, sending and writing three copies take about three times as long as the snapshots do. */
    private static final long COST_PER_SNAPSHOT = 4;

    /** A small snapshot that seems dearer has met cold code or a pause, which the next will not. */
    private static final long MOST_COST_NS_PER_BYTE = 50;

    /** A small object takes about a hundred bytes as the wiring leaves it, and 7 microseconds in a snapshot. */
    private static final long SNAPSHOT_NS_PER_WIRED_BYTE = 70;

    /** Large arrays take far less, so a guess may not put the first checkpoints off for long. */
    private static final long MOST_GUESSED_COST_NS = 800_000_000;

    private static final long LEAST_INTERVAL_PER_COST = 10;

    /** They take that tenth only where a replay would otherwise last longer than so many of them. */
    private static final long REPLAY_PER_COST = 20;

    /** What is expected until a loss has been seen. */
    private static final double FIRST_LOSS_GAP_NS = 3600e9;

    /** Losses that follow each other more closely are taken for one. */
    private static final long LEAST_LOSS_GAP_NS = 2_500_000_000L;

    private long costNs;

    /** The mean time between losses, in which the latest count most. */
    private double lossGapNs = FIRST_LOSS_GAP_NS;

    private long lostNs;

    CheckpointBudget(long nowNs) {
        // A new leader's first news is often a loss.
        lostNs = nowNs - LEAST_LOSS_GAP_NS;
    }

    /** Estimates the time on a core that one shard's checkpoint took, on all nodes together. */
    static long costNs(Report.Checkpoint checkpoint) {
        return Math.min(
                COST_PER_SNAPSHOT * checkpoint.usage().snapshotNs(),
                MOST_COST_NS_PER_BYTE * checkpoint.layer().bytes());
    }

    /** Guesses what the first checkpoints will cost. */
    void expect(long wiredBytesPerCore) {
        costNs = Math.min(COST_PER_SNAPSHOT * SNAPSHOT_NS_PER_WIRED_BYTE * wiredBytesPerCore, MOST_GUESSED_COST_NS);
    }

    /** Hears for how long an epoch's checkpoints took all the cores of the node that had most. */
    void observe(long epochCostNs) {
        costNs = epochCostNs;
    }

    void lost(long nowNs) {
        if (nowNs - lostNs >= LEAST_LOSS_GAP_NS) {
            lossGapNs = 2 / (1 / lossGapNs + 1 / (double) (nowNs - lostNs));
            lostNs = nowNs;
        }
    }

    /** Returns the least time from one call to the next. */
    long leastIntervalNs(long nowNs) {
        return Math.min(LEAST_INTERVAL_PER_COST * costNs, (long) bestIntervalNs(nowNs));
    }

    /** Returns how long a replay is not worth a checkpoint, if it lengthens by {@code growth} seconds in each. */
    long toleratedReplayNs(long nowNs, double growth) {
        return Math.min(REPLAY_PER_COST * costNs, (long) (growth * bestIntervalNs(nowNs)));
    }

    /** Young's formula gives the interval that loses least to checkpoints and replays together. */
    private double bestIntervalNs(long nowNs) {
        return Math.sqrt(2 * Math.max(lossGapNs, (double) (nowNs - lostNs)) * (double) costNs);
    }
}
