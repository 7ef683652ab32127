package idem.cluster.speed;

/**
 * How long the whole of the {@link FixedWork} took, or would have taken at the pace of the part that was done.
 *
 * @param elapsedNs by the clock
 * @param netNs what it would have taken if the node's other threads had left it their share of the machine. So a node that is only
 *     busy has a long elapsed time and a short net one.
 */
public record Timing(long elapsedNs, long netNs) {}
