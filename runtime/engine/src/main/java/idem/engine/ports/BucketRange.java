package idem.engine.ports;

import idem.verifier.stored.Tag;

/**
 * Where a chunk of input begins in an object of an S3 bucket. It names no server and no keys, since each node has its own.
 *
 * @param tag the object's ETag when it was hashed
 * @param version its version then, or empty if the bucket keeps none
 */
public record BucketRange(
        @Tag(1) String bucket,
        @Tag(2) String key,
        @Tag(3) String tag,
        @Tag(4) String version,
        @Tag(5) long start) {}
