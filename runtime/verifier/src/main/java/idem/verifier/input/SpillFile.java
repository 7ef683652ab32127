package idem.verifier.input;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Bytes that are written once and then read at random, as {@link UnpackedFiles} are. Beyond a few they go to one of the {@link NamelessFiles}.
 */
public final class SpillFile implements FileContent {
    private static final int MOST_HELD_BYTES = 256 << 10;

    private String name;
    private byte[] held = {};
    private @Nullable RandomAccessFile spilled;
    private long size;

    /** Takes the name that errors are to give it. */
    public SpillFile(String name) {
        this.name = name;
    }

    /** Has errors name the file that is about to be appended. */
    synchronized void rename(String next) {
        name = next;
    }

    public synchronized void append(byte[] bytes, int offset, int length) {
        if (size + length <= MOST_HELD_BYTES) {
            held = Arrays.copyOf(held, held.length + length);
            System.arraycopy(bytes, offset, held, (int) size, length);
        } else {
            try {
                RandomAccessFile file = spill();
                file.seek(size);
                file.write(bytes, offset, length);
            } catch (IOException e) {
                throw failure(e);
            }
        }
        size += length;
    }

    @Override
    public synchronized long size() {
        return size;
    }

    @Override
    public synchronized void read(long position, byte[] into, int offset, int length) {
        if (spilled == null) {
            System.arraycopy(held, (int) position, into, offset, length);
            return;
        }
        try {
            spilled.seek(position);
            spilled.readFully(into, offset, length);
        } catch (IOException e) {
            throw failure(e);
        }
    }

    private RandomAccessFile spill() throws IOException {
        if (spilled == null) {
            spilled = NamelessFiles.open();
            spilled.write(held);
            held = new byte[0];
        }
        return spilled;
    }

    private UnreadableInputError failure(IOException cause) {
        return new UnreadableInputError(
                name,
                "can't be kept in " + System.getProperty("java.io.tmpdir") + " (" + cause.getMessage()
                        + "); make room there, or name another folder with IDEM_JAVA_OPTS=-Djava.io.tmpdir=DIR");
    }
}
