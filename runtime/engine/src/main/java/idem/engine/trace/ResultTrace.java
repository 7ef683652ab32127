package idem.engine.trace;

import idem.verifier.stored.Tag;
import java.util.List;
import java.util.Map;

/**
 * What one result waited for, since the last result or birth of a shard on its critical path. Times are by the {@link
 * RunClock}.
 *
 * @param after what any time went on between the last result and {@code startUs}
 * @param afterNode the node to blame for that, or {@link Span#NO_NODE}
 * @param spans the longest, in order
 * @param briefUs the sum of the others
 * @param node the one that published it
 * @param offeredUs when it was stored, and was offered to the leader that recorded it
 */
public record ResultTrace(
        @Tag(1) String name,
        @Tag(2) WaitKind after,
        @Tag(3) int afterNode,
        @Tag(4) long startUs,
        @Tag(5) List<Span> spans,
        @Tag(6) Map<WaitKind, Long> briefUs,
        @Tag(7) int node,
        @Tag(8) long publishedUs,
        @Tag(9) long offeredUs) {

    public ResultTrace offeredAt(long nowUs) {
        return new ResultTrace(
                name, after, afterNode, startUs, spans, briefUs, node, publishedUs, Math.max(nowUs, publishedUs));
    }

    public Span saving() {
        return Span.unnamed(WaitKind.SAVING, node, publishedUs, offeredUs);
    }
}
