package idem.cluster.protocol;

import java.util.Collections;
import java.util.Set;

/**
 * What a run that has left the queue is given of the cluster. It is a hint, and no result depends on it.
 *
 * @param weight its claim on a node's threads against other runs, from 1 to {@link #MOST_WEIGHT}
 * @param disks those of the nodes that are allotted to it, or none if it may use every node
 */
public record RunShare(int weight, Set<Integer> disks) {
    public static final int MOST_WEIGHT = 1024;

    public static final RunShare ALL = new RunShare(MOST_WEIGHT, Set.of());

    public boolean includes(int disk) {
        return disks.isEmpty() || disks.contains(disk);
    }

    public boolean overlaps(RunShare other) {
        return disks.isEmpty() || other.disks.isEmpty() || !Collections.disjoint(disks, other.disks);
    }
}
