package idem.cluster.client;

import idem.cluster.input.ChunkedFile;
import idem.cluster.store.BlobClient;
import idem.engine.ports.BlobRef;
import idem.engine.ports.ChunkedBlob;
import idem.verifier.input.FileContent;
import idem.verifier.input.RunInput;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stores the files that a run's objects read, as chunks. Each of a few threads reads, hashes and sends one chunk at a time, so
 * the memory that it takes does not depend on the files. It is thread-safe.
 */
final class InputUpload {
    /** A chunk's time goes mostly on round trips and syncs, so even a client with few cores sends several at once. */
    private static final int MOST_THREADS = 16;

    /** A chunk's copies and frames take a few times its size while it is on its way. */
    private static final long HEAP_BYTES_PER_THREAD = 8L * ChunkedBlob.CHUNK_BYTES;

    static final long MOST_BYTES_AT_ONCE = (long) MOST_THREADS * ChunkedBlob.CHUNK_BYTES;

    private static final class Chunk {
        final FileContent file;
        final long start;
        final int size;

        @Nullable
        BlobRef stored;

        Chunk(FileContent file, long start, int size, @Nullable BlobRef stored) {
            this.file = file;
            this.start = start;
            this.size = size;
            this.stored = stored;
        }

        Optional<FingerprintedFile.Chunk> fingerprinted() {
            return file instanceof FingerprintedFile whole ? Optional.of(whole.chunkAt(start)) : Optional.empty();
        }
    }

    private final BlobClient blobs;
    private final Map<String, List<Chunk>> files = new TreeMap<>();
    private final ExecutorService threads = Executors.newFixedThreadPool(
            Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_THREAD, 1, MOST_THREADS),
            Thread.ofPlatform().name("upload-", 0).daemon().factory());

    private CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
    private UploadProgress progress = UploadProgress.NONE;
    private int unfinished;
    private Consumer<UploadProgress> listener = _ -> {};

    InputUpload(BlobClient blobs) {
        this.blobs = blobs;
    }

    /** Tells {@code next} how far it has got, now and from now on. */
    synchronized void onProgress(Consumer<UploadProgress> next) {
        listener = next;
        listener.accept(progress);
    }

    /** Begins with those of the files that it does not have yet. */
    synchronized void add(RunInput input) {
        input.files().forEach((name, file) -> {
            if (!files.containsKey(name) || !files.get(name).getFirst().file.equals(file)) {
                List<Chunk> chunks = cut(file);
                files.put(name, chunks);
                start(chunks.stream().filter(chunk -> chunk.stored == null).toList());
            }
        });
    }

    /** Completes once every chunk is stored, or one has failed. */
    synchronized BlobClient.Transfer<Void> transfer() {
        return new BlobClient.Transfer<>(done, () -> progress().storedBytes());
    }

    /** Lists each file's chunks, once all are stored. */
    synchronized SortedMap<String, List<BlobRef>> chunksByFile() {
        SortedMap<String, List<BlobRef>> byFile = new TreeMap<>();
        files.forEach((name, chunks) -> byFile.put(
                name,
                chunks.stream()
                        .map(chunk -> Objects.requireNonNull(chunk.stored))
                        .toList()));
        return byFile;
    }

    /** Lists the chunks that have been stored so far. */
    synchronized List<BlobRef> stored() {
        return chunks().flatMap(chunk -> Stream.ofNullable(chunk.stored))
                .filter(chunk -> !chunk.isInBucket())
                .map(BlobRef::stored)
                .distinct()
                .toList();
    }

    synchronized void startAgain(Set<BlobRef> lacking) {
        List<Chunk> again = chunks().filter(chunk -> chunk.stored != null && lacking.contains(chunk.stored.stored()))
                .toList();
        again.forEach(chunk -> chunk.stored = null);
        start(again);
    }

    void stop() {
        threads.shutdownNow();
    }

    /** An earlier run's result stays in the chunks that the cluster has, and an object that nodes read stays in its bucket. */
    private static List<Chunk> cut(FileContent file) {
        List<Chunk> chunks = new ArrayList<>();
        for (long start = 0; start < file.size() || chunks.isEmpty(); start += chunks.getLast().size) {
            BlobRef stored = file instanceof ChunkedFile saved ? saved.chunks().get(chunks.size()) : null;
            int size = stored != null ? stored.size() : sizeOfChunk(file, start);
            chunks.add(new Chunk(file, start, size, stored));
        }
        return chunks;
    }

    private static int sizeOfChunk(FileContent file, long start) {
        return file instanceof FingerprintedFile large
                ? large.chunkAt(start).size()
                : (int) Math.min(ChunkedBlob.CHUNK_BYTES, file.size() - start);
    }

    private Stream<Chunk> chunks() {
        return files.values().stream().flatMap(List::stream);
    }

    private synchronized UploadProgress progress() {
        return progress;
    }

    private synchronized void start(List<Chunk> unstored) {
        if (!unstored.isEmpty()) {
            done = unfinished == 0 ? new CompletableFuture<>() : done;
            unfinished += unstored.size();
            report(new UploadProgress(
                    unstored.stream().mapToLong(chunk -> chunk.size).sum(), 0, 0));
            unstored.forEach(chunk -> threads.execute(() -> store(chunk)));
        }
    }

    private void store(Chunk chunk) {
        try {
            Optional<String> known = chunk.fingerprinted().flatMap(FingerprintedFile.Chunk::knownSha256);
            Optional<BlobClient.Stored> held =
                    known.isPresent() ? blobs.findHeld(known.get(), chunk.size).get() : Optional.empty();
            if (held.isPresent()) {
                noteStored(chunk, held.get());
            } else {
                put(chunk);
            }
        } catch (ExecutionException e) {
            fail(Objects.requireNonNullElse(e.getCause(), e));
        } catch (InterruptedException | RuntimeException | Error e) {
            fail(e);
        }
    }

    private void put(Chunk chunk) throws ExecutionException, InterruptedException {
        CompletableFuture<BlobClient.Stored> put = blobs.putUnlessHeld(
                chunk.file.read(chunk.start, chunk.size),
                blobs.routeFor(progress().totalBytes()));
        try {
            BlobClient.Stored stored = put.get();
            chunk.fingerprinted().ifPresent(part -> part.remember(stored.blob().sha256()));
            noteStored(chunk, stored);
            // Or one slow disk would leave ever more chunks in the heap.
            stored.released().get();
        } finally {
            put.cancel(true);
        }
    }

    private synchronized void noteStored(Chunk chunk, BlobClient.Stored stored) {
        chunk.stored = stored.blob();
        report(stored.wasSent() ? new UploadProgress(0, chunk.size, 0) : new UploadProgress(0, 0, chunk.size));
        if (--unfinished == 0) {
            done.complete(null);
        }
    }

    private synchronized void fail(Throwable cause) {
        done.completeExceptionally(cause);
    }

    private void report(UploadProgress step) {
        progress = progress.plus(step);
        listener.accept(progress);
    }
}
