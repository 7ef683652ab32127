package idem.cluster.ledger;

import idem.cluster.upgrade.OldRecords;
import idem.engine.wire.RecordCodec;
import idem.verifier.outcome.Outcome;

/** Reads the blobs that describe a run, and last as long as its results do, so any earlier build may have written them. */
public final class StoredBlobs {
    private static final RecordCodec<Outcome> OUTCOMES = RecordCodec.of(Outcome.class);

    private StoredBlobs() {}

    public static Outcome outcome(byte[] blob) {
        return OUTCOMES.decode(OldRecords.outcome(blob));
    }

    public static InputHashes inputHashes(byte[] blob) {
        return InputHashes.CODEC.decode(OldRecords.inputHashes(blob));
    }
}
