package idem.cluster.store;

import idem.cluster.time.Loop;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.RunSerial;
import idem.cluster.transport.Transport;
import idem.engine.ports.BlobRef;
import idem.engine.run.SavedResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Asks disks whether they still hold durable blobs, which also keeps those from being collected. It is thread-safe. */
public final class Holders {
    /** Has a disk {@link #ask asked} only whether it has a file of the right size, which it then neither reads nor keeps for longer. */
    public static final Duration ONLY_LOOK = Duration.ofMillis(-1);

    private final Disks disks;

    public Holders(Transport transport, DiskDirectory directory, Loop loop) {
        this(new Disks(transport, directory, loop));
    }

    Holders(Disks disks) {
        this.disks = disks;
    }

    /**
     * Yields the hashes of those blobs of which a disk has a sound copy, or none if it is silent. It never fails.
     *
     * @param readWithin how long ago the disk may have read a copy back, and need not do so again
     */
    public CompletableFuture<List<String>> ask(Disk disk, List<BlobRef> blobs, Duration readWithin) {
        var hold = new BlobRequest.Hold(
                blobs.stream()
                        .map(blob -> new BlobRef(blob.sha256(), blob.size(), List.of()))
                        .distinct()
                        .toList(),
                readWithin.toMillis());
        // This allows for a disk as slow as 1 MB/s.
        Duration timeout = Timeouts.SLOW_ANSWER.plusMillis(
                blobs.stream().mapToLong(blob -> 10 + blob.size() / 1_000).sum());
        return disks.ask(disk, hold, timeout)
                .thenApply(answer -> answer instanceof BlobAnswer.Held(List<String> hashes) ? hashes : List.of());
    }

    /** Has the next puts pass over each live holder that denies having one of some blobs. They would otherwise pick the same disks. */
    void shunThoseWithout(Collection<BlobRef> blobs) {
        byDisk(blobs).forEach((id, held) -> {
            Disk disk = disks.find(id);
            if (disk != null && disks.isLive(id)) {
                var _ = ask(disk, held, ONLY_LOOK).thenApply(Set::copyOf).thenAccept(hashes -> {
                    if (!held.stream().map(BlobRef::sha256).allMatch(hashes::contains)) {
                        disks.shun(disk);
                    }
                });
            }
        });
    }

    /** Has a disk sync the fact that some results are saved, and yields whether it did. It never fails. */
    public CompletableFuture<Boolean> confirm(
            Disk disk, long run, String runIdentity, RunSerial serial, List<SavedResult> results) {
        return disks.ask(disk, new BlobRequest.Confirm(run, runIdentity, serial, results), Timeouts.SLOW_ANSWER)
                .thenApply(BlobAnswer.Done.class::isInstance);
    }

    /** Lists the blobs that each disk is said to hold, by its number. */
    public static SortedMap<Integer, List<BlobRef>> byDisk(Collection<BlobRef> blobs) {
        SortedMap<Integer, List<BlobRef>> byDisk = new TreeMap<>();
        blobs.forEach(blob -> blob.holders()
                .forEach(disk ->
                        byDisk.computeIfAbsent(disk, _ -> new ArrayList<>()).add(blob)));
        return byDisk;
    }
}
