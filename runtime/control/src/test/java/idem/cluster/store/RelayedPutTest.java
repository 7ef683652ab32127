package idem.cluster.store;

import static idem.cluster.store.Shelves.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.ports.BlobRef;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A client sends each chunk of a large input once, and the disks pass it on. */
@Timeout(60)
class RelayedPutTest {
    private static final int DISKS = 6;
    private static final int CHUNK_BYTES = 2 * BlobRequest.PIECE_BYTES;
    private static final int CHUNKS = 12;

    private Shelves shelves;
    private BlobClient client;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        shelves = new Shelves(folder, Shelves.machines(DISKS));
        client = new BlobClient(shelves.client, shelves);
    }

    @AfterEach
    void stop() {
        client.close();
        shelves.close();
    }

    @Test
    void everyCopyIsMadeThoughTheClientSendsFewer() throws Exception {
        for (int chunk = 0; chunk < CHUNKS; chunk++) {
            BlobClient.Stored stored = put(chunk).get();
            stored.released().get();

            assertThat(shelves.disksWith(stored.blob()))
                    .containsAll(stored.blob().holders())
                    .hasSizeGreaterThanOrEqualTo(shelves.policy().mostCopies());
        }
        assertThat(shelves.client.counters().get("net.bytesSent")).isLessThan(2L * CHUNKS * CHUNK_BYTES);
    }

    @Test
    void pausedAndDeadDisksAreReplaced() throws Exception {
        shelves.pause(1);
        shelves.stop(2);
        shelves.stop(4);

        assertAllReachAQuorum();
    }

    @Test
    void disksThatCannotReachEachOtherAreSentTheBytes() throws Exception {
        for (int id = 0; id < DISKS; id++) {
            shelves.cutOff(id);
        }

        assertAllReachAQuorum();
    }

    @Test
    void disksOnTheClientsOwnMachineAreSentEveryCopy() {
        assertThat(client.routeFor(1L << 40)).isEqualTo(BlobClient.Route.DIRECT);
    }

    private void assertAllReachAQuorum() throws Exception {
        List<CompletableFuture<BlobClient.Stored>> puts = new ArrayList<>();
        for (int chunk = 0; chunk < CHUNKS; chunk++) {
            puts.add(put(chunk));
        }
        for (CompletableFuture<BlobClient.Stored> put : puts) {
            BlobRef blob = put.get().blob();

            assertThat(shelves.policy().quorum().isMetBy(shelves.disksWith(blob)))
                    .isTrue();
            assertThat(client.get(blob).get()).isEqualTo(bytes(blob.size()));
        }
    }

    private CompletableFuture<BlobClient.Stored> put(int chunk) {
        return client.putUnlessHeld(bytes(CHUNK_BYTES + chunk), BlobClient.Route.RELAYED);
    }
}
