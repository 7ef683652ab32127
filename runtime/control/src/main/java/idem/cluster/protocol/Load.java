package idem.cluster.protocol;

/**
 * How much of a node, or of a cluster, its runs take.
 *
 * @param heapPercent what has outlived a collection, less what an idle node holds. It may include garbage. Of a cluster, the most on any node.
 * @param busyPercent the share of the workers that have lately been at work
 */
public record Load(int heapPercent, int busyPercent) {
    public static final Load NONE = new Load(0, 0);
}
