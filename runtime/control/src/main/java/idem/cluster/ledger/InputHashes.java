package idem.cluster.ledger;

import idem.engine.wire.RecordCodec;
import idem.verifier.stored.Tag;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What a run was given beside its jar.
 *
 * @param byName the SHA-256 of each file, as the program saw it
 * @param settings those that were given beside the files, each as {@code KEY=VALUE}, in their order
 * @param entry the class that {@code --program} chose, or empty
 */
public record InputHashes(
        @Tag(1) SortedMap<String, String> byName,
        @Tag(2) List<String> settings,
        @Tag(3) String entry) {
    public static final RecordCodec<InputHashes> CODEC = RecordCodec.of(InputHashes.class);

    public static final InputHashes NONE = new InputHashes(Map.of());

    public InputHashes(Map<String, String> byName) {
        this(new TreeMap<>(byName), List.of(), "");
    }
}
