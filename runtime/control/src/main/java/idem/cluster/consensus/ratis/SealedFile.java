package idem.cluster.consensus.ratis;

import idem.engine.wire.RecordCodec;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;

/**
 * A file that is replaced whole, is synced before anyone hears of it, and shows if it has been damaged.
 *
 * <pre>
 * | CRC-32C of the content (4) | content |
 * </pre>
 */
public final class SealedFile {
    private SealedFile() {}

    public static void write(Path file, byte[] content) throws IOException {
        Path draft = file.resolveSibling("draft");
        Files.write(draft, seal(content));
        putInPlace(draft, file);
    }

    /** Writes a value whose bytes may not fit in the heap. */
    static <T> void write(Path file, RecordCodec<T> codec, T value) throws IOException {
        Path draft = file.resolveSibling("draft");
        try (FileChannel channel = FileChannel.open(
                draft, StandardOpenOption.CREATE, StandardOpenOption.TRUNCATE_EXISTING, StandardOpenOption.WRITE)) {
            var crc = new CRC32C();
            OutputStream out = Channels.newOutputStream(channel.position(Integer.BYTES));
            codec.encode(value, new CheckedOutputStream(out, crc));
            channel.position(0);
            out.write(ByteBuffer.allocate(Integer.BYTES)
                    .putInt((int) crc.getValue())
                    .array());
        }
        putInPlace(draft, file);
    }

    /** Counts the bytes that such a file would have. */
    static <T> long sizeOf(RecordCodec<T> codec, T value) throws IOException {
        var size = new AtomicLong(Integer.BYTES);
        codec.encode(value, new OutputStream() {
            @Override
            public void write(int one) {
                size.incrementAndGet();
            }

            @Override
            public void write(byte[] many, int start, int length) {
                size.addAndGet(length);
            }
        });
        return size.get();
    }

    /** Reads such a value. */
    static <T> T read(Path file, RecordCodec<T> codec) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            if (!isSealed(channel)) {
                throw damaged(file);
            }
            return codec.decode(
                    Channels.newInputStream(channel.position(Integer.BYTES)), channel.size() - Integer.BYTES);
        }
    }

    private static void putInPlace(Path draft, Path file) throws IOException {
        sync(draft);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        sync(draft.resolveSibling("."));
    }

    public static byte[] read(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        if (!isSealed(bytes)) {
            throw damaged(file);
        }
        return contentOf(bytes);
    }

    static boolean isSound(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            return isSealed(channel);
        }
    }

    public static byte[] seal(byte[] content) {
        return ByteBuffer.allocate(Integer.BYTES + content.length)
                .putInt(checksum(content, 0))
                .put(content)
                .array();
    }

    /** Syncs a file's content, or a folder's list of names. */
    public static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    private static IOException damaged(Path file) {
        return new IOException(file + " is damaged: its checksum is wrong");
    }

    private static boolean isSealed(FileChannel channel) throws IOException {
        InputStream in = Channels.newInputStream(channel);
        byte[] head = in.readNBytes(Integer.BYTES);
        var crc = new CRC32C();
        new CheckedInputStream(in, crc).transferTo(OutputStream.nullOutputStream());
        return head.length == Integer.BYTES && ByteBuffer.wrap(head).getInt() == (int) crc.getValue();
    }

    private static boolean isSealed(byte[] bytes) {
        return bytes.length >= Integer.BYTES && ByteBuffer.wrap(bytes).getInt() == checksum(bytes, Integer.BYTES);
    }

    private static byte[] contentOf(byte[] sealed) {
        return Arrays.copyOfRange(sealed, Integer.BYTES, sealed.length);
    }

    private static int checksum(byte[] bytes, int start) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, start, bytes.length - start);
        return (int) crc.getValue();
    }
}
