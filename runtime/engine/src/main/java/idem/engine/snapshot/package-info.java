/**
 * Images: exact, incremental copies of a shard's state, which another JVM of the same JDK can read.
 *
 * <p>There are two layers. {@code GraphWriter} and {@code GraphReader} turn objects into a stream of bytes and back,
 * field by field. {@code ChunkWriter} and {@code ChunkReader} cut that stream and the large arrays into chunks, and
 * store only those that no earlier blob of the {@link idem.engine.snapshot.ImageChain chain} holds.
 *
 * <p>A graph that has grown large is not walked again for each image. {@code PagedGraph} remembers it, finds what has
 * changed by comparing, and adds that to the image as sealed blocks. Large arrays of primitives are read and hashed every time.
 */
package idem.engine.snapshot;
