package idem.engine.coordinator;

/**
 * Notices that nodes are coming back to a run that had only spared ones left. The first few would be given all the shards, and would replay
 * for minutes what the others, who are a moment behind them, still have. The coordinator calls it under its own lock.
 */
final class Homecoming {
    /** Nodes that are back from a cut are revived in batches, under a second apart. */
    private static final long MOST_GAP_NS = 2_000_000_000L;

    private boolean isExpected;
    private int mostBack;
    private long grewNs;

    void seeOnlySparedNodes() {
        isExpected = true;
        mostBack = 0;
    }

    /** Only a new peak counts, so a node that comes and goes can't make it last. */
    void see(int live, long nowNs) {
        isExpected = isUnderWay(nowNs);
        if (isExpected && live > mostBack) {
            mostBack = live;
            grewNs = nowNs;
        }
    }

    boolean isUnderWay(long nowNs) {
        return isExpected && (mostBack == 0 || nowNs - grewNs < MOST_GAP_NS);
    }
}
