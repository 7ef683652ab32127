/**
 * Images: exact, incremental copies of a shard's state, which another JVM of the same JDK can read.
 *
 * <p>There are two layers. {@code GraphWriter} and {@code GraphReader} turn objects into a stream of bytes and back,
 * field by field. {@code ChunkWriter} and {@code ChunkReader} cut that stream and the large arrays into chunks, and
 * store only those that no earlier blob of the {@link idem.engine.snapshot.ImageChain chain} holds.
 *
 * <p>Writing visits every object and reads every byte, but copies and stores only what changed. Besides the blob it
 * needs about 16 bytes for each object of the largest graph.
 */
package idem.engine.snapshot;
