package idem.codecs;

import idem.api.InputFile;
import java.io.EOFException;
import java.io.InputStream;

/** Reads a range of a file in order: a page's header in small steps, and then its body at once. */
final class FileRange extends InputStream {
    private final InputFile file;
    private final long end;
    private final byte[] ahead = new byte[256];
    private int next;
    private int filled;
    private long position;

    /** The file itself failed, which says nothing of its content, and so must not be reported as damage. */
    static final class Unread extends RuntimeException {
        final RuntimeException failure;

        Unread(RuntimeException failure) {
            this.failure = failure;
        }
    }

    FileRange(InputFile file, long start, long end) {
        this.file = file;
        this.position = start;
        this.end = end;
    }

    long position() {
        return position;
    }

    @Override
    public int read() {
        if (position == end) {
            return -1;
        } else if (next == filled) {
            next = 0;
            filled = (int) Math.min(ahead.length, end - position);
            fetch(ahead, 0, filled);
        }
        position++;
        return Byte.toUnsignedInt(ahead[next++]);
    }

    @Override
    public int read(byte[] into, int offset, int length) {
        int count = 0;
        for (; count < length && position < end; count++) {
            into[offset + count] = (byte) read();
        }
        return count == 0 && length > 0 ? -1 : count;
    }

    /** {@return the next bytes, after which nothing more can be read} */
    byte[] rest(int length) throws EOFException {
        if (length > end - position) {
            throw new EOFException();
        }
        byte[] bytes = new byte[length];
        fetch(bytes, 0, length);
        position += length;
        return bytes;
    }

    private void fetch(byte[] into, int offset, int length) {
        try {
            file.read(position, into, offset, length);
        } catch (RuntimeException e) {
            throw new Unread(e);
        }
    }
}
