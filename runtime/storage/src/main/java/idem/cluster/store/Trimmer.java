package idem.cluster.store;

import idem.engine.ports.BlobRef;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Drops the copies that the {@link ReplicationPolicy} does not need, a batch of one disk's at a time. Only the repairer's loop may
 * call it.
 *
 * <ol>
 *   <li>A scan notes each copy's stamp, which changes whenever anybody writes the copy or asks whether the disk holds it.
 *   <li>The holders that are to stay are asked, and read their copies back.
 *   <li>The leader commits that the disk is no holder.
 *   <li>The disk deletes each copy whose stamp is still the same.
 * </ol>
 *
 * So whoever has counted on a copy since its scan has saved it, be that a save, a drain, or another leader's trim. Of any two
 * trims, the one with the later scan asks its holders after both scans, and those holders keep their copies however late
 * the other's last step comes.
 */
final class Trimmer {
    private static final int MOST_BLOBS = 2_000;
    private static final long MOST_BYTES = 256 << 20;
    private static final Duration READ_WITHIN = Duration.ofSeconds(10);

    /** A copy, and the other holders of its blob that are enough without it. */
    private record Surplus(DurableCopy copy, BlobRef kept) {}

    private final Disks disks;
    private final BlobCatalogue catalogue;
    private final Duration leastAge;
    private boolean busy;

    /** @param leastAge for how long a copy must have been left alone, which spares those that are about to be named */
    Trimmer(Disks disks, BlobCatalogue catalogue, Duration leastAge) {
        this.disks = disks;
        this.catalogue = catalogue;
        this.leastAge = leastAge;
    }

    /**
     * Says whether the disk may have had any surplus.
     *
     * @param soundHolders gives the live holders on record that have a blob, or none if it is not wanted
     */
    boolean trim(DiskLister.Scan scan, BlobTable wanted, Function<BlobRef, List<Integer>> soundHolders) {
        List<Surplus> batch = busy ? List.of() : surplusIn(scan, wanted, soundHolders);
        if (!batch.isEmpty()) {
            busy = true;
            var _ = withSoundHolders(batch)
                    .thenCompose(sure -> drop(scan.disk(), sure))
                    .whenCompleteAsync((_, _) -> busy = false, disks.loop());
        }
        return busy;
    }

    private List<Surplus> surplusIn(
            DiskLister.Scan scan, BlobTable wanted, Function<BlobRef, List<Integer>> soundHolders) {
        ReplicationPolicy policy = disks.policy();
        Map<List<Integer>, List<Integer>> keptBySound = new HashMap<>();
        List<Surplus> batch = new ArrayList<>();
        long bytes = 0;
        for (BlobAnswer.Stock page : scan.pages()) {
            for (DurableCopy copy : page.durable()) {
                BlobRef blob = wanted.find(copy.sha256());
                if (blob == null || page.nowMs() - copy.writtenMs() < leastAge.toMillis()) {
                    continue;
                }
                List<Integer> kept = keptBySound.computeIfAbsent(soundHolders.apply(blob), policy::toKeep);
                if (!kept.contains(scan.disk().id()) && policy.areEnough(kept)) {
                    batch.add(new Surplus(copy, new BlobRef(blob.sha256(), blob.size(), kept)));
                    bytes += blob.size();
                }
                if (batch.size() == MOST_BLOBS || bytes > MOST_BYTES) {
                    return batch;
                }
            }
        }
        return batch;
    }

    /** Yields the part of a batch for which every holder that is to stay has answered that it has a sound copy. */
    private CompletableFuture<List<Surplus>> withSoundHolders(List<Surplus> batch) {
        Map<Integer, CompletableFuture<Set<String>>> answers = new LinkedHashMap<>();
        Holders.byDisk(batch.stream().map(Surplus::kept).toList()).forEach((id, blobs) -> {
            Disk disk = disks.find(id);
            if (disk != null) {
                answers.put(id, new Holders(disks).ask(disk, blobs, READ_WITHIN).thenApply(Set::copyOf));
            }
        });
        CompletableFuture<Set<String>> none = CompletableFuture.completedFuture(Set.of());
        return CompletableFuture.allOf(answers.values().toArray(CompletableFuture<?>[]::new))
                .thenApplyAsync(
                        _ -> batch.stream()
                                .filter(surplus -> surplus.kept.holders().stream()
                                        .allMatch(holder -> answers.getOrDefault(holder, none)
                                                .join()
                                                .contains(surplus.kept.sha256())))
                                .toList(),
                        disks.loop());
    }

    private CompletableFuture<?> drop(Disk disk, List<Surplus> sure) {
        if (sure.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        Map<String, List<Integer>> keptByHash = new LinkedHashMap<>();
        sure.forEach(surplus -> keptByHash.put(surplus.kept.sha256(), surplus.kept.holders()));
        var request = new BlobRequest.Trim(sure.stream().map(Surplus::copy).toList());
        return disks.loop()
                .limit(catalogue.recordTrim(disk.id(), keptByHash).copy(), Disks.LONG_TIMEOUT)
                .thenCompose(_ -> disks.ask(disk, request, Disks.LONG_TIMEOUT));
    }
}
