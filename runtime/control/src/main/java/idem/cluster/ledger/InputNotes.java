package idem.cluster.ledger;

import idem.verifier.stored.Tag;
import java.util.List;
import java.util.Map;

/**
 * What a client says about a run's input. It is not among the {@link InputHashes}, since equal bytes are the same
 * input wherever they came from.
 *
 * @param fromRuns the identities of the runs whose results are in it
 * @param settings a short hash of each value in its {@code settings.csv}, by key; none if that table is large or malformed
 * @param sources where those runs' results went, if the run has a key; by these a retry is known once any of them has been deleted
 * @param otherFiles a hash of the names of all its other files, if it has such sources
 */
public record InputNotes(
        @Tag(1) List<String> fromRuns,
        @Tag(2) Map<String, Integer> settings,
        @Tag(3) List<InputSource> sources,
        @Tag(4) String otherFiles) {
    public static final InputNotes NONE = new InputNotes(List.of(), Map.of(), List.of(), "");
}
