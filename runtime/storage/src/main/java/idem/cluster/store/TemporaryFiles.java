package idem.cluster.store;

import idem.engine.ports.SharedBytes;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The files that uploads are being written to. It is thread-safe, and blocks on the disk.
 *
 * <p>Every epoch stores about as many layers as it drops, and making a file can cost more than filling it. So the files
 * of small layers that were dropped are written over.
 */
final class TemporaryFiles {
    private static final long MOST_SPARE_BYTES = 2L * BlobRequest.PIECE_BYTES;
    private static final Duration ABANDONED_AFTER = Duration.ofMinutes(5);

    private final Path folder;
    private final LongSupplier nanoClock;
    private final Map<Long, Draft> byUpload = new ConcurrentHashMap<>();
    private final Queue<Path> spares = new ConcurrentLinkedQueue<>();
    private final AtomicLong names = new AtomicLong();

    /** Takes a folder that is empty. */
    TemporaryFiles(Path folder, LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        this.folder = folder;
    }

    /**
     * Writes a piece. After the last one it returns the file, which is synced and is then the caller's.
     *
     * @param roomBytes the upload is dropped if the rest of it is larger
     */
    @Nullable
    Path write(BlobRequest.Write write, long roomBytes) throws IOException {
        Objects.checkFromIndexSize(write.offset(), write.piece().length(), write.size());
        if (Content.checksum(write.piece()) != write.checksum()) {
            throw new IllegalStateException("a piece of blob " + write.sha256() + " was damaged on its way");
        }
        if (roomBytes < write.size() - write.offset()) {
            Draft begun = byUpload.get(write.upload());
            if (begun != null) {
                begun.drop();
            }
            dropSpares();
            throw new IOException("the disk of " + folder + " is full");
        }
        return byUpload.computeIfAbsent(
                        write.upload(), upload -> new Draft(upload, write.retentionClass(), write.sha256()))
                .write(write);
    }

    /** Takes over a file that is no longer needed. */
    void recycle(Path file) throws IOException {
        long bytes = file.toFile().length();
        if (bytes == 0 || bytes > MOST_SPARE_BYTES) {
            Files.deleteIfExists(file);
        } else {
            spares.add(Files.move(file, newName(), StandardCopyOption.ATOMIC_MOVE));
        }
    }

    void dropSpares() throws IOException {
        for (Path spare = spares.poll(); spare != null; spare = spares.poll()) {
            Files.deleteIfExists(spare);
        }
    }

    void dropAbandoned() throws IOException {
        for (Draft draft : List.copyOf(byUpload.values())) {
            draft.dropIfAbandoned();
        }
    }

    /** Drops the uploads that are {@code unwanted}, by their shelves and hashes. */
    void drop(BiPredicate<RetentionClass, String> unwanted) throws IOException {
        for (Draft draft : List.copyOf(byUpload.values())) {
            if (unwanted.test(draft.retentionClass, draft.sha256)) {
                draft.drop();
            }
        }
    }

    private Path newName() {
        return folder.resolve(Long.toString(names.incrementAndGet()));
    }

    private final class Draft {
        private final long upload;
        private final RetentionClass retentionClass;
        private final String sha256;
        private final Path path;
        private long writtenBytes;
        private long writtenNs = nanoClock.getAsLong();
        private boolean ended;

        Draft(long upload, RetentionClass retentionClass, String sha256) {
            this.upload = upload;
            this.retentionClass = retentionClass;
            this.sha256 = sha256;
            Path spare = spares.poll();
            path = spare == null ? newName() : spare;
        }

        /** Losing track of an upload, as a restart does, is not the disk's fault: the sender begins it again. */
        synchronized @Nullable Path write(BlobRequest.Write write) throws IOException {
            if (ended || write.offset() > writtenBytes) {
                drop();
                throw new IllegalStateException("a piece of blob " + write.sha256() + " came out of turn");
            }
            try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
                if (file.length() < writtenBytes) {
                    throw new IOException(path + " was cut short while it was being written");
                }
                file.seek(write.offset());
                SharedBytes piece = write.piece();
                file.write(piece.array(), piece.start(), piece.length());
                writtenBytes = Math.max(writtenBytes, (long) write.offset() + piece.length());
                writtenNs = nanoClock.getAsLong();
                if (writtenBytes < write.size()) {
                    return null;
                }
                file.setLength(write.size());
                file.getFD().sync();
            } catch (IOException e) {
                drop();
                throw e;
            }
            end();
            return path;
        }

        synchronized void dropIfAbandoned() throws IOException {
            if (nanoClock.getAsLong() - writtenNs > ABANDONED_AFTER.toNanos()) {
                drop();
            }
        }

        synchronized void drop() throws IOException {
            if (!ended) {
                end();
                Files.deleteIfExists(path);
            }
        }

        private void end() {
            ended = true;
            byUpload.remove(upload);
        }
    }
}
