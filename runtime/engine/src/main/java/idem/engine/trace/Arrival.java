package idem.engine.trace;

/**
 * How a batch of requests or values came to a shard.
 *
 * @param chain as it was encoded by the sender, or empty if nobody who waits for this is held up by the sender
 * @param fromNode the node that sent a batch
 * @param sentUs when it last did so
 * @param lingerNs how long it might be held at each hop
 * @param arrivedNs when it reached this node
 */
public record Arrival(byte[] chain, int fromNode, long sentUs, long lingerNs, long arrivedNs) {
    public static final byte[] NO_CHAIN = {};

    /** A value batch leaves its home at once, and comes by way of any nodes. */
    public static Arrival ofValueBatch(byte[] chain, long arrivedNs) {
        return new Arrival(chain, Span.NO_NODE, 0, 0, arrivedNs);
    }
}
