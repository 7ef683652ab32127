package idem.engine.trace;

import idem.engine.wire.Excerpts;
import idem.verifier.stored.Tag;

/**
 * Time on a critical path that went on one thing. What a shard did by turns during one stay is gathered into a span of
 * each kind and class, and those all start and end with the stay.
 *
 * @param node where it was spent, or where a hop ended
 * @param fromNode where a hop began
 * @param type empty, or the class that ran or waited
 * @param object empty, or the object that waited, or that of its class which ran most
 * @param startUs by the {@link RunClock}
 * @param lengthUs how much of the time from start to end it took
 */
public record Span(
        @Tag(1) WaitKind kind,
        @Tag(2) int node,
        @Tag(3) int fromNode,
        @Tag(4) String type,
        @Tag(5) String object,
        @Tag(6) long startUs,
        @Tag(7) long endUs,
        @Tag(8) long lengthUs) {
    public static final int NO_NODE = -1;

    /** Spans are kept in the control group's log. */
    private static final int MOST_NAME_CHARS = 400;

    public Span {
        type = Excerpts.of(type, MOST_NAME_CHARS);
        object = Excerpts.of(object, MOST_NAME_CHARS);
    }

    static Span unnamed(WaitKind kind, int node, long startUs, long endUs) {
        return new Span(kind, node, NO_NODE, "", "", startUs, endUs, endUs - startUs);
    }

    /** Returns its share of the time between two moments, whose length is not positive if it has none. */
    public Span within(long fromUs, long toUs) {
        long firstUs = Math.max(startUs, fromUs);
        long lastUs = Math.min(endUs, toUs);
        double share = (double) (lastUs - firstUs) / Math.max(1, endUs - startUs);
        return new Span(kind, node, fromNode, type, object, firstUs, lastUs, Math.round(share * lengthUs));
    }
}
