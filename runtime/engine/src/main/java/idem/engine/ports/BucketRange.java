package idem.engine.ports;

import idem.verifier.stored.Tag;

/**
 * Where a chunk of input begins in an object of an S3 bucket. It names no server and no keys, since each node has its own.
 *
 * @param tag the object's ETag when it was hashed
 * @param version its version then, or empty if the bucket keeps none
 * @param packedSize 0, or the size of a gzip object, if {@code start} is a position in what that unpacks to
 */
public record BucketRange(
        @Tag(1) String bucket,
        @Tag(2) String key,
        @Tag(3) String tag,
        @Tag(4) String version,
        @Tag(5) long start,
        @Tag(6) long packedSize) {
    public BucketRange(String bucket, String key, String tag, String version, long start) {
        this(bucket, key, tag, version, start, 0);
    }

    /** Returns a position in what this object, which is a gzip file of that size, unpacks to. */
    public BucketRange unpackedAt(long position, long size) {
        return new BucketRange(bucket, key, tag, version, position, size);
    }
}
