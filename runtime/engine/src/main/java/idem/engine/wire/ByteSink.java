package idem.engine.wire;

import idem.engine.ports.SharedBytes;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A growing array of bytes, or a buffer before a stream. */
public final class ByteSink extends ByteWriter {

    private static final int FIRST_BYTES = 64;
    private static final int LEAST_INSERTED_BYTES = 4 << 10;

    private static final int STREAM_BUFFER_BYTES = 64 << 10;

    private final @Nullable OutputStream stream;
    private final List<Insertion> insertions = new ArrayList<>(0);

    /** A large array that belongs at a place in {@link #bytes}. It is copied only once, into the result. */
    private record Insertion(int at, SharedBytes content) {}

    public ByteSink() {
        this.stream = null;
    }

    /** Passes its bytes on whenever the buffer is full, and throws {@link UncheckedIOException} if it can't. Nothing may be overwritten. */
    ByteSink(OutputStream stream) {
        this.stream = stream;
        bytes = new byte[STREAM_BUFFER_BYTES];
    }

    public void clear() {
        end = 0;
        insertions.clear();
    }

    /** As {@link #putBytes}, but a large array is not counted by {@link #size}, and must not change before {@link #toArray}. */
    void insertBytes(byte[] content) {
        insertBytes(SharedBytes.of(content, 0));
    }

    void insertBytes(SharedBytes content) {
        putUnsigned(content.length());
        if (content.length() < LEAST_INSERTED_BYTES || stream != null) {
            append(content.array(), content.start(), content.length());
        } else {
            insertions.add(new Insertion(end, content));
        }
    }

    /** If it ends with a large array, removes and returns that. */
    @Nullable
    SharedBytes takeLastInsertion() {
        return !insertions.isEmpty() && insertions.getLast().at == end ? insertions.removeLast().content : null;
    }

    public byte[] toArray() {
        if (insertions.isEmpty()) {
            return Arrays.copyOf(bytes, end);
        }
        int size = end;
        for (Insertion insertion : insertions) {
            size = Math.addExact(size, insertion.content.length());
        }
        ByteBuffer whole = ByteBuffer.allocate(size);
        int copied = 0;
        for (Insertion insertion : insertions) {
            SharedBytes content = insertion.content;
            whole.put(bytes, copied, insertion.at - copied).put(content.array(), content.start(), content.length());
            copied = insertion.at;
        }
        return whole.put(bytes, copied, end - copied).array();
    }

    /** Passes on what the buffer holds. */
    void flush() {
        try {
            Objects.requireNonNull(stream).write(toArray());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        clear();
    }

    @Override
    protected void makeRoom(int more) {
        if (stream != null) {
            flush();
        }
        if (bytes.length - end < more) {
            bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(end, more), Math.max(2 * bytes.length, FIRST_BYTES)));
        }
    }
}
