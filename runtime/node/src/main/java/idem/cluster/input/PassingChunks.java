package idem.cluster.input;

import idem.verifier.input.FileContent;
import idem.verifier.input.UnreadableInputError;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Holds chunks from buckets in the heap while they are read for the first time, in arrays that it uses again. Most are never read a second time,
 * and writing them to a disk would hold a scan to that disk's speed. The caller must hold a lock, but not to read a chunk.
 */
final class PassingChunks {
    /** A reader may want only a part of a chunk. */
    private static final long IDLE_NS = TimeUnit.SECONDS.toNanos(1);

    private static final int MOST_REMEMBERED = 8_192;

    /** A chunk that can be read until its array is taken for another. */
    private static final class Held implements FileContent {
        private final int size;
        private byte @Nullable [] bytes;
        private long readBytes;
        private long readNs = System.nanoTime();

        Held(byte[] bytes) {
            this.bytes = bytes;
            size = bytes.length;
        }

        @Override
        public long size() {
            return size;
        }

        @Override
        public synchronized void read(long position, byte[] into, int offset, int length) {
            if (bytes == null) {
                throw new UnreadableInputError("a chunk", "has left the heap");
            }
            System.arraycopy(bytes, (int) position, into, offset, length);
            readBytes += length;
            readNs = System.nanoTime();
        }

        synchronized boolean isSpent() {
            return readBytes >= size || System.nanoTime() - readNs > IDLE_NS;
        }

        synchronized byte[] giveUp() {
            byte[] array = Objects.requireNonNull(bytes);
            bytes = null;
            return array;
        }
    }

    private final SequencedMap<ChunkCache.Key, Held> held = new LinkedHashMap<>();
    private final SequencedSet<ChunkCache.Key> passed = new LinkedHashSet<>();
    private long freeBytes;

    PassingChunks(long mostBytes) {
        freeBytes = mostBytes;
    }

    Optional<FileContent> find(ChunkCache.Key key) {
        Held chunk = held.get(key);
        if (chunk != null) {
            held.putLast(key, chunk);
        }
        return Optional.ofNullable(chunk);
    }

    boolean hasPassed(ChunkCache.Key key) {
        return passed.contains(key);
    }

    /** Returns an array for {@link #add} or {@link #cancel}, unless the chunk has been here before, or all others are still being read. */
    Optional<byte[]> reserve(ChunkCache.Key key, int size) {
        if (hasPassed(key)) {
            return Optional.empty();
        }
        byte[] freed = null;
        while (freeBytes < size) {
            Optional<ChunkCache.Key> spent = held.entrySet().stream()
                    .filter(entry -> entry.getValue().isSpent())
                    .map(Map.Entry::getKey)
                    .findFirst();
            if (spent.isEmpty()) {
                return Optional.empty();
            }
            freed = evict(spent.get());
        }
        freeBytes -= size;
        return Optional.of(freed != null && freed.length == size ? freed : new byte[size]);
    }

    FileContent add(ChunkCache.Key key, byte[] reserved) {
        var chunk = new Held(reserved);
        held.putLast(key, chunk);
        return chunk;
    }

    void cancel(byte[] reserved) {
        freeBytes += reserved.length;
    }

    void clear() {
        List.copyOf(held.keySet()).forEach(this::evict);
        passed.clear();
    }

    private byte[] evict(ChunkCache.Key key) {
        byte[] array = Objects.requireNonNull(held.remove(key)).giveUp();
        freeBytes += array.length;
        if (passed.add(key) && passed.size() > MOST_REMEMBERED) {
            passed.removeFirst();
        }
        return array;
    }
}
