package idem.cluster.store;

import idem.engine.ports.BlobRef;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Asks the disks that a blob would go to whether they have it. A slow one is waited for only while the need to send the blob turns on its answer. */
final class CopySearch {
    /** A disk reads its copy back before it says that it has one, unless it has done so this lately. */
    private static final Duration READ_WITHIN = Duration.ofMinutes(10);

    /** Holders beyond the quorum are worth a moment, since the leader can then do without any one of them. */
    private static final Duration GRACE = Duration.ofMillis(200);

    private final Disks disks;
    private final BlobRef blob;
    private final Set<Integer> awaited;
    private final List<Integer> holders = new ArrayList<>();
    private final CompletableFuture<BlobRef> found = new CompletableFuture<>();

    private CopySearch(Disks disks, BlobRef blob, List<Disk> asked) {
        this.disks = disks;
        this.blob = blob;
        awaited = new HashSet<>(asked.stream().map(Disk::id).toList());
    }

    /** Yields the blob with the holders that were found. Only the loop may call it. */
    static CompletableFuture<BlobRef> start(Disks disks, BlobRef blob, Duration timeout) {
        List<Disk> asked =
                disks.policy().target(new RetentionClass.Durable()).additions(List.of(), disks.ringFor(blob.sha256()));
        var search = new CopySearch(disks, blob, asked);
        for (Disk disk : asked) {
            var _ = disks.loop()
                    .limit(new Holders(disks).ask(disk, List.of(blob), READ_WITHIN), timeout)
                    .exceptionally(_ -> List.of())
                    .thenAcceptAsync(hashes -> search.hear(disk.id(), !hashes.isEmpty()), disks.loop());
        }
        search.judge();
        return search.found;
    }

    private void hear(int disk, boolean hasCopy) {
        awaited.remove(disk);
        if (hasCopy) {
            holders.add(disk);
        }
        judge();
    }

    private void judge() {
        CopyRule quorum = disks.policy().quorum();
        if (awaited.isEmpty()
                || !quorum.isMetBy(
                        Stream.concat(holders.stream(), awaited.stream()).toList())) {
            end();
        } else if (quorum.isMetBy(holders)) {
            var _ = disks.loop().after(GRACE, this::end);
        }
    }

    private void end() {
        found.complete(blob.alsoOn(holders));
    }
}
