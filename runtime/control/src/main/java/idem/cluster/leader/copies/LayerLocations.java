package idem.cluster.leader.copies;

import idem.cluster.store.ReplicationPolicy;
import idem.engine.ports.BlobRef;
import java.util.List;
import java.util.Map;

/** Knows which disks have each layer of the checkpoints, with the copies that repair has added. It is thread-safe. */
public final class LayerLocations {
    private volatile Map<String, List<Integer>> repaired = Map.of();
    private volatile boolean scanned;

    public void hearOfRepairs(Map<String, List<Integer>> disksByHash) {
        repaired = disksByHash;
        scanned = true;
    }

    /** Says whether this leader has looked for the copies that earlier ones had made. */
    public boolean areScanned() {
        return scanned;
    }

    public List<Integer> repairedCopiesOf(String sha256) {
        return repaired.getOrDefault(sha256, List.of());
    }

    public List<Integer> liveHoldersOf(BlobRef layer, ReplicationPolicy policy) {
        return layer.alsoOn(repairedCopiesOf(layer.sha256())).holders().stream()
                .filter(policy::isLive)
                .toList();
    }
}
