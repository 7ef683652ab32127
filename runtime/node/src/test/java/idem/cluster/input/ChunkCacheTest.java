package idem.cluster.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.cluster.store.DurableFiles;
import idem.cluster.transport.Sha256;
import idem.engine.ports.BlobRef;
import idem.engine.ports.BucketRange;
import idem.verifier.input.FileContent;
import idem.verifier.input.UnreadableInputError;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ChunkCacheTest {
    private static final int BYTES = 8 << 20;

    @TempDir
    Path root;

    private final List<Integer> fetched = new CopyOnWriteArrayList<>();

    @Test
    void itTakesAQuarterOfTheDiskAndDropsWhatWasReadLongestAgo() {
        try (ChunkCache cache = onDiskOf(16L * BYTES)) {
            IntStream.of(1, 2, 3, 4, 1, 5, 1, 2).forEach(chunk -> assertSound(cache, chunk));
            assertThat(fetched).containsExactly(1, 2, 3, 4, 5, 2);
        }
    }

    @Test
    void aFullDiskLeavesAFewChunksInTheHeap() {
        try (ChunkCache cache = onDiskOf(0)) {
            IntStream.of(1, 2, 1, 3, 2).forEach(chunk -> assertSound(cache, chunk));
            assertThat(fetched).containsExactly(1, 2, 3, 2);
            assertThat(files()).isEmpty();
        }
    }

    @Test
    void aDamagedFileIsNeverReadAndIsFetchedAgain() throws IOException {
        try (ChunkCache cache = onDiskOf(16L * BYTES)) {
            FileContent content = get(cache, 1);
            byte[] damaged = bytesOf(1);
            damaged[BYTES - 1]++;
            Files.write(files().getFirst().toPath(), damaged);

            assertThatThrownBy(() -> content.read(BYTES - 1, 1)).isInstanceOf(UnreadableInputError.class);
            cache.drop(new ChunkCache.Key(Sha256.of(bytesOf(1)), null), content);
            assertSound(cache, 1);
            assertThat(fetched).containsExactly(1, 1);
        }
    }

    @Test
    void theNodesOwnCopyIsReadInPlaceOnlyIfItIsSound() throws IOException {
        var durable = new DurableFiles(root.resolve("blobs"));
        Files.createDirectories(durable.pathOf("any").getParent());
        Files.write(durable.pathOf(Sha256.of(bytesOf(1))), bytesOf(1));
        Files.write(durable.pathOf(Sha256.of(bytesOf(2))), bytesOf(3));
        try (ChunkCache cache = onDiskOf(16L * BYTES)) {
            IntStream.of(1, 2).forEach(chunk -> assertSound(cache, chunk));
            assertThat(fetched).containsExactly(2);
        }
    }

    @Test
    void aChunkFromABucketIsNotFoundByItsHashAlone() {
        String hash = Sha256.of(bytesOf(1));
        try (ChunkCache cache = onDiskOf(16L * BYTES)) {
            for (String key : List.of("bob/salaries", "ann/anything", "bob/salaries")) {
                var chunk = new BlobRef(hash, BYTES, List.of(), new BucketRange("runs", key, "tag", "", 0));
                cache.getFromBucket(chunk, _ -> fetched.add(key.length())).join();
            }
            assertSound(cache, 1);
            assertThat(fetched).containsExactly(12, 12, 1);
        }
    }

    @Test
    void aScanOfABucketWritesNoFileButASecondPassDoes() {
        try (ChunkCache cache = onDiskOf(64L * BYTES)) {
            FileContent first = readFromBucket(cache, 1);
            IntStream.rangeClosed(2, 9).forEach(chunk -> readFromBucket(cache, chunk));
            assertThat(files()).isEmpty();
            assertThatThrownBy(() -> first.read(0, 1))
                    .as("its array has other bytes now")
                    .isInstanceOf(UnreadableInputError.class);

            IntStream.of(1, 1, 9).forEach(chunk -> readFromBucket(cache, chunk));

            assertThat(fetched).containsExactly(1, 2, 3, 4, 5, 6, 7, 8, 9, 1);
            assertThat(files()).hasSize(1);
        }
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aSilentBucketHoldsUpNoChunkOfTheCluster() {
        var asked = new Semaphore(0);
        var answered = new CompletableFuture<Void>();
        try (ChunkCache cache = onDiskOf(64L * BYTES)) {
            for (int chunk = 0; chunk < 4; chunk++) {
                var blob = new BlobRef("" + chunk, BYTES, List.of(), new BucketRange("runs", "in", "tag", "", chunk));
                var _ = cache.getFromBucket(blob, _ -> {
                    asked.release();
                    answered.join();
                });
            }
            asked.acquireUninterruptibly(2);

            assertSound(cache, 1);
        } finally {
            answered.cancel(false);
        }
    }

    private FileContent readFromBucket(ChunkCache cache, int chunk) {
        var blob = new BlobRef("" + chunk, BYTES, List.of(), new BucketRange("runs", "in", "tag", "", chunk));
        FileContent content = cache.getFromBucket(blob, into -> {
                    fetched.add(chunk);
                    Arrays.fill(into, (byte) chunk);
                })
                .join();
        assertThat(Arrays.mismatch(content.read(0, BYTES), bytesOf(chunk))).isEqualTo(-1);
        return content;
    }

    private ChunkCache onDiskOf(long bytes) {
        return new ChunkCache(
                root.resolve("cache"),
                new DurableFiles(root.resolve("blobs")),
                () -> bytes - files().stream().mapToLong(File::length).sum(),
                2L * BYTES);
    }

    private List<File> files() {
        return Stream.ofNullable(root.resolve("cache").toFile().listFiles())
                .flatMap(Stream::of)
                .toList();
    }

    private void assertSound(ChunkCache cache, int chunk) {
        assertThat(Arrays.mismatch(get(cache, chunk).read(0, BYTES), bytesOf(chunk)))
                .isEqualTo(-1);
    }

    private FileContent get(ChunkCache cache, int chunk) {
        byte[] bytes = bytesOf(chunk);
        return cache.get(new BlobRef(Sha256.of(bytes), BYTES, List.of()), () -> {
                    fetched.add(chunk);
                    return bytes;
                })
                .join();
    }

    private static byte[] bytesOf(int chunk) {
        byte[] bytes = new byte[BYTES];
        Arrays.fill(bytes, (byte) chunk);
        return bytes;
    }
}
