package idem.cluster.transport;

/**
 * Travels beside a one-way message, so that a packet can be routed without being copied or parsed.
 *
 * @param run a {@link RunTag}
 */
public record Label(long run, int fromNode, int toNode) {
    public static final Label NONE = new Label(0, 0, 0);
}
