package idem.cluster.store;

import static idem.cluster.store.Shelves.bytes;
import static idem.cluster.store.Shelves.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.ports.BlobRef;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Which garbage need not wait for half an hour. */
@Timeout(90)
class CollectorTest {
    @TempDir
    Path folder;

    /** The second disk may hold a forgotten run. On the third, which goes on running, it is only the date that has changed. */
    @Test
    void garbageThatWasOldBeforeARestartGoesSoonAfterItFromASettledDisk() throws Exception {
        try (Shelves shelves = new Shelves(folder, Shelves.machines(3));
                BlobClient client = new BlobClient(shelves.client, shelves)) {
            BlobRef garbage = client.putDurable(bytes(5_000)).get();
            BlobRef inUse = client.putDurable(bytes(6_000)).get();
            for (BlobRef blob : List.of(garbage, inUse)) {
                eventually(() -> shelves.disksWith(blob).size() == 3);
                for (int disk : shelves.disksWith(blob)) {
                    Files.setLastModifiedTime(
                            shelves.copiesOn(disk, blob).getFirst(),
                            FileTime.from(Instant.now().minusSeconds(3_600)));
                }
            }
            assertThat(client.findHeld(inUse.sha256(), inUse.size()).get()).isPresent();
            Files.createFile(shelves.folderOf(0).resolve("settled"));
            Files.createFile(shelves.folderOf(2).resolve("settled"));
            for (int disk : List.of(0, 1)) {
                shelves.stop(disk);
                shelves.start(disk);
            }

            try (Repairer _ = new Repairer(shelves.client, shelves, shelves, shelves.loop)) {
                Thread.sleep(10_000);
                eventually(() -> !shelves.disksWith(garbage).contains(0));
                Thread.sleep(4_000);
                assertThat(shelves.disksWith(garbage)).containsExactly(1, 2);
                assertThat(shelves.disksWith(inUse)).hasSize(3);
            }
        }
    }

    @Test
    void aDeletedRunsBlobGoesSoonUnlessItIsNamedOrHasBeenHeldSince() throws Exception {
        try (Shelves shelves = new Shelves(folder, Shelves.machines(1));
                BlobClient client = new BlobClient(shelves.client, shelves)) {
            BlobRef unrelated = client.putDurable(bytes(4_000)).get();
            BlobRef named = client.putDurable(bytes(5_000)).get();
            BlobRef beingSubmitted = client.putDurable(bytes(6_000)).get();
            BlobRef garbage = client.putDurable(bytes(7_000)).get();
            shelves.named.put(named.sha256(), named);
            Thread.sleep(100);
            var deletion = new BlobCatalogue.Deletion(
                    shelves.loop.nanoTime(), Set.of(named.sha256(), beingSubmitted.sha256(), garbage.sha256()));
            shelves.disposal = new BlobCatalogue.Disposal(false, Set.of(), Set.of(), List.of(deletion));

            try (Repairer _ = new Repairer(shelves.client, shelves, shelves, shelves.loop)) {
                Thread.sleep(5_000);
                client.hold(List.of(beingSubmitted));
                Thread.sleep(22_000);

                eventually(() -> shelves.disksWith(garbage).isEmpty());
                assertThat(List.of(unrelated, named, beingSubmitted))
                        .map(shelves::disksWith)
                        .containsOnly(List.of(0));
            }
        }
    }
}
