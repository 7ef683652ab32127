package idem.engine.trace;

import idem.engine.wire.ByteSink;
import idem.engine.wire.ByteSource;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * What a message waited for, from the last result or birth on its critical path until it was made.
 *
 * <pre>
 * chain = maker's node, what went before, its node, start in us, count, part*, kinds:bits, brief us of each such kind
 * part  = kind, node, ms, stretch, then the node that a hop began at, or else class and object
 * stretch = 0 if it is the last part's; or else 1 + ms since that began, and ms that the part does not fill
 * </pre>
 *
 * Every number takes as few bytes as it can.
 */
final class Chain {
    static final int NOBODY = -1;

    private static final int MOST_PARTS = 8;
    private static final int US_PER_MS = 1000;

    /** The node that extended it last. */
    int maker;

    private final WaitKind after;
    private final int afterNode;
    private final long startUs;
    private final List<Part> parts = new ArrayList<>(MOST_PARTS + 1);

    /** By kind: the time that is in no part. */
    private final long[] briefUs = new long[WaitKind.ALL.length];

    private long endUs;

    /** A span in numbers. {@code subject} is a hop's first node, or else a class. */
    private record Part(WaitKind kind, int node, int subject, int object, Stretch stretch, long lengthMs) {}

    /** When a hop or a stay began, counted from the start of the chain, and how long it took. */
    private record Stretch(long offsetMs, long extentMs) {
        static final Stretch NONE = new Stretch(0, 0);
    }

    /** Starts a chain. Any time between the last result and {@code startUs} went on {@code after}. */
    Chain(WaitKind after, int afterNode, long startUs) {
        this.after = after;
        this.afterNode = afterNode;
        this.startUs = startUs;
        endUs = startUs;
    }

    static Chain decode(byte[] encoded) {
        var in = new ByteSource(encoded);
        int maker = (int) in.unsigned();
        var chain = new Chain(WaitKind.ALL[in.below(WaitKind.ALL.length)], (int) in.signed(), in.signed());
        chain.maker = maker;
        Stretch stretch = Stretch.NONE;
        for (long left = in.unsigned(); left > 0; left--) {
            WaitKind kind = WaitKind.ALL[in.below(WaitKind.ALL.length)];
            int node = (int) in.unsigned();
            long lengthMs = in.unsigned();
            long step = in.unsigned();
            stretch = step == 0 ? stretch : new Stretch(stretch.offsetMs + step - 1, lengthMs + in.unsigned());
            int subject = (int) in.signed();
            chain.parts.add(
                    new Part(kind, node, subject, kind.isHop() ? NOBODY : (int) in.signed(), stretch, lengthMs));
            chain.endUs += lengthMs * US_PER_MS;
        }
        for (long kinds = in.unsigned(); kinds != 0; kinds &= kinds - 1) {
            long lengthUs = in.unsigned();
            chain.briefUs[Long.numberOfTrailingZeros(kinds)] = lengthUs;
            chain.endUs += lengthUs;
        }
        return chain;
    }

    byte[] encode() {
        var out = new ByteSink();
        out.putUnsigned(maker);
        out.putUnsigned(after.code());
        out.putSigned(afterNode);
        out.putSigned(startUs);
        out.putUnsigned(parts.size());
        Stretch stretch = Stretch.NONE;
        for (Part part : parts) {
            out.putUnsigned(part.kind.code());
            out.putUnsigned(part.node);
            out.putUnsigned(part.lengthMs);
            if (part.stretch.equals(stretch)) {
                out.putUnsigned(0);
            } else {
                out.putUnsigned(1 + part.stretch.offsetMs - stretch.offsetMs);
                out.putUnsigned(part.stretch.extentMs - part.lengthMs);
            }
            out.putSigned(part.subject);
            if (!part.kind.isHop()) {
                out.putSigned(part.object);
            }
            stretch = part.stretch;
        }
        long kinds = 0;
        for (int kind = 0; kind < briefUs.length; kind++) {
            kinds |= briefUs[kind] == 0 ? 0 : 1L << kind;
        }
        out.putUnsigned(kinds);
        for (; kinds != 0; kinds &= kinds - 1) {
            out.putUnsigned(briefUs[Long.numberOfTrailingZeros(kinds)]);
        }
        return out.toArray();
    }

    Chain copy() {
        var copy = new Chain(after, afterNode, startUs);
        copy.maker = maker;
        copy.parts.addAll(parts);
        System.arraycopy(briefUs, 0, copy.briefUs, 0, briefUs.length);
        copy.endUs = endUs;
        return copy;
    }

    long endUs() {
        return endUs;
    }

    void addHop(WaitKind kind, int fromNode, int node, long lengthUs) {
        add(kind, node, fromNode, NOBODY, lengthUs);
    }

    void add(WaitKind kind, int node, int subject, int object, long lengthUs) {
        addOfStay(kind, node, subject, object, lengthUs, endUs, endUs + lengthUs);
    }

    /** Adds time that was spread over the stay from {@code fromUs} to {@code toUs}. */
    void addOfStay(WaitKind kind, int node, int subject, int object, long lengthUs, long fromUs, long toUs) {
        if (lengthUs <= 0) {
            return;
        }
        briefUs[kind.code()] += lengthUs % US_PER_MS;
        if (lengthUs >= US_PER_MS) {
            var stretch = new Stretch((fromUs - startUs) / US_PER_MS, (toUs - fromUs) / US_PER_MS);
            parts.add(new Part(kind, node, subject, object, stretch, lengthUs / US_PER_MS));
        }
        endUs += lengthUs;
        if (parts.size() > MOST_PARTS) {
            dropShortest();
        }
    }

    ResultTrace endAt(String result, Naming naming) {
        Map<WaitKind, Long> brief = new EnumMap<>(WaitKind.class);
        for (WaitKind kind : WaitKind.ALL) {
            if (briefUs[kind.code()] > 0) {
                brief.put(kind, briefUs[kind.code()]);
            }
        }
        List<Span> spans = parts.stream().map(part -> name(part, naming)).toList();
        return new ResultTrace(result, after, afterNode, startUs, spans, brief, maker, endUs, endUs);
    }

    private Span name(Part part, Naming naming) {
        boolean hop = part.kind.isHop();
        return new Span(
                part.kind,
                part.node,
                hop ? part.subject : Span.NO_NODE,
                hop || part.subject < 0 ? "" : naming.classNumbered(part.subject),
                part.object < 0 ? "" : naming.nameOf(part.object),
                startUs + part.stretch.offsetMs * US_PER_MS,
                startUs + (part.stretch.offsetMs + part.stretch.extentMs) * US_PER_MS,
                part.lengthMs * US_PER_MS);
    }

    private void dropShortest() {
        int shortest = 0;
        for (int i = 1; i < parts.size(); i++) {
            shortest = parts.get(i).lengthMs < parts.get(shortest).lengthMs ? i : shortest;
        }
        Part dropped = parts.remove(shortest);
        briefUs[dropped.kind.code()] += dropped.lengthMs * US_PER_MS;
    }
}
