package idem.cluster.index;

import idem.cluster.store.FreeSpace;
import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A file that grows, or is replaced whole. A torn or damaged record costs only itself, since a reader looks for the next mark.
 * A file that is shorter than its {@link SyncedLength} counts as damaged too.
 *
 * <pre>
 * | mark (4) | length of the content (4) | CRC-32C of the content (4) | content |   and so on
 * | gap's mark (4) | length of the gap (4) | CRC-32C of that and of its place (4) | any bytes |   where records have been freed
 * </pre>
 */
final class RecordFile implements RecordLog {
    private static final int MARK = 0xF11D_E8A5;
    private static final int GAP_MARK = 0xF11D_6A90;
    private static final int HEADER_BYTES = 3 * Integer.BYTES;

    /** A new copy must not take all the room that is left for the control group's log. */
    private static final int MOST_SPARED_BYTES = 8 << 20;

    /** A file system may make every other sync wait for all that a draft has written and not yet synced. */
    private static final int MOST_UNSYNCED_BYTES = 4 << 20;

    /** A shorter gap would free hardly a block. */
    private static final int LEAST_GAP_BYTES = 16 << 10;

    private interface PlacedTaker {
        void take(long at, byte[] record) throws IOException;
    }

    private final Path path;
    private final SyncedLength synced;
    private boolean hasAppended;

    RecordFile(Path path) {
        this.path = path;
        this.synced = new SyncedLength(path);
    }

    @Override
    public synchronized void append(byte[] content) throws IOException {
        // A stray byte keeps a file that was cut from looking whole once it has grown again.
        if (!hasAppended && path.toFile().length() < synced.get()) {
            write(new byte[1]);
        }
        write(framed(content));
        hasAppended = true;
    }

    /** Takes back the part that fitted on a full disk, which would count as damage, and have every run sent again. */
    private void write(byte[] bytes) throws IOException {
        long before = path.toFile().length();
        try {
            Files.write(path, bytes, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        } catch (IOException e) {
            // A length of 0 may only mean that it could not be found out.
            if (before > 0 && path.toFile().length() > before) {
                try (var file = new RandomAccessFile(path.toFile(), "rw")) {
                    file.setLength(before);
                } catch (IOException too) {
                    e.addSuppressed(too);
                }
            }
            throw e;
        }
    }

    @Override
    public Draft beginDraft(long bytes) throws IOException {
        Path draft = path.resolveSibling(path.getFileName() + ".draft");
        // One that a crash has left behind takes room too.
        Files.deleteIfExists(draft);
        if (new FreeSpace(path.resolveSibling(".")).getAsLong() < bytes + Math.min(bytes, MOST_SPARED_BYTES)) {
            throw new IOException("there is no room to write " + path + " anew");
        }
        return new DraftFile(draft);
    }

    private static byte[] framed(byte[] content) {
        var checksum = new CRC32C();
        checksum.update(content);
        return ByteBuffer.allocate(HEADER_BYTES + content.length)
                .putInt(MARK)
                .putInt(content.length)
                .putInt((int) checksum.getValue())
                .put(content)
                .array();
    }

    /** Takes no lock, so that nobody who appends waits for it. */
    @Override
    public void sync() throws IOException {
        synced.syncFile();
    }

    @Override
    public synchronized long length() throws IOException {
        return Files.notExists(path) ? 0 : Files.size(path);
    }

    @Override
    public String toString() {
        return path.toString();
    }

    /** Reads the file as it was when the reading began, and holds up nobody who appends. */
    @Override
    public Contents read(long from, long to, Taker taker) throws IOException {
        return readPlaced(from, to, (_, record) -> taker.take(record));
    }

    /** The headers of the gaps are durable before any of their blocks go, so a crash leaves no zeros that would count as damage. */
    @Override
    public void free(long to, Predicate<byte[]> isGone) throws IOException {
        if (!FileHoles.arePossible()) {
            return;
        }
        List<FileHoles.Span> gaps = new ArrayList<>();
        var _ = readPlaced(0, to, (at, record) -> {
            if (isGone.test(record)) {
                FileHoles.Span last = gaps.isEmpty() ? null : gaps.removeLast();
                long more = HEADER_BYTES + (long) record.length;
                if (last != null && last.start() + last.length() == at && last.length() + more <= Integer.MAX_VALUE) {
                    gaps.add(new FileHoles.Span(last.start(), last.length() + more));
                } else {
                    if (last != null && last.length() >= LEAST_GAP_BYTES) {
                        gaps.add(last);
                    }
                    gaps.add(new FileHoles.Span(at + HEADER_BYTES, record.length));
                }
            }
        });
        gaps.removeIf(gap -> gap.length() < LEAST_GAP_BYTES);
        if (!gaps.isEmpty()) {
            try (var file = new RandomAccessFile(path.toFile(), "rw")) {
                for (FileHoles.Span gap : gaps) {
                    file.seek(gap.start() - HEADER_BYTES);
                    file.write(gapHeader(gap.start() - HEADER_BYTES, (int) gap.length())
                            .array());
                }
                file.getFD().sync();
            }
            FileHoles.punch(path, gaps);
        }
    }

    private static ByteBuffer gapHeader(long at, int length) {
        var checksum = new CRC32C();
        checksum.update(ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
                .putLong(at)
                .putInt(length)
                .flip());
        return ByteBuffer.allocate(HEADER_BYTES)
                .putInt(GAP_MARK)
                .putInt(length)
                .putInt((int) checksum.getValue())
                .flip();
    }

    /** Returns the length of the gap whose header is here, or 0. */
    private static int gapAt(long at, FileWindow window, long end) {
        ByteBuffer header = window.over(at, HEADER_BYTES);
        int length = header.getInt(Integer.BYTES);
        boolean isGap = header.getInt(0) == GAP_MARK
                && length <= end - at - HEADER_BYTES
                && header.equals(gapHeader(at, length));
        return isGap ? Math.max(0, length) : 0;
    }

    private Contents readPlaced(long from, long to, PlacedTaker taker) throws IOException {
        if (Files.notExists(path)) {
            return new Contents(List.of(), from > 0, false);
        }
        long notedBefore = synced.get();
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.READ)) {
            // Another process may be replacing the file, and only one of these notes need be of the one that was
            // opened.
            long least = Math.min(notedBefore, synced.get());
            long length = lengthOf(file);
            long end = Math.min(to, length);
            var window = new FileWindow(file, end);
            long soundBytes = 0;
            for (long at = from; at + HEADER_BYTES <= end; ) {
                byte[] record = recordAt(at, window, end);
                if (record != null) {
                    taker.take(at, record);
                }
                int content = record != null ? record.length : gapAt(at, window, end);
                long sound = content == 0 ? 0 : HEADER_BYTES + (long) content;
                soundBytes += sound;
                at += Math.max(1, sound);
            }
            // Bytes too few for a header count as damage, and must be read to see whether they give an error.
            var _ = window.over(Math.max(0, end - HEADER_BYTES), (int) Math.min(end, HEADER_BYTES));
            boolean wasCutShort = from == 0 && length < least;
            return new Contents(List.of(), soundBytes != end - from || wasCutShort, window.hasMetAnError());
        }
    }

    /** No append is half done while this holds the lock. */
    private synchronized long lengthOf(FileChannel file) throws IOException {
        return file.size();
    }

    /** A length that is damaged may claim all the rest of the file, so no room is made for a record until it has proved sound. */
    private static byte @Nullable [] recordAt(long at, FileWindow window, long end) {
        ByteBuffer header = window.over(at, HEADER_BYTES);
        int length = header.getInt(Integer.BYTES);
        int checksum = header.getInt(2 * Integer.BYTES);
        if (header.getInt(0) != MARK || length <= 0 || length > end - at - HEADER_BYTES) {
            return null;
        }
        var found = new CRC32C();
        window.passOver(at + HEADER_BYTES, length, found::update);
        if (checksum != (int) found.getValue()) {
            return null;
        }
        ByteBuffer record = ByteBuffer.allocate(length);
        window.passOver(at + HEADER_BYTES, length, record::put);
        // One that outgrows the window has been read twice, and may have given other bytes.
        found.reset();
        found.update(record.array());
        return checksum == (int) found.getValue() ? record.array() : null;
    }

    private final class DraftFile implements Draft {
        private final Path draft;
        private final FileOutputStream file;
        private final OutputStream out;
        private long unsyncedBytes;

        /** The file system frees the old file's blocks when this is closed, which takes long, and is done under no lock. */
        private @Nullable FileChannel replaced;

        DraftFile(Path draft) throws IOException {
            this.draft = draft;
            file = new FileOutputStream(draft.toFile());
            out = new BufferedOutputStream(file, 64 << 10);
        }

        @Override
        public void append(byte[] content) throws IOException {
            out.write(framed(content));
            unsyncedBytes += HEADER_BYTES + content.length;
            if (unsyncedBytes >= MOST_UNSYNCED_BYTES) {
                sync();
            }
        }

        @Override
        public void sync() throws IOException {
            out.flush();
            file.getFD().sync();
            unsyncedBytes = 0;
        }

        @Override
        public void replaceLog() throws IOException {
            sync();
            replaced = Files.exists(path) ? FileChannel.open(path, StandardOpenOption.READ) : null;
            synchronized (RecordFile.this) {
                synced.replaceFileBy(draft);
            }
        }

        @Override
        public void close() throws IOException {
            try (file;
                    var _ = replaced) {
                Files.deleteIfExists(draft);
            }
        }
    }
}
