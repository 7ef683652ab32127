package idem.verifier.input;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.zip.CRC32C;

/**
 * A file on a disk, which somebody may rewrite and the disk may damage. It remembers a checksum of each block that it reads,
 * and fails rather than give other bytes at a later read. It keeps nothing open.
 */
public final class DiskFile implements FileContent {
    /** The least that a read costs. The checksums take 128 KiB of heap for each GiB. */
    private static final int BLOCK_BYTES = 32 << 10;

    /** Few enough to stay in the processor's cache, and in the buffer that the JDK keeps for each thread. */
    private static final int STEP_BYTES = 8 * BLOCK_BYTES;

    private static final int UNREAD = 0;

    private final String name;
    private final Path path;
    private final long size;
    private final AtomicIntegerArray checksums;

    /** Takes the name that errors are to give it, and the size that it has now. */
    public DiskFile(String name, Path path, long size) {
        this.name = name;
        this.path = path;
        this.size = size;
        checksums = new AtomicIntegerArray(Math.toIntExact(Math.ceilDiv(size, BLOCK_BYTES)));
    }

    /** Writes a file, without syncing it. Reading it gives those bytes, or fails. */
    public static DiskFile write(String name, Path path, byte[] bytes) throws IOException {
        try (OutputStream out = Files.newOutputStream(path)) {
            for (int done = 0; done < bytes.length; done += STEP_BYTES) {
                out.write(bytes, done, Math.min(STEP_BYTES, bytes.length - done));
            }
        }
        DiskFile file = new DiskFile(name, path, bytes.length);
        file.check(0, bytes, 0, bytes.length);
        return file;
    }

    @Override
    public long size() {
        return size;
    }

    @Override
    public void read(long position, byte[] into, int offset, int length) {
        long end = position + length;
        long blocksEnd = Math.min(size, Math.ceilDiv(end, BLOCK_BYTES) * BLOCK_BYTES);
        try (FileChannel channel = FileChannel.open(path)) {
            require(channel.size() == size);
            for (long start = position - position % BLOCK_BYTES; start < end; start += STEP_BYTES) {
                int count = (int) Math.min(STEP_BYTES, blocksEnd - start);
                long from = Math.max(start, position);
                int wanted = (int) (Math.min(start + count, end) - from);
                int target = offset + (int) (from - position);
                if (wanted == count) {
                    readBlocks(channel, start, into, target, count);
                } else {
                    byte[] blocks = new byte[count];
                    readBlocks(channel, start, blocks, 0, count);
                    System.arraycopy(blocks, (int) (from - start), into, target, wanted);
                }
            }
        } catch (IOException e) {
            throw new UnreadableInputError(name, "can't be read (" + e + ")");
        }
    }

    private void readBlocks(FileChannel channel, long start, byte[] into, int offset, int length) throws IOException {
        for (ByteBuffer rest = ByteBuffer.wrap(into, offset, length); rest.hasRemaining(); ) {
            require(channel.read(rest, start + length - rest.remaining()) >= 0);
        }
        check(start, into, offset, length);
    }

    private void check(long start, byte[] blocks, int offset, int length) {
        for (int done = 0; done < length; done += BLOCK_BYTES) {
            CRC32C crc = new CRC32C();
            crc.update(blocks, offset + done, Math.min(BLOCK_BYTES, length - done));
            int checksum = crc.getValue() == UNREAD ? ~UNREAD : (int) crc.getValue();
            int earlier = checksums.compareAndExchange((int) ((start + done) / BLOCK_BYTES), UNREAD, checksum);
            require(earlier == UNREAD || earlier == checksum);
        }
    }

    private void require(boolean unchanged) {
        if (!unchanged) {
            throw new UnreadableInputError(name, "changed while it was in use; try again once it is at rest");
        }
    }
}
