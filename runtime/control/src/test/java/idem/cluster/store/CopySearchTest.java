package idem.cluster.store;

import static idem.cluster.store.Shelves.bytes;
import static idem.cluster.store.Shelves.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.transport.Sha256;
import idem.engine.ports.BlobRef;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A client that looks for a blob's copies does not wait for a disk whose answer can change nothing. */
class CopySearchTest {
    /** The call to a silent disk fails only after a second for each MB, which outlasts the test's patience. */
    private static final int SIZE = 24_000_000;

    @TempDir
    Path folder;

    @Test
    void aSilentDiskHoldsUpNeitherAnswer() throws Exception {
        try (Shelves shelves = new Shelves(folder, Shelves.machines(3));
                BlobClient client = new BlobClient(shelves.client, shelves, Duration.ofHours(1))) {
            BlobRef held = client.putDurable(bytes(SIZE)).get();
            eventually(() -> shelves.disksWith(held).size() == 3);
            shelves.pause(2);

            assertThat(client.findHeld(Sha256.of(bytes(1)), SIZE).get(20, TimeUnit.SECONDS))
                    .isEmpty();
            assertThat(client.findHeld(held.sha256(), SIZE)
                            .get(20, TimeUnit.SECONDS)
                            .orElseThrow()
                            .blob()
                            .holders())
                    .containsExactlyInAnyOrder(0, 1);
        }
    }
}
