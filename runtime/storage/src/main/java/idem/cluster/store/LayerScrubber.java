package idem.cluster.store;

import idem.engine.ports.BlobRef;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Has the holders of one run's checkpoints check the layers that this node's shards still build on. It is thread-safe.
 *
 * <p>A holder's own {@link Scrubber} would not do: repair goes only by which holders are live, so only the shard's owner can replace a
 * bad copy, which it does by writing the layer's content anew.
 */
final class LayerScrubber {
    /** Shards mention their layers once an epoch, but an epoch may be abandoned before they have. Epochs' numbers have gaps, so they are counted here. */
    private static final int EPOCHS_REMEMBERED = 2;

    private record Layer(int epoch, BlobRef blob) {}

    private record Copy(Layer layer, int holder) {}

    private final Disks disks;
    private final Map<Layer, Integer> lastUsedEpochs = new ConcurrentHashMap<>();
    private final Set<Layer> damaged = ConcurrentHashMap.newKeySet();
    private final AtomicInteger epochsOpened = new AtomicInteger();

    LayerScrubber(Disks disks) {
        this.disks = disks;
    }

    void epochOpened() {
        int epoch = epochsOpened.incrementAndGet();
        lastUsedEpochs.values().removeIf(lastUsed -> lastUsed < epoch - EPOCHS_REMEMBERED);
        damaged.retainAll(lastUsedEpochs.keySet());
    }

    /** Says whether no holder has been found without a sound copy, and notes that the layer is worth checking. */
    boolean seemsSound(int epoch, BlobRef blob) {
        Layer layer = new Layer(epoch, blob);
        lastUsedEpochs.put(layer, epochsOpened.get());
        return !damaged.contains(layer);
    }

    /** Checks one copy at a time, in pass after pass, until the operation is cancelled. */
    void scrub(Operation<Void> operation, Duration betweenPasses) {
        operation.after(betweenPasses, () -> {
            List<Copy> copies = lastUsedEpochs.keySet().stream()
                    .flatMap(layer -> layer.blob.holders().stream().map(holder -> new Copy(layer, holder)))
                    .toList();
            checkNext(operation, copies.iterator(), () -> scrub(operation, betweenPasses));
        });
    }

    private void checkNext(Operation<Void> operation, Iterator<Copy> copies, Runnable afterLast) {
        while (copies.hasNext()) {
            Copy copy = copies.next();
            Disk disk = disks.find(copy.holder);
            if (disk != null && disks.isLive(copy.holder) && lastUsedEpochs.containsKey(copy.layer)) {
                long startNs = disks.loop().nanoTime();
                var verify = new BlobRequest.Verify(copy.layer.blob.sha256());
                operation.when(disks.ask(disk, verify, Disks.LONG_TIMEOUT), answer -> {
                    if (answer instanceof BlobAnswer.Missing || answer instanceof BlobAnswer.Unwritable) {
                        damaged.add(copy.layer);
                    }
                    Duration rest = Scrubber.restAfter(disks.loop().nanoTime() - startNs, Scrubber.REST_FACTOR);
                    operation.after(rest, () -> checkNext(operation, copies, afterLast));
                });
                return;
            }
        }
        afterLast.run();
    }
}
