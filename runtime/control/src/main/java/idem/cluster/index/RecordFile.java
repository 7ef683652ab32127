package idem.cluster.index;

import idem.cluster.consensus.ratis.SealedFile;
import idem.cluster.store.FreeSpace;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A file that grows, or is replaced whole. A torn or damaged record costs only itself, since a reader looks for the next mark.
 * A file that is shorter than its {@link SyncedLength} counts as damaged too.
 *
 * <pre>
 * | mark (4) | length of the content (4) | CRC-32C of the content (4) | content |   and so on
 * </pre>
 */
final class RecordFile implements RecordLog {
    private static final int MARK = 0xF11D_E8A5;
    private static final int HEADER_BYTES = 3 * Integer.BYTES;

    /** A new copy must not take all the room that is left for the control group's log. */
    private static final int MOST_SPARED_BYTES = 8 << 20;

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

    private void write(byte[] bytes) throws IOException {
        Files.write(path, bytes, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }

    @Override
    public synchronized void replaceAll(List<byte[]> contents) throws IOException {
        long bytes = contents.stream()
                .mapToLong(content -> HEADER_BYTES + content.length)
                .sum();
        if (new FreeSpace(path.resolveSibling(".")).getAsLong() < bytes + Math.min(bytes, MOST_SPARED_BYTES)) {
            throw new IOException("there is no room to write " + path + " anew");
        }
        Path draft = path.resolveSibling(path.getFileName() + ".draft");
        try {
            try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(draft))) {
                for (byte[] content : contents) {
                    out.write(framed(content));
                }
            }
            SealedFile.sync(draft);
            synced.replaceFileBy(draft);
        } finally {
            Files.deleteIfExists(draft);
        }
        sync();
    }

    private static byte[] framed(byte[] content) {
        return ByteBuffer.allocate(HEADER_BYTES + content.length)
                .putInt(MARK)
                .putInt(content.length)
                .putInt(checksum(content, 0, content.length))
                .put(content)
                .array();
    }

    /** Takes no lock, so that nobody who appends waits for it. */
    @Override
    public void sync() throws IOException {
        synced.syncFile();
    }

    @Override
    public String toString() {
        return path.toString();
    }

    @Override
    public Contents readAll() throws IOException {
        List<byte[]> records = new ArrayList<>();
        Contents rest = readEach(records::add);
        return new Contents(records, rest.damaged(), rest.unreadable());
    }

    /** Reads the file as it was when the reading began, and holds up nobody who appends. */
    @Override
    public Contents readEach(Consumer<byte[]> taker) throws IOException {
        if (Files.notExists(path)) {
            return new Contents(List.of(), false, false);
        }
        long notedBefore = synced.get();
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.READ)) {
            // Another process may be replacing the file, and only one of these notes need be of the one that was
            // opened.
            long least = Math.min(notedBefore, synced.get());
            long length = lengthOf(file);
            var window = new FileWindow(file, length);
            long soundBytes = 0;
            for (long at = 0; at + HEADER_BYTES <= length; ) {
                byte[] record = recordAt(at, window, length);
                if (record == null) {
                    at++;
                } else {
                    taker.accept(record);
                    at += HEADER_BYTES + record.length;
                    soundBytes += HEADER_BYTES + record.length;
                }
            }
            // Bytes too few for a header count as damage, and must be read to see whether they give an error.
            var _ = window.over(Math.max(0, length - HEADER_BYTES), (int) Math.min(length, HEADER_BYTES));
            return new Contents(List.of(), soundBytes < Math.max(length, least), window.hasMetAnError());
        }
    }

    /** No append is half done while this holds the lock. */
    private synchronized long lengthOf(FileChannel file) throws IOException {
        return file.size();
    }

    private static byte @Nullable [] recordAt(long at, FileWindow window, long fileLength) {
        ByteBuffer header = window.over(at, HEADER_BYTES);
        int length = header.getInt(Integer.BYTES);
        int checksum = header.getInt(2 * Integer.BYTES);
        if (header.getInt(0) != MARK || length <= 0 || length > fileLength - at - HEADER_BYTES) {
            return null;
        }
        byte[] record = new byte[length];
        window.over(at, HEADER_BYTES + length).get(HEADER_BYTES, record);
        return checksum == checksum(record, 0, length) ? record : null;
    }

    private static int checksum(byte[] bytes, int start, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, start, length);
        return (int) crc.getValue();
    }
}
