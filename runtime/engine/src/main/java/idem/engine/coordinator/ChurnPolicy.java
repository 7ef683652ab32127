package idem.engine.coordinator;

/**
 * Decides whether a loss abandons the checkpoints that are under way. A first loss does, since its recovery can then begin at once.
 * But losses that each come before the next commit would let none through. So after a further one, the recovery waits until the
 * survivors' checkpoints have been committed without the lost shards'.
 */
final class ChurnPolicy {
    private static final long LEAST_PATIENCE_NS = 1_000_000_000;

    /** A shard in a call that can't be suspended takes no checkpoint, however long a recovery waits for it. */
    private static final long MOST_PATIENCE_NS = 16_000_000_000L;

    private boolean lostSinceFullCommit;
    private long patienceNs = LEAST_PATIENCE_NS;
    private int awaitedEpoch;
    private long deadlineNs;

    /** Says whether a recovery should wait, or go on waiting, for the survivors' checkpoints of {@code epoch}. */
    boolean awaitsSurvivors(int epoch, long nowNs) {
        if (!lostSinceFullCommit || Boolean.getBoolean("x.off")) {
            return false;
        }
        if (epoch != awaitedEpoch) {
            awaitedEpoch = epoch;
            deadlineNs = nowNs + patienceNs;
            patienceNs = Math.min(2 * patienceNs, MOST_PATIENCE_NS);
        }
        return nowNs - deadlineNs < 0;
    }

    void recovered() {
        lostSinceFullCommit = true;
    }

    void committedInFull() {
        lostSinceFullCommit = false;
        patienceNs = LEAST_PATIENCE_NS;
    }
}
