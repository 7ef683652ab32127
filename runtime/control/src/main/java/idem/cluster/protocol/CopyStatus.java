package idem.cluster.protocol;

import java.util.Map;

/**
 * How the copies of the cluster's durable blobs stand.
 *
 * @param underReplicated how many blobs have a live copy, but fewer than a new result would need to be saved, or have lost one that
 *     repair has yet to make again
 * @param unreachableByRun how many results have no sound copy on a live node, by the numbers of the runs that have any
 */
public record CopyStatus(int underReplicated, Map<Long, Integer> unreachableByRun) {
    public static final CopyStatus SOUND = new CopyStatus(0, Map.of());

    public int unreachable(long run) {
        return unreachableByRun.getOrDefault(run, 0);
    }

    public int unreachable() {
        return unreachableByRun.values().stream().mapToInt(Integer::intValue).sum();
    }
}
