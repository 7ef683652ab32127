package idem.cluster.transport;

/**
 * How long a frame may wait at each hop for others to share a write with. On a small machine a write costs far more than
 * the bytes in it, at both ends.
 *
 * <p>A wait ends on a multiple of its length, which is a power of two. So a connection is written at most once in that
 * time, however many frames come, and one waking of the thread serves all of a node's connections.
 *
 * @param shift the length is 2 to this power, in nanoseconds
 */
public record Linger(int shift) {
    public static final Linger NONE = new Linger(0);
    /** About half a second. */
    static final int LONGEST_SHIFT = 29;
    /** A node that has only so many neighbours fills its writes without waiting. */
    private static final int FEW_NEIGHBOURS = 7;

    public static final Linger LONGEST = new Linger(LONGEST_SHIFT);

    /** Says whether frames linger at a node with so many {@code neighbours}. */
    public static boolean pays(int neighbours) {
        return neighbours > FEW_NEIGHBOURS;
    }

    /** Returns the longest that is no longer than {@code mostNs}. */
    public static Linger upTo(long mostNs) {
        return mostNs <= 1 ? NONE : new Linger(Math.min(LONGEST_SHIFT, 63 - Long.numberOfLeadingZeros(mostNs)));
    }

    public long millis() {
        return (1L << shift) / 1_000_000;
    }

    /** Returns when a frame that is queued now must be written, at a node with so many {@code neighbours}. */
    public long dueNs(long nowNs, int neighbours) {
        return pays(neighbours) ? nowNs | ((1L << shift) - 1) : nowNs;
    }
}
