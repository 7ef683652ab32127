package idem.cluster.bucket;

import idem.cluster.transport.Sha256;
import idem.engine.ports.BlobRef;
import idem.engine.ports.ChunkedBlob;
import idem.s3.Bucket;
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

    /** Hashes the pieces that end at some positions. */
    private static final class Pieces {
        private final long[] ends;
        private final MessageDigest digest = Sha256.digest();
        private final List<ChunkedBlob.Chunk> hashed = new ArrayList<>();
        private long position;

        Pieces(long[] ends) {
            this.ends = ends;
        }

        void take(byte[] next) {
            for (int done = 0; done < next.length && hashed.size() < ends.length; ) {
                int count = (int) Math.min(next.length - done, ends[hashed.size()] - position);
                digest.update(next, done, count);
                done += count;
                position += count;
                if (position == ends[hashed.size()]) {
                    hashed.add(new ChunkedBlob.Chunk(Sha256.of(digest), position));
                }
            }
        }
    }

    BucketAnswer.Hashed hash(BucketRequest.Hash object, Bucket.Revision revision) throws IOException {
        String version = revision.versionId();
        var columns = new Pieces(ColumnCuts.endsIn(
                object.size(), (start, length) -> buckets.read(object.place(), object.tag(), version, start, length)));
        MessageDigest whole = Sha256.digest();
        List<BlobRef> chunks = new ArrayList<>();
        try {
            startsIn(object.size())
                    .boxed()
                    .gather(Gatherers.mapConcurrent(chunksAtOnce, start -> read(object, version, start)))
                    .forEachOrdered(chunk -> {
                        whole.update(chunk.bytes);
                        columns.take(chunk.bytes);
                        chunks.add(new BlobRef(chunk.sha256, chunk.bytes.length, List.of()));
                    });
        } catch (UncheckedIOException e) {
            throw Objects.requireNonNull(e.getCause());
        }
        ChunkedBlob plain = ChunkedBlob.of(Sha256.of(whole), chunks);
        return new BucketAnswer.Hashed(
                revision,
                object.writtenMs(),
                columns.hashed.isEmpty()
                        ? List.of(plain)
                        : List.of(plain, new ChunkedBlob(plain.sha256(), columns.hashed)));
    }

    /** An empty object has one chunk, as an uploaded file does. */
    private static LongStream startsIn(long objectSize) {
        return LongStream.iterate(
                0, start -> start < Math.max(1, objectSize), start -> start + ChunkedBlob.CHUNK_BYTES);
    }

    private static int sizeOfChunk(long objectSize, long start) {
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
