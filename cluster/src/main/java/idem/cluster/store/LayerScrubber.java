package idem.cluster.store;

import idem.engine.ports.BlobRef;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;

/**
 * Has the holders of one run's checkpoints check the layers that this node's shards still build on. It is thread-safe.
 *
 * <p>A holder's own {@link Scrubber} would not do: repair ignores checkpoints, so only the shard's owner can replace a
 * bad copy, which it does by writing the layer's content anew.
 */
final class LayerScrubber {
    /** Shards mention their layers once an epoch, but an epoch may be abandoned before they have. */
    private static final int EPOCHS_REMEMBERED = 2;

    private record Layer(int epoch, BlobRef blob) {}

    private final Disks disks;
    private final Map<Layer, Integer> lastUsedEpochs = new ConcurrentHashMap<>();
    private final Set<Layer> damaged = ConcurrentHashMap.newKeySet();
    private volatile int openEpoch;

    LayerScrubber(Disks disks) {
        this.disks = disks;
    }

    void epochOpened(int epoch) {
        openEpoch = epoch;
        lastUsedEpochs.values().removeIf(lastUsed -> lastUsed < epoch - EPOCHS_REMEMBERED);
        damaged.retainAll(lastUsedEpochs.keySet());
    }

    /** Says whether no holder has been found without a sound copy, and notes that the layer is worth checking. */
    boolean seemsSound(int epoch, BlobRef blob) {
        Layer layer = new Layer(epoch, blob);
        lastUsedEpochs.put(layer, openEpoch);
        return !damaged.contains(layer);
    }

    /** Checks one copy at a time, and blocks its virtual thread until it has been through them all. */
    void pass() throws InterruptedException, ExecutionException {
        for (Layer layer : List.copyOf(lastUsedEpochs.keySet())) {
            for (int holder : layer.blob.holders()) {
                Disk disk = disks.find(holder);
                if (disk != null && disks.isLive(holder) && lastUsedEpochs.containsKey(layer)) {
                    check(layer, disk);
                }
            }
        }
    }

    private void check(Layer layer, Disk disk) throws InterruptedException, ExecutionException {
        long startNs = System.nanoTime();
        BlobAnswer answer = disks.ask(disk, new BlobRequest.Verify(layer.blob.sha256()), Disks.LONG_TIMEOUT)
                .get();
        if (answer instanceof BlobAnswer.Missing || answer instanceof BlobAnswer.Unwritable) {
            damaged.add(layer);
        }
        Scrubber.restAfter(startNs, Scrubber.REST_FACTOR);
    }
}
