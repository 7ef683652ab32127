package idem.engine.run;

/**
 * The work that some shards have done since their committed checkpoints, and would do again if they were lost.
 *
 * @param longestNs that of the shard that has done most
 */
public record Exposure(long longestNs, long totalNs) {
    public static final Exposure NONE = new Exposure(0, 0);

    public Exposure plus(long shardNs) {
        return new Exposure(Math.max(longestNs, shardNs), totalNs + shardNs);
    }

    /** Estimates how long so many {@code cores} would need for it. A shard can use only one. */
    long replayNs(int cores) {
        return Math.max(longestNs, totalNs / cores);
    }
}
