package idem.engine.shard;

import idem.engine.protocol.Report;

/** Measures what a shard costs its node, for the coordinator to time its checkpoints by. */
final class Meter {
    /** About what other threads and the kernel spend on a packet. A collector with many senders costs mostly this. */
    private static final long PACKET_NS = 20_000;

    /** A shorter stretch would show one burst of work, or none. */
    private static final long LEAST_WINDOW_NS = 1_000_000_000;

    /** Work that was done ahead can mostly be done again in spare time, but some of it may have fallen due. */
    private static final int AHEAD_PER_URGENT = 4;

    private Reading older = new Reading(0, 0);
    private Reading newer = older;
    private long busyNs;
    private long aheadNs;
    private long checkpointedUrgentNs;
    private long committedUrgentNs;

    private record Reading(long atNs, long costNs) {}

    void start(long nowNs) {
        older = new Reading(nowNs, 0);
        newer = older;
    }

    /** Hears how much work that no committed checkpoint holds was done by earlier owners. */
    void inherit(long replayNs) {
        committedUrgentNs = -replayNs;
    }

    /** Returns the total. */
    long spent(long ns) {
        busyNs += ns;
        return busyNs;
    }

    /** Returns the usage up to a checkpoint, given the shard's total of {@code packets}. */
    Report.Usage checkpoint(long nowNs, long snapshotNs, long heapBytes, long waitingBytes, long packets) {
        checkpointedUrgentNs = urgentNs(packets);
        var now = new Reading(nowNs, costNs(packets));
        if (nowNs - newer.atNs >= LEAST_WINDOW_NS) {
            older = newer;
            newer = now;
        }
        double elapsedNs = (double) Math.max(1, nowNs - older.atNs);
        return new Report.Usage((double) (now.costNs - older.costNs) / elapsedNs, snapshotNs, heapBytes, waitingBytes);
    }

    /** Hears that some of the time spent went on tasks that nobody awaits yet. */
    void ranAhead(long ns) {
        aheadNs += ns;
    }

    void commit() {
        committedUrgentNs = checkpointedUrgentNs;
    }

    /** Returns what the shard has cost since its committed checkpoint, as far as anybody would wait for a replay of it. */
    long exposureNs(long packets) {
        return urgentNs(packets) - committedUrgentNs;
    }

    private long urgentNs(long packets) {
        return costNs(packets) - aheadNs + aheadNs / AHEAD_PER_URGENT;
    }

    private long costNs(long packets) {
        return busyNs + PACKET_NS * packets;
    }
}
