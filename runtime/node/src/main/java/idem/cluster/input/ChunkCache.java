package idem.cluster.input;

import idem.cluster.store.BlobStore;
import idem.cluster.store.DurableFiles;
import idem.engine.ports.BlobRef;
import idem.engine.ports.BucketRange;
import idem.engine.ports.ChunkedBlob;
import idem.verifier.input.DiskFile;
import idem.verifier.input.FileContent;
import idem.verifier.input.UnreadableInputError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The chunks of input that a node has checked against their hashes, for all its runs. One of which the node holds a durable copy
 * is read in place. Others are fetched once, and kept in files that take at most a quarter of the disk's spare room. The least
 * recently read go first. One from a bucket gets a file only if it can't be among the {@link PassingChunks}. It is thread-safe, and never blocks.
 */
public final class ChunkCache implements AutoCloseable {
    /** Bounds the checksums, which take 1 KiB of heap for each chunk. */
    private static final int MOST_CHUNKS = 8_192;

    private static final int DISK_SHARE = 4;

    /** A fetch counts as a whole number of these against what may be on its way at once. */
    private static final int TURN_BYTES = ChunkedBlob.CHUNK_BYTES / 8;

    private static final Logger LOG = LoggerFactory.getLogger(ChunkCache.class);

    private enum Tier {
        DURABLE_COPY,
        CACHE_FILE,
        /** For a disk that is full or broken, which must not fail a run. */
        HEAP
    }

    /** A chunk in a bucket is found only by its place too, or whoever knew its hash could read it without the right to. */
    record Key(String sha256, @Nullable BucketRange source) {
        static Key of(BlobRef chunk) {
            return new Key(chunk.sha256(), chunk.source());
        }
    }

    private record Entry(
            FileContent content, Tier tier, @Nullable Path file) {}

    private final Path folder;
    private final DurableFiles durable;
    private final LongSupplier freeDiskBytes;
    private final long heapBytes;
    private final Semaphore fetches;

    /** A silent server keeps its turns for minutes, which must not hold up what comes from the cluster. */
    private final Semaphore bucketFetches;

    private final PassingChunks passing;
    private final ExecutorService threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("input-", 0).daemon().factory());

    private final SequencedMap<Key, Entry> entries = new LinkedHashMap<>();
    private final Map<Key, CompletableFuture<FileContent>> loading = new HashMap<>();
    private long fetchedBytes;

    /**
     * Deletes what an earlier process left in {@code folder}.
     *
     * @param heapBytes how much may be on its way at once from the cluster, and from buckets, and how much is kept in the heap if the disk takes nothing; twice as much may be passing
     */
    public ChunkCache(Path folder, DurableFiles durable, LongSupplier freeDiskBytes, long heapBytes) {
        this.folder = folder;
        this.durable = durable;
        this.freeDiskBytes = freeDiskBytes;
        this.heapBytes = heapBytes;
        int turns = Math.clamp(heapBytes / ChunkedBlob.CHUNK_BYTES, 1, 64) * turnsFor(ChunkedBlob.CHUNK_BYTES);
        fetches = new Semaphore(turns, true);
        bucketFetches = new Semaphore(turns, true);
        passing = new PassingChunks(2 * heapBytes);
        Stream.ofNullable(folder.toFile().listFiles()).flatMap(Stream::of).forEach(left -> delete(left.toPath()));
    }

    /**
     * Yields a chunk. Reading it fails if it has been evicted or damaged since, and it should then be {@linkplain #drop dropped}.
     *
     * @param fetch blocks until it has bytes with the right hash; it is called only if nobody else is fetching them
     */
    CompletableFuture<FileContent> get(BlobRef chunk, Supplier<byte[]> fetch) {
        return findOrLoad(
                chunk,
                () -> keep(
                        chunk,
                        checkDurableCopy(chunk).orElseGet(() -> inTurn(chunk, () -> store(chunk, fetch.get())))));
    }

    /** Does the same for a chunk in a bucket, with what blocks until it has put the right bytes into an array. */
    CompletableFuture<FileContent> getFromBucket(BlobRef chunk, Consumer<byte[]> fill) {
        return findOrLoad(
                chunk,
                () -> inTurn(
                        chunk,
                        () -> pass(chunk, fill).orElseGet(() -> {
                            byte[] bytes = new byte[chunk.size()];
                            fill.accept(bytes);
                            return keep(chunk, store(chunk, bytes));
                        })));
    }

    /** Says whether a chunk is here or on its way, or has just passed through. */
    synchronized boolean hasHad(Key key) {
        return find(key).isPresent() || passing.hasPassed(key);
    }

    /** Yields a chunk if it is here, or on its way. */
    synchronized Optional<CompletableFuture<FileContent>> find(Key key) {
        Entry entry = entries.get(key);
        if (entry == null) {
            return passing.find(key)
                    .map(CompletableFuture::completedFuture)
                    .or(() -> Optional.ofNullable(loading.get(key)));
        }
        entries.putLast(key, entry);
        return Optional.of(CompletableFuture.completedFuture(entry.content()));
    }

    synchronized void drop(Key key, FileContent unreadable) {
        Entry entry = entries.get(key);
        if (entry != null && entry.content().equals(unreadable)) {
            evict(key);
        }
    }

    /** Gives back all the room that it takes on the disk. */
    synchronized void release() {
        trim(Tier.CACHE_FILE, 0);
        trim(Tier.HEAP, 0);
        passing.clear();
    }

    /** Counts the bytes that have come from other nodes, or from buckets. */
    synchronized long fetchedBytes() {
        return fetchedBytes;
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    private synchronized CompletableFuture<FileContent> findOrLoad(BlobRef chunk, Supplier<FileContent> loader) {
        Key key = Key.of(chunk);
        return find(key).orElseGet(() -> {
            CompletableFuture<FileContent> load = CompletableFuture.supplyAsync(() -> load(key, loader), threads);
            loading.put(key, load);
            return load;
        });
    }

    private FileContent load(Key key, Supplier<FileContent> loader) {
        try {
            return loader.get();
        } finally {
            synchronized (this) {
                loading.remove(key);
            }
        }
    }

    private FileContent keep(BlobRef chunk, Entry entry) {
        add(Key.of(chunk), entry, freeDiskBytes.getAsLong());
        return entry.content();
    }

    private Optional<FileContent> pass(BlobRef chunk, Consumer<byte[]> fill) {
        Optional<byte[]> room;
        synchronized (this) {
            room = passing.reserve(Key.of(chunk), chunk.size());
        }
        return room.map(bytes -> {
            try {
                fill.accept(bytes);
            } catch (RuntimeException | Error e) {
                synchronized (this) {
                    passing.cancel(bytes);
                }
                throw e;
            }
            synchronized (this) {
                fetchedBytes += bytes.length;
                return passing.add(Key.of(chunk), bytes);
            }
        });
    }

    private Optional<Entry> checkDurableCopy(BlobRef chunk) {
        try {
            return Optional.of(new DiskFile(chunk.sha256(), durable.pathOf(chunk.sha256()), chunk.size()))
                    .filter(copy -> copy.sha256().equals(chunk.sha256()))
                    .map(copy -> new Entry(copy, Tier.DURABLE_COPY, null));
        } catch (UnreadableInputError absent) {
            return Optional.empty();
        }
    }

    private <T> T inTurn(BlobRef chunk, Supplier<T> fetch) {
        Semaphore turns = chunk.isInBucket() ? bucketFetches : fetches;
        turns.acquireUninterruptibly(turnsFor(chunk.size()));
        try {
            return fetch.get();
        } finally {
            turns.release(turnsFor(chunk.size()));
        }
    }

    private static int turnsFor(int bytes) {
        return Math.ceilDiv(Math.clamp(bytes, 1, ChunkedBlob.CHUNK_BYTES), TURN_BYTES);
    }

    private Entry store(BlobRef chunk, byte[] bytes) {
        return write(chunk.sha256(), bytes).orElseGet(() -> new Entry(FileContent.of(bytes), Tier.HEAP, null));
    }

    private Optional<Entry> write(String sha256, byte[] bytes) {
        if (threads.isShutdown() || BlobStore.isFull(freeDiskBytes.getAsLong() - (long) DISK_SHARE * bytes.length)) {
            return Optional.empty();
        }
        Path file = null;
        try {
            // A data folder that has vanished must not be made again.
            var _ = folder.toFile().mkdir();
            file = Files.createTempFile(folder, sha256, "");
            return Optional.of(new Entry(DiskFile.write(sha256, file, bytes), Tier.CACHE_FILE, file));
        } catch (IOException e) {
            LOG.debug("a chunk of input stays in the heap", e);
            Optional.ofNullable(file).ifPresent(ChunkCache::delete);
            return Optional.empty();
        }
    }

    /** The newest chunk always stays, so that whoever waits for it gets further. */
    private synchronized void add(Key key, Entry entry, long freeBytes) {
        long size = entry.content().size();
        entries.putLast(key, entry);
        if (entry.tier() != Tier.DURABLE_COPY) {
            fetchedBytes += size;
            long room = entry.tier() == Tier.HEAP ? heapBytes : (freeBytes + bytesIn(Tier.CACHE_FILE)) / DISK_SHARE;
            trim(entry.tier(), Math.max(room, size));
        }
        if (entries.size() > MOST_CHUNKS) {
            evict(entries.sequencedKeySet().getFirst());
        }
    }

    private void trim(Tier tier, long mostBytes) {
        for (long bytes = bytesIn(tier); bytes > mostBytes; ) {
            Map.Entry<Key, Entry> oldest = in(tier).findFirst().orElseThrow();
            bytes -= oldest.getValue().content().size();
            evict(oldest.getKey());
        }
    }

    private long bytesIn(Tier tier) {
        return in(tier).mapToLong(entry -> entry.getValue().content().size()).sum();
    }

    private Stream<Map.Entry<Key, Entry>> in(Tier tier) {
        return entries.entrySet().stream().filter(entry -> entry.getValue().tier() == tier);
    }

    private void evict(Key key) {
        Optional.ofNullable(entries.remove(key))
                .map(Entry::file)
                .ifPresent(file -> threads.execute(() -> delete(file)));
    }

    private static void delete(Path file) {
        try {
            Files.deleteIfExists(file);
        } catch (IOException e) {
            LOG.warn("{} could not be deleted; check this node's disk: {}", file, e.toString());
        }
    }
}
