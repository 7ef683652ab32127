package idem.cluster.input;

import idem.api.spi.InputReader;
import idem.cluster.bucket.BucketService;
import idem.cluster.bucket.NodeBuckets;
import idem.cluster.bucket.UnreadableObjectException;
import idem.cluster.store.Disk;
import idem.cluster.transport.Transport;
import idem.engine.frames.ContinuationContext;
import idem.engine.ports.BlobGoneException;
import idem.engine.ports.BlobRef;
import idem.engine.ports.Blobs;
import idem.verifier.input.FileContent;
import idem.verifier.input.RunInput;
import idem.verifier.input.UnreadableInputError;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Reads input for all of a node's runs. A read may be deep in a library's or the JDK's frames, which can't be suspended. So one
 * that lacks its chunk blocks its thread, and another thread takes the core meanwhile. It is thread-safe.
 */
public final class NodeInput implements BucketService.Chunks, AutoCloseable {
    private static final long POLL_NS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long LONG_WAIT_NS = TimeUnit.SECONDS.toNanos(5);

    /** A split may straddle two chunks, so only a third shows that a file is being read from end to end. */
    private static final int CHUNKS_BEFORE_READING_AHEAD = 2;

    private record Wait(String file, String why, long sinceNs) {}

    private final ChunkCache cache;
    private final ChunkPeers peers;
    private final NodeBuckets buckets;
    private final Consumer<Runnable> blocking;
    private final Set<Session> sessions = ConcurrentHashMap.newKeySet();
    private final Map<Thread, Wait> waits = new ConcurrentHashMap<>();

    /** Takes what runs a worker's wait in such a way that its core is used meanwhile. */
    public NodeInput(
            ChunkCache cache,
            NodeBuckets buckets,
            Transport transport,
            Supplier<List<Disk>> liveDisks,
            Consumer<Runnable> blocking) {
        this.cache = cache;
        this.buckets = buckets;
        this.blocking = blocking;
        peers = new ChunkPeers(transport, liveDisks, cache);
    }

    public Session open(Blobs blobs) {
        var session = new Session(blobs);
        sessions.add(session);
        return session;
    }

    /** Says what for, if a read has been waiting for long. */
    public Optional<String> longWait() {
        return waits.values().stream()
                .filter(wait -> System.nanoTime() - wait.sinceNs() > LONG_WAIT_NS)
                .map(wait -> "a part of its input " + wait.file() + " " + wait.why())
                .findAny();
    }

    public Map<String, Long> counters() {
        return Map.of("input_bytes_fetched", cache.fetchedBytes(), "input_bytes_from_peers", peers.fetchedBytes());
    }

    /** Takes a chunk that is in a bucket. Each node reads those for itself. */
    @Override
    public CompletableFuture<FileContent> load(BlobRef chunk) {
        return NodeBuckets.objectionToSize(chunk)
                .map(CompletableFuture::<FileContent>failedFuture)
                .orElseGet(() -> cache.getFromBucket(chunk, into -> buckets.read(chunk, into)));
    }

    @Override
    public void drop(BlobRef chunk, FileContent unreadable) {
        cache.drop(ChunkCache.Key.of(chunk), unreadable);
    }

    @Override
    public void close() {
        cache.close();
    }

    /** The reads of one host. Closing it ends those that wait. */
    public final class Session implements AutoCloseable {
        private final Blobs blobs;
        private final Map<BlobRef, CompletableFuture<byte[]>> fetches = new ConcurrentHashMap<>();

        private final PackReader packs = new PackReader(this::fromHolders);

        private Session(Blobs blobs) {
            this.blobs = blobs;
        }

        /** Takes the chunks of each file, by its name. */
        public InputReader readerOf(Map<String, List<BlobRef>> files) {
            SortedMap<String, FileContent> contents = new TreeMap<>();
            files.forEach((name, chunks) -> contents.put(name, new ChunkedFile(chunks, new Reader(name, chunks))));
            return new RunInput(contents);
        }

        @Override
        public void close() {
            sessions.remove(this);
            fetches.values().forEach(fetch -> fetch.cancel(false));
            if (sessions.isEmpty()) {
                cache.release();
            }
        }

        private boolean isClosed() {
            return !sessions.contains(this);
        }

        private CompletableFuture<FileContent> load(BlobRef chunk) {
            return chunk.isInBucket()
                    ? NodeInput.this.load(chunk)
                    : cache.get(chunk, () -> peers.fetch(chunk).orElseGet(() -> packs.read(chunk)));
        }

        private byte[] fromHolders(BlobRef chunk) {
            CompletableFuture<byte[]> fetch = blobs.get(chunk);
            fetches.put(chunk, fetch);
            try {
                if (isClosed()) {
                    fetch.cancel(false);
                }
                return fetch.join();
            } finally {
                fetches.remove(chunk);
            }
        }

        private final class Reader implements ChunkedFile.ChunkReader {
            private final String file;
            private final List<BlobRef> chunks;

            Reader(String file, List<BlobRef> chunks) {
                this.file = file;
                this.chunks = chunks;
            }

            @Override
            public void read(int index, long position, byte[] into, int offset, int length) {
                BlobRef chunk = chunks.get(index);
                while (true) {
                    FileContent content = contentOf(chunk);
                    try {
                        content.read(position, into, offset, length);
                        break;
                    } catch (UnreadableInputError evictedOrDamaged) {
                        drop(chunk, content);
                    }
                }
                // A read of a file's very beginning may be only for its header.
                long trigger = index == 0 ? chunk.size() / 2 : 0;
                if (position <= trigger
                        && trigger < position + length
                        && index + 1 < chunks.size()
                        && hasThoseBefore(index)) {
                    var _ = load(chunks.get(index + 1));
                }
            }

            private boolean hasThoseBefore(int index) {
                return chunks.subList(Math.max(0, index - CHUNKS_BEFORE_READING_AHEAD), index).stream()
                        .allMatch(chunk -> cache.hasHad(ChunkCache.Key.of(chunk)));
            }

            private FileContent contentOf(BlobRef chunk) {
                long sinceNs = System.nanoTime();
                String why = chunk.isInBucket()
                        ? "has not come from S3; check the bucket's server"
                        : "is on no node that answers; start those that are down";
                while (true) {
                    CompletableFuture<FileContent> load = load(chunk);
                    if (!load.isDone()) {
                        var wait = new Wait(file, why, sinceNs);
                        blocking.accept(() -> await(load, wait));
                    }
                    try {
                        return load.join();
                    } catch (CompletionException e) {
                        switch (e.getCause()) {
                            // It was being fetched for a run that has stopped, which may be another.
                            case CancellationException _ -> requireWanted();
                            case UnreadableObjectException unread
                            when !unread.mayPass() -> throw new UnreadableInputError(file, unread);
                            case UnreadableObjectException passing -> {
                                why = "has not come from S3: " + passing.getMessage();
                                requireWanted();
                            }
                            case BlobGoneException gone ->
                                throw new UnreadableInputError(
                                        file,
                                        "every copy of a part of this input is lost (" + gone.getMessage()
                                                + "); submit the run again");
                            case Error error -> throw error;
                            case null, default ->
                                throw new UnreadableInputError(file, "can't be fetched (" + e.getCause() + ")");
                        }
                    }
                }
            }

            private void await(CompletableFuture<?> load, Wait wait) {
                Thread thread = Thread.currentThread();
                var _ = load.whenComplete((_, _) -> LockSupport.unpark(thread));
                waits.put(thread, wait);
                try {
                    while (!load.isDone()) {
                        requireWanted();
                        LockSupport.parkNanos(POLL_NS);
                    }
                } finally {
                    waits.remove(thread);
                }
            }

            private void requireWanted() {
                ContinuationContext.current().pollWhileBlocked();
                if (isClosed()) {
                    throw new UnreadableInputError(file, "is no longer read here, since its run has left this node");
                }
            }
        }
    }
}
