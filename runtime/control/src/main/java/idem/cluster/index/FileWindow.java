package idem.cluster.index;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.util.Arrays;
import java.util.function.Consumer;

/** The part of a file that a reader is at. A sector that gives an error reads as zeros. */
final class FileWindow {
    /** A larger array would be a humongous one in a small heap. */
    static final int BYTES = 256 << 10;

    private static final int SECTOR_BYTES = 4096;

    private final SeekableByteChannel file;
    private final long fileLength;
    private final byte[] bytes;
    private long start;
    private long end;
    private boolean hasMetAnError;

    FileWindow(SeekableByteChannel file, long fileLength) {
        this.file = file;
        this.fileLength = fileLength;
        bytes = new byte[(int) Math.min(fileLength, BYTES + SECTOR_BYTES)];
    }

    /** Returns some bytes that are within the file, and no more than {@link #BYTES}. They last until the next call. */
    ByteBuffer over(long position, int length) {
        if (position < start || position + length > end) {
            start = position - position % SECTOR_BYTES;
            end = Math.min(fileLength, position + BYTES);
            Arrays.fill(bytes, (byte) 0);
            hasMetAnError |= !fill(0, (int) (end - start));
        }
        return ByteBuffer.wrap(bytes).slice((int) (position - start), length);
    }

    /** Hands over any number of bytes that are within the file, piece by piece. */
    void passOver(long position, int length, Consumer<ByteBuffer> taker) {
        for (long done = 0; done < length; done += BYTES) {
            taker.accept(over(position + done, (int) Math.min(BYTES, length - done)));
        }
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
