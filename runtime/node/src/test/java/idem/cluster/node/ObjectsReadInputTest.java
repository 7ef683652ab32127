package idem.cluster.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.api.Input;
import idem.api.InputFile;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.cluster.client.ResultsInput;
import idem.cluster.client.UploadProgress;
import idem.cluster.ledger.InputHashes;
import idem.cluster.ledger.RunOptions;
import idem.cluster.node.disk.DataFolder;
import idem.cluster.protocol.RunStatus;
import idem.cluster.store.DurableFiles;
import idem.cluster.transport.Address;
import idem.cluster.transport.Sha256;
import idem.engine.ports.BlobRef;
import idem.engine.ports.ChunkedBlob;
import idem.engine.run.Phase;
import idem.engine.run.SavedResult;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.input.RunInput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class ObjectsReadInputTest {
    private static final int READERS = 48;
    private static final int CHUNK = ChunkedBlob.CHUNK_BYTES;

    @TempDir
    Path root;

    private volatile UploadProgress uploaded = UploadProgress.NONE;

    public interface Reader {
        void read(InputFile file);
    }

    /** Every reader publishes a hash of every file. It reads a file called {@code endless} again and again. */
    public static final class Hashing implements Program {
        @Override
        public void wire(Wiring wiring) {
            for (int id = 0; id < READERS; id++) {
                String prefix = id + "-";
                Publisher results = wiring.publisher(prefix + "*");
                Reader reader = wiring.create("reader-" + id, Reader.class, file -> {
                    results.publish(prefix + file.name(), Integer.toString(hash(file)));
                    while (file.name().equals("endless")) {
                        hash(file);
                    }
                });
                for (String file : wiring.input().files()) {
                    reader.read(wiring.input().file(file));
                }
            }
        }

        /** Its reads straddle the chunks' ends. */
        private static int hash(InputFile file) {
            int hash = 1;
            for (long at = 0; at < file.size(); at += 100_003) {
                for (byte b : file.read(at, (int) Math.min(100_003, file.size() - at))) {
                    hash = 31 * hash + b;
                }
            }
            return hash;
        }
    }

    @Test
    void eachNodeFetchesAChunkOnceAndSomeFromTheirPeers() throws IOException {
        byte[] content = random(1, CHUNK + 5);
        var input = new MemoryInput(Map.of("data", content, "empty", new byte[0]));
        try (var cluster = new InProcessCluster(root, 12)) {
            long run = submit(cluster, input);
            assertHashes(cluster, run, input);

            var counters = cluster.client.counters(run).values();
            assertThat(counters).allMatch(node -> node.get("input_bytes_fetched") <= content.length);
            assertThat(counters).anyMatch(node -> node.get("input_bytes_from_peers") > 0);
        }
    }

    @Test
    void aLaterRunSendsOnlyWhatHasChanged() throws IOException {
        byte[] same = random(1, 2 * CHUNK + 5);
        var second = new MemoryInput(Map.of("same", same, "other", random(3, 1_000)));
        try (var cluster = new InProcessCluster(root, 3)) {
            var first = new MemoryInput(Map.of("same", same, "other", random(2, 1_000)));
            assertHashes(cluster, submit(cluster, first), first);
            assertThat(uploaded).isEqualTo(new UploadProgress(same.length + 1_000, same.length + 1_000, 0));

            assertHashes(cluster, submit(cluster, second), second);
            assertThat(uploaded).isEqualTo(new UploadProgress(same.length + 1_000, 1_000, same.length));
        }
    }

    @Test
    void aFileIsStoredOnceAnObjectHasItAndIsNotSentAgainWithThePlan() throws Exception {
        var input = new MemoryInput(Map.of("data", random(1, 1_000)));
        String sha256 = Sha256.of(input.bytes("data"));
        var source = ProgramSource.ofClass(Hashing.class);
        var kept = new LinkedBlockingQueue<RunInput>();
        source.whenFileIsKept(kept::add);
        try (var cluster = new InProcessCluster(root, 1)) {
            var ahead = new FutureTask<>(() -> {
                cluster.client.sendAhead(source.passedCode(), kept);
                return true;
            });
            Thread.ofPlatform().daemon().start(ahead);
            var program = Verifier.check(source, input);
            var chunk = new BlobRef(
                    sha256,
                    1_000,
                    List.of(cluster.client.status().live().getFirst().disk()));
            InProcessCluster.await(() -> cluster.client.fetchUnlessGone(chunk).isPresent());

            long run = cluster.client.submit(
                    UUID.randomUUID(),
                    RunOptions.NONE,
                    "hashing",
                    program,
                    new byte[0],
                    () -> InputHashes.NONE,
                    progress -> uploaded = progress);

            assertHashes(cluster, run, input);
            assertThat(uploaded).isEqualTo(new UploadProgress(1_000, 1_000, 0));
            assertThat(ahead.get()).isTrue();
        }
    }

    @Test
    void anEarlierRunsResultsAreReadWhereTheyLie() throws IOException {
        try (var cluster = new InProcessCluster(root, 3)) {
            var first = new MemoryInput(Map.of("data", random(1, 10)));
            long run = submit(cluster, first);
            assertHashes(cluster, run, first);

            var second =
                    new ResultsInput(cluster.client, cluster.client.results(run).subList(0, 2), MemoryInput.EMPTY);
            assertHashes(cluster, submit(cluster, second), second);
            assertThat(uploaded).isEqualTo(UploadProgress.NONE);
        }
    }

    @Test
    void soAreThoseInPacks() throws IOException {
        try (var cluster = new InProcessCluster(root, 1)) {
            Map<String, byte[]> files = new HashMap<>();
            for (int file = 0; file < 70; file++) {
                files.put("data" + file, random(file, 10));
            }
            var first = new MemoryInput(files);
            assertHashes(cluster, submit(cluster, first), first);
            List<SavedResult> packed = cluster.client.results(1).stream()
                    .filter(SavedResult::isPacked)
                    .toList()
                    .reversed()
                    .subList(0, 3);

            var second = new ResultsInput(cluster.client, packed, MemoryInput.EMPTY);
            assertHashes(cluster, submit(cluster, second), second);
            assertThat(uploaded).isEqualTo(UploadProgress.NONE);
        }
    }

    @Test
    void aSubmissionWhoseEarlierRunIsDeletedMeanwhileGetsAllItsInputOrFails() throws IOException {
        try (var cluster = new InProcessCluster(root, 1)) {
            var first = new MemoryInput(Map.of("data", random(1, 10), "other", random(2, 10)));
            assertHashes(cluster, submit(cluster, first), first);
            Map<String, SavedResult> saved = new HashMap<>();
            cluster.client.results(1).forEach(result -> saved.put(result.name(), result));
            var early = new ResultsInput(cluster.client, List.of(saved.get("0-data")), MemoryInput.EMPTY);
            var late = new ResultsInput(cluster.client, List.of(saved.get("0-other")), MemoryInput.EMPTY);

            cluster.client.delete(cluster.client.numbered(1).identity());
            assertHashes(cluster, submit(cluster, early), early);

            // The collector would take half an hour.
            Files.delete(LeavingDisksTest.copyOf(
                    saved.get("0-other"), cluster, cluster.addresses().getFirst()));
            assertThatThrownBy(() -> submit(cluster, late)).hasMessageContaining("0-other");
            assertThat(cluster.client.status().runs()).hasSize(1);
        }
    }

    @Test
    void theInputOutlastsTheLossOfTwoVotersDisks() throws IOException {
        var input = new MemoryInput(Map.of("data", random(1, 3 * CHUNK)));
        try (var cluster = new InProcessCluster(root, 7)) {
            List<Address> victims = cluster.client.status().voters().subList(0, 2);
            long run = submit(cluster, input);
            cluster.kill(victims);
            for (Address victim : victims) {
                cluster.wipe(victim);
            }
            cluster.start(victims);
            assertHashes(cluster, run, input);
        }
    }

    @Test
    void aReaderWaitsWhileEveryOtherNodeIsDown() throws IOException {
        var input = new MemoryInput(Map.of("data", random(1, 6 * CHUNK)));
        try (var cluster = new InProcessCluster(root, 8)) {
            List<Address> voters = cluster.client.status().voters();
            long run = submit(cluster, input);
            InProcessCluster.await(() -> cluster.client.counters(run).values().stream()
                    .anyMatch(node -> node.get("input_bytes_fetched") > 0));
            List<Address> victims = cluster.addresses().stream()
                    .sorted(Comparator.comparing(voters::contains))
                    .skip(1)
                    .toList();
            cluster.kill(victims);
            cluster.start(victims);
            assertHashes(cluster, run, input);
        }
    }

    @Test
    void aChunkThatVanishesBeforeTheRunIsRecordedIsSentAgain() throws IOException {
        byte[] content = random(1, 1_000);
        var input = new MemoryInput(Map.of("data", content));
        try (var cluster = new InProcessCluster(root, 1)) {
            Path copy = copyOf(content, cluster.data(cluster.addresses().getFirst()));
            long run = submit(cluster, input, progress -> {
                uploaded = progress;
                if (progress.equals(new UploadProgress(1_000, 1_000, 0))) {
                    assertThat(copy.toFile().delete()).isTrue();
                }
            });
            assertHashes(cluster, run, input);
            assertThat(uploaded.sentBytes()).isEqualTo(2_000);
        }
    }

    @Test
    void aRunWhoseInputIsDamagedEverywhereFailsAndNamesTheFile() throws IOException {
        byte[] content = random(1, 200_000);
        try (var cluster = new InProcessCluster(root, 3)) {
            long run = submit(cluster, new MemoryInput(Map.of("endless", content)));
            InProcessCluster.await(() -> !cluster.client.results(run).isEmpty());
            for (Address node : cluster.addresses()) {
                Files.write(copyOf(content, cluster.data(node)), random(2, content.length));
            }
            RunStatus end = cluster.client.await(run, _ -> {}, _ -> {});
            assertThat(end.error()).startsWith("endless: every copy of a part of this input is lost");
        }
    }

    private long submit(InProcessCluster cluster, Input input) {
        uploaded = UploadProgress.NONE;
        return submit(cluster, input, progress -> uploaded = progress);
    }

    private static long submit(InProcessCluster cluster, Input input, Consumer<UploadProgress> onProgress) {
        return cluster.client.submit(
                UUID.randomUUID(),
                RunOptions.NONE,
                "hashing",
                Verifier.check(ProgramSource.ofClass(Hashing.class), input),
                new byte[1],
                () -> InputHashes.NONE,
                onProgress);
    }

    private static void assertHashes(InProcessCluster cluster, long run, Input input) {
        Map<String, String> found = new HashMap<>();
        RunStatus end = cluster.client.await(
                run, result -> found.put(result.name(), new String(cluster.client.fetch(result), UTF_8)), _ -> {});
        assertThat(end.verdict()).as(end.error()).isEqualTo(Phase.FINISHED);
        for (String file : input.files()) {
            String hash = Integer.toString(Arrays.hashCode(input.bytes(file)));
            for (int id = 0; id < READERS; id++) {
                assertThat(found).containsEntry(id + "-" + file, hash);
            }
        }
    }

    private static Path copyOf(byte[] chunk, Path data) {
        return new DurableFiles(DataFolder.blobsIn(data)).pathOf(Sha256.of(chunk));
    }

    private static byte[] random(long seed, int size) {
        byte[] bytes = new byte[size];
        new Random(seed).nextBytes(bytes);
        return bytes;
    }
}
