package idem.testkit.cluster;

import idem.cluster.protocol.CommitWatermark;
import idem.cluster.store.RetentionClass;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** What one disk has synced. A write that its process did not live to finish has left nothing here. */
final class ModelDisk {
    record Copy(String sha256, RetentionClass retentionClass) {}

    final String folder;
    final Map<Copy, byte[]> blobs = new LinkedHashMap<>();
    final Map<String, ReplicaState> replicas = new LinkedHashMap<>();
    final ModelFile index = new ModelFile(new ArrayList<>());
    final ModelFile changes = new ModelFile(new ArrayList<>());
    final Set<String> remade = new HashSet<>();
    final Set<String> repairedLayers = new HashSet<>();
    final Set<String> spoilt = new HashSet<>();
    long history;
    CommitWatermark watermark = CommitWatermark.NONE;
    Set<Long> nonces = Set.of();
    Set<String> unused = Set.of();

    /** Whether it takes blobs, and then can't read them back. */
    boolean denying;

    /** Whether it takes no new checkpoint, which keeps a run from committing one. */
    boolean refusingLayers;

    /** Whether it can make no new replica. */
    boolean refusingReplicas;

    /** Whether it has no room for any blob. */
    boolean full;

    long mostLayerBytes = Long.MAX_VALUE;

    ModelDisk(String folder) {
        this.folder = folder;
    }

    /** Makes a backup. */
    ModelDisk copy() {
        var copy = new ModelDisk(folder);
        copy.blobs.putAll(blobs);
        copy.replicas.putAll(replicas);
        copy.index.records().addAll(index.records());
        copy.changes.records().addAll(changes.records());
        copy.history = history;
        copy.watermark = watermark;
        copy.nonces = nonces;
        copy.unused = unused;
        copy.remade.addAll(remade);
        copy.repairedLayers.addAll(repairedLayers);
        copy.spoilt.addAll(spoilt);
        return copy;
    }

    long layerBytes() {
        return blobs.entrySet().stream()
                .filter(copy -> copy.getKey().retentionClass() instanceof RetentionClass.Checkpoint
                        || repairedLayers.contains(copy.getKey().sha256()))
                .mapToLong(copy -> copy.getValue().length)
                .sum();
    }

    boolean hasDurable(String sha256) {
        return blobs.containsKey(new Copy(sha256, new RetentionClass.Durable()));
    }
}
