package idem.cluster.leader;

import idem.cluster.store.ReplicationPolicy;
import idem.engine.ports.BlobRef;
import java.util.List;
import java.util.Map;

/** Knows which disks have each layer of the checkpoints, with the copies that repair has added. It is thread-safe. */
final class LayerLocations {
    private volatile Map<String, List<Integer>> repaired = Map.of();
    private volatile boolean surveyed;

    void hearOfRepairs(Map<String, List<Integer>> disksByHash) {
        repaired = disksByHash;
        surveyed = true;
    }

    /** Says whether this leader has looked for the copies that earlier ones had made. */
    boolean areSurveyed() {
        return surveyed;
    }

    List<Integer> repairedCopiesOf(String sha256) {
        return repaired.getOrDefault(sha256, List.of());
    }

    List<Integer> liveHoldersOf(BlobRef layer, ReplicationPolicy policy) {
        return layer.alsoOn(repairedCopiesOf(layer.sha256())).holders().stream()
                .filter(policy::isLive)
                .toList();
    }
}
