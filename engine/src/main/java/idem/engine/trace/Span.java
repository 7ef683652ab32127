package idem.engine.trace;

/**
 * One stretch of a critical path. What a shard did by turns is gathered into one span of each kind and class.
 *
 * @param node where it was spent, or where a hop ended
 * @param fromNode where a hop began
 * @param type empty, or the class that ran or waited
 * @param object empty, or the object that waited, or that of its class which ran most
 * @param startUs by the {@link RunClock}
 */
public record Span(WaitKind kind, int node, int fromNode, String type, String object, long startUs, long lengthUs) {
    public static final int NO_NODE = -1;

    static Span unnamed(WaitKind kind, int node, long startUs, long endUs) {
        return new Span(kind, node, NO_NODE, "", "", startUs, endUs - startUs);
    }

    public long endUs() {
        return startUs + lengthUs;
    }

    /** Returns the part between two times, whose length is not positive if there is none. */
    Span within(long fromUs, long toUs) {
        long firstUs = Math.max(startUs, fromUs);
        return new Span(kind, node, fromNode, type, object, firstUs, Math.min(endUs(), toUs) - firstUs);
    }
}
