package idem.api;

import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** Reads a file in order. A checkpoint leaves out the buffer, which is read again when it is next needed. */
final class FileStream extends InputStream {
    private static final int BUFFER_BYTES = 1 << 16;

    private final InputFile file;
    private long position;

    private transient byte @Nullable [] buffer;
    private transient long bufferStart;

    FileStream(InputFile file) {
        this.file = file;
    }

    @Override
    public int read() {
        return position == file.size() ? -1 : Byte.toUnsignedInt(buffered(1)[(int) (position++ - bufferStart)]);
    }

    @Override
    public int read(byte[] into, int offset, int length) {
        int count = Math.min(length, available());
        FileBounds.require(file, position, into, offset, count);
        if (count == 0) {
            return length == 0 ? 0 : -1;
        } else if (count > BUFFER_BYTES / 4) {
            file.read(position, into, offset, count);
        } else {
            System.arraycopy(buffered(count), (int) (position - bufferStart), into, offset, count);
        }
        position += count;
        return count;
    }

    @Override
    public long skip(long bytes) {
        long skipped = Math.clamp(bytes, 0, file.size() - position);
        position += skipped;
        return skipped;
    }

    @Override
    public int available() {
        return (int) Math.min(file.size() - position, Integer.MAX_VALUE);
    }

    /** {@return the buffer, once it has the next {@code count} bytes} */
    private byte[] buffered(int count) {
        if (buffer == null || position + count > bufferStart + buffer.length) {
            int length = Math.min(BUFFER_BYTES, available());
            buffer = buffer != null && buffer.length == length ? buffer : new byte[length];
            bufferStart = position;
            file.read(position, buffer, 0, length);
        }
        return buffer;
    }
}
