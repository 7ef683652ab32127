package idem.cluster.leader.voters;

/**
 * Says how long a new replica may take to catch up, during which the voters can't otherwise change. At first that is a minute, after
 * which another node gets its turn. Each time in a row that a node has failed, it gets twice as long, but only while bytes keep reaching it.
 */
final class CatchUpWatch {
    /** A replica mostly catches up in about a second. One whose disk hangs would still say that it serves. */
    static final long FIRST_PATIENCE_MS = 60_000;

    private static final int MOST_DOUBLINGS = 5;

    private final long offeredAtMs;
    private final long silenceMs;
    private final int forfeits;
    private long aliveAtMs;
    private long takenBytes;

    /** @param silenceMs how long the replica may show no sign of life */
    CatchUpWatch(long nowMs, long silenceMs, int forfeits) {
        offeredAtMs = nowMs;
        aliveAtMs = nowMs;
        this.silenceMs = silenceMs;
        this.forfeits = forfeits;
    }

    /** Hears that the replica serves, and how many bytes of the log and of snapshots it has taken. */
    void serves(long nowMs, long bytes) {
        long patienceMs = FIRST_PATIENCE_MS << (bytes > takenBytes ? Math.min(forfeits, MOST_DOUBLINGS) : 0);
        takenBytes = bytes;
        if (nowMs - offeredAtMs < patienceMs - silenceMs) {
            aliveAtMs = nowMs;
        }
    }

    /** Says whether the replica is to be given up. Having said so, it waits as long again. */
    boolean expires(long nowMs, long allowanceMs) {
        boolean isOver = nowMs - aliveAtMs > silenceMs + allowanceMs;
        aliveAtMs = isOver ? nowMs : aliveAtMs;
        return isOver;
    }
}
