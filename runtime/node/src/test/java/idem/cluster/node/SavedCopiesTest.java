package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.Origin;
import idem.cluster.ledger.RunListing;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.transport.Address;
import idem.cluster.transport.Sha256;
import idem.engine.ports.BlobRef;
import idem.engine.run.Phase;
import idem.engine.run.RunState;
import idem.engine.run.SavedResult;
import idem.engine.run.Skipping;
import idem.engine.trace.RunTrace;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Equal runs publish equal bytes, so one blob is often recorded twice, with different holders. */
@Execution(ExecutionMode.CONCURRENT)
class SavedCopiesTest {
    private static final byte[] CONTENT = {4, 5, 6};
    private static final String SHA256 = Sha256.of(CONTENT);

    @TempDir
    Path root;

    @Test
    void aResultIsFoundOnTheDisksOfALaterRunThatPublishedItToo() throws IOException {
        try (var cluster = new InProcessCluster(root, 3)) {
            growTo(cluster, 6);
            plant(cluster, 3, 4, 5, 0, 1, 2);
            long first = restore(cluster, 1, 3, 4, 5);
            restore(cluster, 2, 0, 1, 2);
            for (int disk = 3; disk < 6; disk++) {
                List<Address> node = List.of(addressOf(cluster, disk));
                cluster.kill(node);
                cluster.client.remove(node.getFirst());
                cluster.awaitSettled(8 - disk);
            }
            assertThat(cluster.client.fetch(cluster.client.results(first).getFirst()))
                    .isEqualTo(CONTENT);
        }
    }

    @Test
    void aDrainEndsWhenALaterRunsCopiesAreEnough() throws IOException {
        try (var cluster = new InProcessCluster(root, 3)) {
            growTo(cluster, 5);
            plant(cluster, 0, 1, 2, 3, 4);
            save(cluster, "first", 2, 3, 4);
            save(cluster, "second", 0, 1, 2);
            List<Address> leaving = List.of(addressOf(cluster, 3), addressOf(cluster, 4));
            leaving.forEach(node -> cluster.client.drain(node, true));
            leaving.forEach(cluster.client::awaitDrained);
        }
    }

    @Test
    void aDrainWaitsForAHolderThatNeverGotItsCopy() throws IOException {
        try (var cluster = new InProcessCluster(root, 3)) {
            plant(cluster, 0, 1);
            save(cluster, "run", 0, 1, 2);
            cluster.client.drain(addressOf(cluster, 0), true);
            cluster.client.awaitDrained(addressOf(cluster, 0));
            assertThat(copyOn(cluster, 2)).hasBinaryContent(CONTENT);
        }
    }

    @Test
    void aFlippedBitInItsIdentityDoesNotChangeWhichDiskAFolderIs() throws IOException {
        try (var cluster = new InProcessCluster(root, 3)) {
            plant(cluster, 0, 1, 2);
            long run = save(cluster, "run", 0, 1, 2);
            restartWithFlippedBits(cluster, "identity");

            assertThat(cluster.client.fetch(cluster.client.results(run).getFirst()))
                    .isEqualTo(CONTENT);
            assertThat(cluster.client.status().nodes()).hasSize(3);
        }
    }

    @Test
    void aCopyIsFoundAndRepairedThoughItsDiskHasLostItsIdentity() throws IOException {
        try (var cluster = new InProcessCluster(root, 3)) {
            plant(cluster, 0, 1);
            long run = save(cluster, "run", 0, 1);
            BlobRef blob = cluster.client.results(run).getFirst().firstChunk();
            restartWithFlippedBits(cluster, "identity*");

            assertThat(cluster.client.fetch(blob)).isEqualTo(CONTENT);
            InProcessCluster.await(() -> cluster.client
                    .results(run)
                    .getFirst()
                    .firstChunk()
                    .holders()
                    .containsAll(List.of(3, 4, 5)));
        }
    }

    private static void restartWithFlippedBits(InProcessCluster cluster, String glob) throws IOException {
        cluster.kill(cluster.addresses());
        for (Address node : cluster.addresses()) {
            try (DirectoryStream<Path> files = Files.newDirectoryStream(cluster.data(node), glob)) {
                for (Path file : files) {
                    byte[] bytes = Files.readAllBytes(file);
                    bytes[bytes.length / 2] ^= 1;
                    Files.write(file, bytes);
                }
            }
        }
        cluster.start(cluster.addresses());
        cluster.awaitSettled(cluster.addresses().size());
    }

    private static void growTo(InProcessCluster cluster, int nodes) throws IOException {
        cluster.start(IntStream.range(cluster.addresses().size(), nodes)
                .mapToObj(_ -> cluster.newAddress())
                .toList());
        cluster.awaitSettled(nodes);
    }

    /** A node looks at what its folder holds only when it starts. */
    private static void plant(InProcessCluster cluster, int... disks) throws IOException {
        for (int disk : disks) {
            Files.write(copyOn(cluster, disk), CONTENT);
        }
        cluster.kill(cluster.addresses());
        cluster.start(cluster.addresses());
        cluster.awaitSettled(cluster.addresses().size());
    }

    private static long save(InProcessCluster cluster, String name, Integer... holders) {
        BlobRef blob = new BlobRef(SHA256, CONTENT.length, List.of(holders));
        RunState start = RunState.submitted(blob, List.of(), 0);
        RunState end = new RunState(
                Phase.CANCELLED,
                blob,
                List.of(),
                start.line(),
                start.execution(),
                List.of(new SavedResult("result", blob)),
                RunTrace.EMPTY,
                null,
                "",
                Map.of(),
                List.of(),
                List.of(),
                Set.of(),
                Skipping.NONE);
        Request submit = new Request.Submit(name, new Origin(name, blob, "", blob, "", "", 0), end);
        InProcessCluster.await(() -> cluster.ask(submit) instanceof Reply.Submitted);
        return cluster.recorded().indexOf(name) + 1;
    }

    /** Only a recovery records a result that no majority of the voters holds, and any five of the disks may be the voters. */
    private static long restore(InProcessCluster cluster, long run, Integer... holders) {
        var result = new SavedResult("result", new BlobRef(SHA256, CONTENT.length, List.of(holders)));
        var stop = new RunListing.Stop(Phase.CANCELLED, null, "", 1);
        Request restore =
                new Request.Restore(new RunListing(run, "run-" + run, null, stop, List.of(result), List.of()));
        InProcessCluster.await(() -> cluster.ask(restore) instanceof Reply.Done);
        return run;
    }

    private static Path copyOn(InProcessCluster cluster, int disk) {
        return cluster.data(addressOf(cluster, disk))
                .resolve("blobs")
                .resolve("copies")
                .resolve(SHA256);
    }

    private static Address addressOf(InProcessCluster cluster, int disk) {
        return cluster.client.status().nodes().get(disk).address();
    }
}
