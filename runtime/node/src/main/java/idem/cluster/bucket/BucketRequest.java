package idem.cluster.bucket;

import idem.engine.ports.BlobRef;
import idem.engine.wire.RecordCodec;

/** What a node can be asked about the buckets that it may read. */
sealed interface BucketRequest {
    RecordCodec<BucketRequest> CODEC = RecordCodec.of(BucketRequest.class);

    /** Lists a page of a folder. The first has an empty token. */
    record ListFolder(Place folder, String token) implements BucketRequest {}

    /**
     * Hashes an object that has this size and ETag, unless the node remembers it.
     *
     * @param writtenMs tells apart two writes with one ETag, which is often only an MD5
     */
    record Hash(Place place, long size, String tag, long writtenMs) implements BucketRequest {
        static final long ANY_TIME = 0;

        Hash(Place place, long size, String tag) {
            this(place, size, tag, ANY_TIME);
        }
    }

    /** Reads one piece of a chunk, once the node has checked all of that against its hash. */
    record Read(BlobRef chunk, int offset) implements BucketRequest {}
}
