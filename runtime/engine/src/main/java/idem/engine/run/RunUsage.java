package idem.engine.run;

/**
 * What a run has taken of its nodes since its coordinator was made. Only the sharing of the cluster depends on it.
 *
 * @param cores how many it would keep busy now, if no other run wanted them
 * @param meanCores the same, on average
 * @param deniedShare the part of {@code cores}, or of one if those are fewer, that has lately gone to other runs
 * @param workMs its time on cores, in all
 * @param spanMs the least time that this work would have taken on those nodes, which is that of the busiest shard or node
 * @param heaps the most state that a commit has shown, as a multiple of one node's heap
 */
public record RunUsage(double cores, double meanCores, double deniedShare, long workMs, long spanMs, double heaps) {
    public static final RunUsage NONE = new RunUsage(0, 0, 0, 0, 0, 0);
}
