package idem.engine.wire;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A growing array of bytes. */
public final class ByteSink extends ByteWriter {

    private static final int FIRST_BYTES = 64;
    private static final int LEAST_INSERTED_BYTES = 4 << 10;

    private final List<Insertion> insertions = new ArrayList<>(0);

    /** A large array that belongs at a place in {@link #bytes}. It is copied only once, into the result. */
    private record Insertion(int at, byte[] content) {}

    public void clear() {
        end = 0;
        insertions.clear();
    }

    /** As {@link #putBytes}, but a large array is not counted by {@link #size}, and must not change before {@link #toArray}. */
    void insertBytes(byte[] content) {
        if (content.length < LEAST_INSERTED_BYTES) {
            putBytes(content);
        } else {
            putUnsigned(content.length);
            insertions.add(new Insertion(end, content));
        }
    }

    public byte[] toArray() {
        if (insertions.isEmpty()) {
            return Arrays.copyOf(bytes, end);
        }
        int size = end;
        for (Insertion insertion : insertions) {
            size = Math.addExact(size, insertion.content.length);
        }
        ByteBuffer whole = ByteBuffer.allocate(size);
        int copied = 0;
        for (Insertion insertion : insertions) {
            whole.put(bytes, copied, insertion.at - copied).put(insertion.content);
            copied = insertion.at;
        }
        return whole.put(bytes, copied, end - copied).array();
    }

    @Override
    protected void makeRoom(int more) {
        bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(end, more), Math.max(2 * bytes.length, FIRST_BYTES)));
    }
}
