package idem.cluster.ledger;

import idem.engine.wire.RecordCodec;
import idem.verifier.stored.Tag;
import java.util.SortedMap;

/** The SHA-256 of each of a run's input files, by its name. */
public record InputHashes(@Tag(1) SortedMap<String, String> byName) {
    public static final RecordCodec<InputHashes> CODEC = RecordCodec.of(InputHashes.class);
}
