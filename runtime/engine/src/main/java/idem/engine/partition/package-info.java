/** Decides which objects share a shard, from the shape of the graph alone. */
package idem.engine.partition;
