package idem.engine.host;

import java.util.Collection;

/**
 * The tasks that a node has waiting, and how fast it gets through them.
 *
 * @param lendableNs the work of those of its own that it could lend
 * @param spareCores what its objects leave for tasks
 */
record TaskBacklog(long lendableNs, long borrowedNs, double spareCores) {
    static final TaskBacklog NONE = new TaskBacklog(0, 0, 1);

    /** Tasks come in bursts, and their costs are estimates. So a node lends only once it is this far behind another. */
    private static final double TOLERATED_SHARE = 0.3;

    private static final long TOLERATED_NS = 200_000_000;

    /** So much of a borrower's time is taken at once. Less is not worth its packets. */
    private static final long MOST_LOAN_NS = 250_000_000;

    private static final long LEAST_LOAN_NS = 50_000_000;

    /** A node that objects keep busy still gets to its tasks now and then. */
    private static final double LEAST_SPARE_CORES = 0.1;

    TaskBacklog {
        spareCores = Math.max(LEAST_SPARE_CORES, spareCores);
    }

    static long lendableNs(Collection<ShardRunner> runners) {
        long ns = 0;
        for (ShardRunner runner : runners) {
            ns += runner.status().lendableNs();
        }
        return ns;
    }

    long waitingNs() {
        return lendableNs + borrowedNs;
    }

    /** Says whether an idle node would be lent anything. */
    boolean isWorthSharing() {
        return excessOver(0, 1) > 0;
    }

    /** Returns the work to lend now, towards this node and another being through at the same time. It is mostly none. */
    long excessOver(long otherWaitingNs, double otherSpareCores) {
        double timeNs = (double) waitingNs() / spareCores;
        double otherTimeNs = (double) otherWaitingNs / otherSpareCores;
        if (timeNs <= (1 + TOLERATED_SHARE) * otherTimeNs + TOLERATED_NS) {
            return 0;
        }
        double evenNs = (double) (waitingNs() + otherWaitingNs) / (spareCores + otherSpareCores);
        long ns = Math.min(lendableNs, (long) (Math.min(MOST_LOAN_NS, evenNs - otherTimeNs) * otherSpareCores));
        return ns < LEAST_LOAN_NS ? 0 : ns;
    }

    TaskBacklog without(long lentNs) {
        return new TaskBacklog(lendableNs - lentNs, borrowedNs, spareCores);
    }
}
