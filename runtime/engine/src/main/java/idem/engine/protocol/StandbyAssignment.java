package idem.engine.protocol;

/** Names the node that is to take a shard over. */
public record StandbyAssignment(int shard, int node) {}
