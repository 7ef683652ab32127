package idem.cluster.index;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;

/** The part of a file that a reader is at. A sector that gives an error reads as zeros. */
final class FileWindow {
    static final int LEAST_BYTES = 1 << 20;
    private static final int SECTOR_BYTES = 4096;

    private final SeekableByteChannel file;
    private final long fileLength;
    private byte[] bytes = {};
    private long start;
    private boolean hasMetAnError;

    FileWindow(SeekableByteChannel file, long fileLength) {
        this.file = file;
        this.fileLength = fileLength;
    }

    /** Returns some bytes that are within the file. */
    ByteBuffer over(long position, int length) {
        if (position < start || position + length > start + bytes.length) {
            start = position - position % SECTOR_BYTES;
            long end = Math.min(fileLength, position + Math.max(length, LEAST_BYTES));
            bytes = new byte[Math.toIntExact(end - start)];
            hasMetAnError |= !fill(0, bytes.length);
        }
        return ByteBuffer.wrap(bytes).slice((int) (position - start), length);
    }

    boolean hasMetAnError() {
        return hasMetAnError;
    }

    /** Reads around the sectors that give an error, and says whether none did. */
    private boolean fill(int offset, int length) {
        try {
            ByteBuffer part = ByteBuffer.wrap(bytes, offset, length);
            file.position(start + offset);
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
            boolean first = fill(offset, half);
            return fill(offset + half, length - half) && first;
        }
    }
}
