package idem.cluster.bucket;

import idem.cluster.transport.Sha256;
import idem.engine.ports.BlobRef;
import idem.engine.ports.ChunkedBlob;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;

/** Takes the hashes of an object and of its chunks, in one pass. The whole must be hashed in order, but a few chunks are fetched at once. */
record ObjectHasher(NodeBuckets buckets, int chunksAtOnce) {
    private record Chunk(byte[] bytes, String sha256) {}

    BucketAnswer.Hashed hash(BucketRequest.Hash object) throws IOException {
        String version = buckets.versionOf(object);
        MessageDigest whole = Sha256.digest();
        List<BlobRef> chunks = new ArrayList<>();
        try {
            startsIn(object.size())
                    .boxed()
                    .gather(Gatherers.mapConcurrent(chunksAtOnce, start -> read(object, version, start)))
                    .forEachOrdered(chunk -> {
                        whole.update(chunk.bytes);
                        chunks.add(new BlobRef(chunk.sha256, chunk.bytes.length, List.of()));
                    });
        } catch (UncheckedIOException e) {
            throw Objects.requireNonNull(e.getCause());
        }
        return new BucketAnswer.Hashed(version, object.writtenMs(), ChunkedBlob.of(Sha256.of(whole), chunks));
    }

    /** An empty object has one chunk, as an uploaded file does. */
    static LongStream startsIn(long objectSize) {
        return LongStream.iterate(
                0, start -> start < Math.max(1, objectSize), start -> start + ChunkedBlob.CHUNK_BYTES);
    }

    static int sizeOfChunk(long objectSize, long start) {
        return (int) Math.min(ChunkedBlob.CHUNK_BYTES, objectSize - start);
    }

    private Chunk read(BucketRequest.Hash object, String version, long start) {
        try {
            byte[] bytes =
                    buckets.read(object.place(), object.tag(), version, start, sizeOfChunk(object.size(), start));
            return new Chunk(bytes, Sha256.of(bytes));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
