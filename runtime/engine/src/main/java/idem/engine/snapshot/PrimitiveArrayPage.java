package idem.engine.snapshot;

import java.lang.reflect.Array;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A page of small arrays of primitives. An array's twin is its hash, as a chunk's is, so one that changes is written whole.
 *
 * <pre>
 * head  = length
 * cells = each new array | the slots of those that changed | each of those
 * </pre>
 */
final class PrimitiveArrayPage extends Page {
    private final IntList changed = new IntList();
    private byte[] hashes = {};
    private byte[] window = {};

    PrimitiveArrayPage(ObjectTable table, int index, Shape shape) {
        super(table, index, shape);
    }

    @Override
    int cellsOf(Object array) {
        return 1 + (int) ArrayBytes.size(array) / Long.BYTES;
    }

    @Override
    void resize(int slots) {
        hashes = Arrays.copyOf(hashes, ChunkName.BYTES * slots);
    }

    @Override
    long compareWithTwins(Frontier.Feed found) {
        long changes = 0;
        for (int slot = 0; slot < objects.length; slot++) {
            if (objects[slot] != null && rehash(slot)) {
                changed.add(slot);
                changes += cellsOf(get(slot));
            }
        }
        return changes;
    }

    @Override
    void makeTwins(int slot, Frontier.Feed found) {
        var _ = rehash(slot);
    }

    @Override
    void forgetChanges() {
        changed.release();
    }

    @Override
    void writeHead(Object array, ValueWriter out) {
        out.writeCount(Array.getLength(array));
    }

    @Override
    Object readHead(ValueReader in) {
        return Array.newInstance(shape.type.componentType(), in.readLength());
    }

    @Override
    void writeCells(IntList born, ValueWriter out) {
        write(born, out);
        changed.writeAscending(out);
        write(changed, out);
    }

    @Override
    long readCells(IntList born, ValueReader in) {
        var _ = read(born, in);
        return read(IntList.readAscending(in), in);
    }

    @Override
    void finishReading() {
        for (int slot = 0; slot < objects.length; slot++) {
            if (objects[slot] != null) {
                var _ = rehash(slot);
            }
        }
    }

    private void write(IntList slots, ValueWriter out) {
        for (int i = 0; i < slots.size(); i++) {
            Object array = get(slots.get(i));
            out.writeMemory(array, 0, (int) ArrayBytes.size(array));
        }
    }

    private long read(IntList slots, ValueReader in) {
        long cells = 0;
        for (int i = 0; i < slots.size(); i++) {
            Object array = get(slots.get(i));
            in.readMemory(array, (int) ArrayBytes.size(array));
            cells += cellsOf(array);
        }
        return cells;
    }

    /** Says whether the hash has changed. */
    private boolean rehash(int slot) {
        int length = (int) ArrayBytes.size(get(slot));
        if (length > window.length) {
            window = new byte[length];
        }
        ArrayBytes.copy(get(slot), 0, window, 0, length);
        ChunkName name = ChunkName.of(window, 0, length);
        ByteBuffer twin =
                ByteBuffer.wrap(hashes, ChunkName.BYTES * slot, ChunkName.BYTES).mark();
        boolean differs = !ChunkName.read(twin).equals(name);
        name.write(twin.reset());
        return differs;
    }
}
