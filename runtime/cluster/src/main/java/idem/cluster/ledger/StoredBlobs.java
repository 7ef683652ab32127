package idem.cluster.ledger;

import idem.engine.wire.RecordCodec;
import idem.verifier.outcome.Outcome;

/** Reads the blobs that describe a run, and last as long as its results do. */
public final class StoredBlobs {
    private static final RecordCodec<Outcome> OUTCOMES = RecordCodec.of(Outcome.class);

    private StoredBlobs() {}

    public static Outcome outcome(byte[] blob) {
        return OUTCOMES.decode(blob);
    }

    public static InputHashes inputHashes(byte[] blob) {
        return InputHashes.CODEC.decode(blob);
    }
}
