package idem.cluster.bucket;

import idem.engine.ports.BlobRef;
import idem.engine.wire.RecordCodec;

/** What a node can be asked about the buckets that it may read. */
sealed interface BucketRequest {
    RecordCodec<BucketRequest> CODEC = RecordCodec.of(BucketRequest.class);

    /** Lists a page of a folder. The first has an empty token. */
    record ListFolder(Place folder, String token) implements BucketRequest {}

    /**
     * Hashes an object that has this size and ETag, unless the node remembers it, and the server shows that it is unchanged.
     *
     * @param writtenMs as it was listed. With {@link #ANY_TIME}, a node that checks a plan asks what was last hashed.
     */
    record Hash(Place place, long size, String tag, long writtenMs) implements BucketRequest {
        static final long ANY_TIME = 0;
        static final long NO_TIME = -1;

        Hash(Place place, long size, String tag) {
            this(place, size, tag, ANY_TIME);
        }
    }

    /** Reads one piece of a chunk, once the node has checked all of that against its hash. */
    record Read(BlobRef chunk, int offset) implements BucketRequest {}
}
