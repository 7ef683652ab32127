package idem.cluster.index;

import idem.cluster.consensus.ratis.SealedFile;
import idem.cluster.store.FreeSpace;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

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

    private static final int SECTOR_BYTES = 4096;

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
    public synchronized Contents readAll() throws IOException {
        if (Files.notExists(path)) {
            return new Contents(List.of(), false, false);
        }
        long notedBefore = synced.get();
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.READ)) {
            // Another process may be replacing the file, and only one of these notes need be of the one that was
            // opened.
            long least = Math.min(notedBefore, synced.get());
            byte[] bytes = new byte[Math.toIntExact(file.size())];
            return recordsIn(bytes, least, !fill(bytes, 0, bytes.length, file));
        }
    }

    /** Reads around the sectors that give an error, and says whether none did. */
    static boolean fill(byte[] bytes, int start, int length, SeekableByteChannel file) {
        try {
            ByteBuffer part = ByteBuffer.wrap(bytes, start, length);
            file.position(start);
            while (part.hasRemaining()) {
                if (file.read(part) < 0) {
                    return false;
                }
            }
            return true;
        } catch (IOException e) {
            if (length <= SECTOR_BYTES) {
                return false;
            }
            int half = Math.ceilDiv(length / 2, SECTOR_BYTES) * SECTOR_BYTES;
            boolean first = fill(bytes, start, half, file);
            return fill(bytes, start + half, length - half, file) && first;
        }
    }

    private static Contents recordsIn(byte[] bytes, long leastLength, boolean unreadable) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        List<byte[]> records = new ArrayList<>();
        for (int at = 0; at + HEADER_BYTES <= bytes.length; ) {
            int start = at + HEADER_BYTES;
            int length = in.getInt(at + Integer.BYTES);
            if (in.getInt(at) == MARK
                    && length > 0
                    && length <= bytes.length - start
                    && in.getInt(at + 2 * Integer.BYTES) == checksum(bytes, start, length)) {
                records.add(Arrays.copyOfRange(bytes, start, start + length));
                at = start + length;
            } else {
                at++;
            }
        }
        long soundBytes = records.stream()
                .mapToLong(record -> HEADER_BYTES + record.length)
                .sum();
        return new Contents(records, soundBytes < Math.max(bytes.length, leastLength), unreadable);
    }

    private static int checksum(byte[] bytes, int start, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, start, length);
        return (int) crc.getValue();
    }
}
