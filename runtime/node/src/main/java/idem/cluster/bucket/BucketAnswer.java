package idem.cluster.bucket;

import idem.engine.ports.ChunkedBlob;
import idem.engine.wire.RecordCodec;
import java.util.List;

/** What a node answers to a {@link BucketRequest}. */
sealed interface BucketAnswer {
    RecordCodec<BucketAnswer> CODEC = RecordCodec.of(BucketAnswer.class);

    /** A page, and the token of the next, which is empty after the last. */
    record Listed(List<BucketRequest.Hash> objects, String next) implements BucketAnswer {}

    /** The hashes of one version, whose ID is empty if the bucket keeps none, and the time that it was listed with. It may be cut in several ways, the coarsest first. */
    record Hashed(String version, long writtenMs, List<ChunkedBlob> cuts) implements BucketAnswer {}

    record Piece(byte[] bytes) implements BucketAnswer {}

    /** The node is at work, and should be asked again. */
    record NotYet() implements BucketAnswer {}

    /** A refusal, which says whether the node reads from any place at all. */
    record NotAllowed(String why, boolean allowsOthers) implements BucketAnswer {}

    record Failed(String why) implements BucketAnswer {}
}
