package idem.cluster.protocol;

/** Why a run is queued. What the figure means depends on the kind. */
public record QueueReason(Kind kind, long figure) {
    public static final QueueReason NONE = new QueueReason(Kind.NONE, 0);

    public enum Kind {
        /** It is not queued, or the scheduler has yet to look at it. */
        NONE,
        /** The run with this number comes first, and is waiting. */
        BEHIND,
        /** So many runs, which it has no claim to displace, keep the cores busy. */
        CORES,
        /** With it, the heaps would be so many percent full. */
        MEMORY,
        /** It has just been stopped for lack of memory. */
        CLEARING,
        /** Runs have just started, or a node has yet to say how full it is. */
        MEASURING,
        /** A run is recovering from a loss, so the nodes seem to have room that they don't. */
        RECOVERY,
        /** So many are running, which is the most that may. */
        LIMIT,
        /** The run with this number was stopped for lack of memory, and is being tried alone. */
        PROBATION,
        /** The cluster's runs take too much of the leader's heap for another to begin. */
        KEPT_RUNS
    }

    /** Says whether the wait will soon end, or show another reason, though no run ends. */
    public boolean isPassing() {
        return kind == Kind.MEASURING || kind == Kind.RECOVERY;
    }
}
