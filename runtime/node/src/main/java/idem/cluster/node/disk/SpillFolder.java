package idem.cluster.node.disk;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import idem.cluster.store.Folders;
import idem.cluster.transport.DistinctLog;
import idem.engine.ports.SharedBytes;
import idem.engine.ports.SpillDisk;
import java.io.EOFException;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The files to which a node's runs spill their logs, under one quota. It is thread-safe.
 *
 * <p>No file is synced or written over. So one that is deleted within seconds need never leave the kernel's cache, and costs
 * the disk nothing.
 */
public final class SpillFolder {
    /** Spills take no more than this part of the disk's spare room, since checkpoints and results can't do without it. */
    private static final int DISK_DIVISOR = 4;

    private static final long UNTOUCHED_BYTES = 1L << 30;
    private static final long RETRY_NS = 10_000_000_000L;

    private static final long MEASURE_EVERY_NS = 100_000_000;
    private static final long STALE_NS = 30_000_000_000L;

    /** It stays in a core's cache between our copy and the kernel's. */
    private static final int BUFFER_BYTES = 256 << 10;

    private final Path folder;
    private final long mostBytes;
    private final LongSupplier freeDiskBytes;
    private final BooleanSupplier cacheHasRoom;
    private final Executor writer;
    private final LongSupplier nanoClock;
    private final DistinctLog log = new DistinctLog();
    private final Set<Session> sessions = ConcurrentHashMap.newKeySet();
    private final AtomicLong names = new AtomicLong();
    private final AtomicLong usedBytes = new AtomicLong();
    private final AtomicLong everWrittenBytes = new AtomicLong();
    private final AtomicBoolean measuring = new AtomicBoolean();
    private volatile long measureAtNs;
    private volatile long quotaBytes;
    private volatile boolean cached;

    /** When to try a disk again that has refused a file. */
    private volatile long retryAtNs;

    private volatile long changedNs;

    /** Only the writer uses these. */
    private @Nullable ByteBuffer buffer;

    private long onDiskBytes;

    /** Deletes what an earlier process left. The {@code writer} must run its tasks one at a time, in order. */
    SpillFolder(
            Path folder,
            long mostBytes,
            LongSupplier freeDiskBytes,
            BooleanSupplier cacheHasRoom,
            Executor writer,
            LongSupplier nanoClock) {
        this.folder = folder;
        this.mostBytes = mostBytes;
        this.freeDiskBytes = freeDiskBytes;
        this.cacheHasRoom = cacheHasRoom;
        this.writer = writer;
        this.nanoClock = nanoClock;
        retryAtNs = nanoClock.getAsLong();
        measureAtNs = retryAtNs;
        remove(folder);
    }

    public Session open() {
        var session = new Session();
        sessions.add(session);
        return session;
    }

    public long everWrittenBytes() {
        return everWrittenBytes.get();
    }

    /** Says whether it takes up room, and no file has come or gone for long, and for as long again for each of the nodes that act on that first. */
    public boolean isStale(int nodesAhead) {
        return usedBytes.get() > 0 && nanoClock.getAsLong() - changedNs > (1 + nodesAhead) * STALE_NS;
    }

    /** Has the writer ask the kernel, which may block. */
    private void measureIfDue(long nowNs) {
        if (nowNs - measureAtNs >= 0 && measuring.compareAndSet(false, true)) {
            measureAtNs = nowNs + MEASURE_EVERY_NS;
            writer.execute(() -> {
                measuring.set(false);
                long spareBytes = freeDiskBytes.getAsLong() + onDiskBytes - UNTOUCHED_BYTES;
                quotaBytes = Math.clamp(spareBytes / DISK_DIVISOR, 0, mostBytes);
                cached = cacheHasRoom.getAsBoolean();
            });
        }
    }

    private void remove(Path path) {
        try {
            Folders.delete(path);
        } catch (IOException e) {
            log.report("files in " + folder + " can't be deleted; check this node's disk");
        }
    }

    private static int checksum(byte[] bytes, int start, int length) {
        var crc = new CRC32C();
        crc.update(bytes, start, length);
        return (int) crc.getValue();
    }

    /** One run's files. Closing it deletes them. */
    public final class Session implements SpillDisk, AutoCloseable {
        private final Set<SpillFile> files = ConcurrentHashMap.newKeySet();
        private final AtomicLong ownBytes = new AtomicLong();

        @Override
        public File write(List<SharedBytes> pieces) {
            var file = new SpillFile(this, pieces);
            files.add(file);
            count(file.sizeBytes());
            writer.execute(() -> file.write(pieces));
            if (!sessions.contains(this)) {
                file.delete();
            }
            return file;
        }

        @Override
        public boolean hasRoom() {
            long nowNs = nanoClock.getAsLong();
            measureIfDue(nowNs);
            return usedBytes.get() < quotaBytes && nowNs - retryAtNs >= 0;
        }

        @Override
        public boolean isCached() {
            return cached;
        }

        @Override
        public boolean isHalfFull() {
            return ownBytes.get() > quotaBytes / 2 / Math.max(1, sessions.size());
        }

        @Override
        public void close() {
            sessions.remove(this);
            files.forEach(SpillFile::delete);
        }

        private void count(long bytes) {
            changedNs = nanoClock.getAsLong();
            ownBytes.addAndGet(bytes);
            usedBytes.addAndGet(bytes);
        }
    }

    /** The pieces, end to end. Their places and checksums stay in memory. */
    private final class SpillFile implements SpillDisk.File {
        private final Session session;
        private final Path path = folder.resolve(Long.toString(names.incrementAndGet()));
        private final CompletableFuture<Void> written = new CompletableFuture<>();
        private final long[] offsets;
        private final int[] checksums;

        SpillFile(Session session, List<SharedBytes> pieces) {
            this.session = session;
            checksums = new int[pieces.size()];
            offsets = new long[pieces.size() + 1];
            for (int i = 0; i < pieces.size(); i++) {
                offsets[i + 1] = offsets[i] + pieces.get(i).length();
            }
        }

        @Override
        public CompletableFuture<?> written() {
            return written;
        }

        @Override
        public byte[] read(int piece) throws IOException {
            byte[] bytes = new byte[(int) (offsets[piece + 1] - offsets[piece])];
            try (var file = new RandomAccessFile(path.toFile(), "r")) {
                file.seek(offsets[piece]);
                file.readFully(bytes);
            } catch (EOFException e) {
                throw new IOException(path + " is cut short", e);
            }
            if (checksum(bytes, 0, bytes.length) != checksums[piece]) {
                throw new IOException(path + " is damaged");
            }
            return bytes;
        }

        @Override
        public void delete() {
            if (session.files.remove(this)) {
                session.count(-sizeBytes());
                writer.execute(() -> {
                    onDiskBytes -= written.isCompletedExceptionally() ? 0 : sizeBytes();
                    remove(path);
                });
            }
        }

        private long sizeBytes() {
            return offsets[checksums.length];
        }

        private void write(List<SharedBytes> pieces) {
            boolean done = false;
            try {
                done = session.files.contains(this) && tryToWrite(pieces);
            } finally {
                pieces.forEach(SharedBytes::release);
                if (done) {
                    written.complete(null);
                } else {
                    written.cancel(false);
                    delete();
                }
            }
        }

        private boolean tryToWrite(List<SharedBytes> pieces) {
            try {
                copy(pieces);
                onDiskBytes += sizeBytes();
                everWrittenBytes.addAndGet(sizeBytes());
                return true;
            } catch (IOException e) {
                log.report(folder + " can't be written, so runs may be slower; check this node's disk");
                retryAtNs = nanoClock.getAsLong() + RETRY_NS;
                return false;
            }
        }

        private void copy(List<SharedBytes> pieces) throws IOException {
            if (buffer == null) {
                buffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
            }
            ByteBuffer gathered = buffer.clear();
            if (Files.notExists(folder)) {
                Files.createDirectory(folder);
            }
            try (FileChannel file = FileChannel.open(path, CREATE_NEW, WRITE)) {
                for (int i = 0; i < pieces.size(); i++) {
                    SharedBytes piece = pieces.get(i);
                    checksums[i] = checksum(piece.array(), piece.start(), piece.length());
                    for (int done = 0; done < piece.length(); ) {
                        int count = Math.min(piece.length() - done, gathered.remaining());
                        gathered.put(piece.array(), piece.start() + done, count);
                        done += count;
                        if (!gathered.hasRemaining()) {
                            drain(gathered, file);
                        }
                    }
                }
                drain(gathered, file);
            }
        }

        private static void drain(ByteBuffer gathered, FileChannel file) throws IOException {
            for (gathered.flip(); gathered.hasRemaining(); ) {
                file.write(gathered);
            }
            gathered.clear();
        }
    }
}
