package idem.cluster.transport;

import idem.engine.wire.RecordCodec;
import idem.verifier.stored.Tag;

/**
 * Bytes that a server vouches for, wherever they are kept. Only the witness's record is signed so.
 *
 * @param certificate the signer's, in DER
 */
public record Signed(
        @Tag(1) byte[] content,
        @Tag(2) byte[] certificate,
        @Tag(3) byte[] signature) {
    public static final RecordCodec<Signed> CODEC = RecordCodec.of(Signed.class);
}
