package idem.engine.trace;

/**
 * How a shard came to its node.
 *
 * @param after what went before: {@link WaitKind#START}, {@link WaitKind#FAILOVER}, or for a move {@link WaitKind#UNTRACED}
 * @param formerNode its last owner, or {@link Span#NO_NODE} if that isn't known
 * @param assignedNs when the node heard of it
 */
public record ShardOrigin(WaitKind after, int formerNode, long assignedNs) {}
