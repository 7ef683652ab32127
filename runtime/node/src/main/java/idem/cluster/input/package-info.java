/**
 * How a node reads a run's input. The plan lists each file's chunks, which are ordinary durable blobs. A read finds its chunk
 * ({@link idem.cluster.input.NodeInput}) in the node's {@link idem.cluster.input.ChunkCache}, or waits while that fetches it, from
 * another node that has just done so ({@link idem.cluster.input.ChunkPeers}) or from its holders. A chunk that stays in a
 * bucket is read from there ({@link idem.cluster.bucket}).
 */
package idem.cluster.input;
