package idem.engine.trace;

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
        String name,
        WaitKind after,
        int afterNode,
        long startUs,
        List<Span> spans,
        Map<WaitKind, Long> briefUs,
        int node,
        long publishedUs,
        long offeredUs) {

    public ResultTrace offeredAt(long nowUs) {
        return new ResultTrace(
                name, after, afterNode, startUs, spans, briefUs, node, publishedUs, Math.max(nowUs, publishedUs));
    }

    public Span saving() {
        return Span.unnamed(WaitKind.SAVING, node, publishedUs, offeredUs);
    }
}
