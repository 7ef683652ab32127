package idem.engine.tasks;

/** What a shard's tasks have lately cost, and so whether they are worth sending elsewhere. */
final class TaskCosts {
    private static final int TASKS_REMEMBERED = 512;

    /** A little more than it costs both ends to send a task, and each of its words. */
    private static final long LEAST_TASK_NS = 20_000;

    private static final long LEAST_NS_PER_WORD = 150;

    /** Far more than it costs a shard to hand a task to another worker, and to take its result. */
    private static final long LEAST_SHARED_TASK_NS = 10_000;

    private int seen;
    private double meanNs;
    private double meanWords;

    void observe(long ns, int words) {
        seen = Math.min(seen + 1, TASKS_REMEMBERED);
        meanNs += ((double) ns - meanNs) / seen;
        meanWords += (words - meanWords) / seen;
    }

    /** Says whether tasks are known to take less than that. */
    boolean areShorterThan(long ns) {
        return seen > 0 && meanNs < (double) ns;
    }

    boolean areLendable() {
        return lendableNs() > 0;
    }

    /** As {@link #lendableNs}, for another worker of the same node, which needs no copy of their words. */
    long shareableNs() {
        return meanNs >= LEAST_SHARED_TASK_NS ? (long) meanNs : 0;
    }

    /** Returns the time that a task takes, or 0 if they are too short for their size, or none has finished yet. */
    long lendableNs() {
        boolean pays = meanNs >= LEAST_TASK_NS + LEAST_NS_PER_WORD * meanWords && meanWords < TaskLoan.MOST_WORDS;
        return pays ? (long) meanNs : 0;
    }
}
