package idem.engine.protocol;

/**
 * The work that some shards have done since their committed checkpoints, and would do again if they were lost.
 *
 * @param longestNs that of the shard that has done most
 */
public record WorkAtRisk(long longestNs, long totalNs) {
    public static final WorkAtRisk NONE = new WorkAtRisk(0, 0);

    public WorkAtRisk plus(long shardNs) {
        return new WorkAtRisk(Math.max(longestNs, shardNs), totalNs + shardNs);
    }

    /** Estimates how long so many {@code cores} would need for it. A shard can use only one. */
    public long replayNs(int cores) {
        return Math.max(longestNs, totalNs / cores);
    }
}
