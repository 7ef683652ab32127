package idem.engine.trace;

import idem.verifier.stored.Tag;

/**
 * Something that cost a run time, and that its critical path does not show. Times are by the {@link RunClock}.
 *
 * @param node the slow one, or {@link Span#NO_NODE}
 * @param shards how many of the run's shards that node had when it was found to be slow
 * @param toUs until when it is known to have lasted
 */
public record Setback(
        @Tag(1) Kind kind,
        @Tag(2) int node,
        @Tag(3) int shards,
        @Tag(4) long fromUs,
        @Tag(5) long toUs) {
    public enum Kind {
        /** The run did without a node that was rated slow. */
        @Tag(1)
        SLOW_NODE,
        /** Published results were not saved, since replays had yet to agree. */
        @Tag(2)
        WITHHELD
    }

    public Setback until(long timeUs) {
        return new Setback(kind, node, shards, fromUs, timeUs);
    }

    public long lengthUs() {
        return toUs - fromUs;
    }

    public boolean isSameAs(Setback other) {
        return kind == other.kind && node == other.node && fromUs == other.fromUs;
    }
}
