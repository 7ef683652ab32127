package idem.engine.snapshot;

import java.util.Arrays;

/** A list of ints, which boxes none. */
final class IntList {
    private static final int[] EMPTY = {};

    private int[] values = EMPTY;
    private int size;

    /** Reads what {@link #writeAscending} wrote. */
    static IntList readAscending(ValueReader in) {
        var list = new IntList();
        list.size = in.readLength();
        list.values = new int[list.size];
        int value = 0;
        for (int i = 0; i < list.size; i++) {
            value += (int) in.readCount();
            list.values[i] = value;
        }
        return list;
    }

    int size() {
        return size;
    }

    int get(int index) {
        return values[index];
    }

    void add(int value) {
        if (size == values.length) {
            values = Arrays.copyOf(values, 2 * size + 16);
        }
        values[size++] = value;
    }

    void clear() {
        size = 0;
    }

    /** Clears it, and gives up its memory too. */
    void release() {
        values = EMPTY;
        size = 0;
    }

    /** Writes the size, and then how far each value is past the one before. */
    void writeAscending(ValueWriter out) {
        out.writeCount(size);
        for (int i = 0; i < size; i++) {
            out.writeCount(values[i] - (i == 0 ? 0 : values[i - 1]));
        }
    }
}
