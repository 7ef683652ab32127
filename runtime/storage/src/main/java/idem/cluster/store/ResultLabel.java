package idem.cluster.store;

import idem.cluster.transport.RunSerial;
import idem.engine.ports.BlobRef;
import idem.engine.ports.PackedResult;
import idem.engine.run.SavedResult;
import java.util.List;

/**
 * Says which result a blob is, or which it holds. It travels with the blob, so that a disk knows what it holds before any leader does.
 *
 * @param name of the only result, or else of the first
 * @param packed empty unless the blob is a pack
 */
public record ResultLabel(long run, String runIdentity, RunSerial serial, String name, List<PackedResult> packed) {
    public ResultLabel(long run, String runIdentity, RunSerial serial, String name) {
        this(run, runIdentity, serial, name, List.of());
    }

    public List<SavedResult> resultsIn(BlobRef blob) {
        return packed.isEmpty()
                ? List.of(new SavedResult(name, blob))
                : packed.stream().map(result -> SavedResult.of(result, blob)).toList();
    }

    ResultLabel ofPack(List<PackedResult> results) {
        return new ResultLabel(run, runIdentity, serial, name, results);
    }
}
