package idem.cluster.consensus.ratis;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * A small file that is replaced whole, is synced before anyone hears of it, and shows if it has been damaged.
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
        sync(draft);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        sync(draft.resolveSibling("."));
    }

    public static byte[] read(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        if (!isSealed(bytes)) {
            throw new IOException(file + " is damaged: its checksum is wrong");
        }
        return contentOf(bytes);
    }

    static boolean isSound(Path file) throws IOException {
        return isSealed(Files.readAllBytes(file));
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
