package idem.cluster.ledger;

import idem.verifier.stored.Tag;
import java.util.List;
import java.util.Map;

/**
 * What a client says about a run's input, for people to read. It is not among the {@link InputHashes}, since equal bytes are the same
 * input wherever they came from.
 *
 * @param fromRuns the identities of the runs whose results are in it
 * @param settings a short hash of each value in its {@code settings.csv}, by key; none if that table is large or malformed
 */
public record InputNotes(
        @Tag(1) List<String> fromRuns, @Tag(2) Map<String, Integer> settings) {
    public static final InputNotes NONE = new InputNotes(List.of(), Map.of());
}
