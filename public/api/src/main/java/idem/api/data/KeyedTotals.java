package idem.api.data;

import idem.api.spi.Columns;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/** Reduces the values of each key from left to right. Keys are numbered as they first come, and found by the places that rows carry. */
final class KeyedTotals {
    private static final int LEAST_ROOM = 16;

    private final Fn.Binary<Object, Object, Object> reducer;
    private final boolean mayBeShared;

    /** The numbers of the keys that came to a place after another key. Many may share one, which a map bears better than probing. */
    private final Map<Object, Integer> later = new LinkedHashMap<>();

    /** By open addressing: a place in the high half, and in the low one the number of its first key, plus one. At most half are used. */
    private long[] slots;

    private int[] places;
    private Object[] keys;
    private Object[] totals;
    private int count;

    /** @param mayBeShared whether anything else may hold the values, which the reducer must then not be given to change */
    KeyedTotals(Fn.Binary<Object, Object, Object> reducer, boolean mayBeShared, int expectedKeys) {
        this.mayBeShared = mayBeShared;
        this.reducer = reducer;
        int room = 2 * Integer.highestOneBit(Math.max(LEAST_ROOM, expectedKeys) - 1);
        slots = new long[2 * room];
        places = new int[room];
        keys = new Object[room];
        totals = new Object[room];
    }

    void add(int place, Object key, Object value) {
        if (count == keys.length) {
            grow();
        }
        int slot = slotOf(place);
        int number = (int) slots[slot] - 1;
        if (number < 0) {
            number = count;
            slots[slot] = (long) place << Integer.SIZE | (count + 1);
        } else if (!Objects.equals(keys[number], key)) {
            Integer known = later.putIfAbsent(key, count);
            number = known == null ? count : known;
        }
        if (number < count) {
            totals[number] = reducer.apply(totals[number], value);
        } else {
            places[number] = place;
            keys[number] = key;
            totals[number] = mayBeShared ? Columns.copy(value) : value;
            count++;
        }
    }

    void addAll(Rows rows) {
        Object[] rowKeys = Columns.values(rows.keys());
        Object[] values = Columns.values(rows.values());
        for (int row = 0; row < values.length; row++) {
            add(rows.places()[row], rowKeys[row], values[row]);
        }
    }

    Rows toRows() {
        Object[] all = Arrays.copyOf(keys, count);
        Keys.requireEqualToCopies(all);
        return Rows.keyed(Arrays.copyOf(places, count), all, Arrays.copyOf(totals, count));
    }

    /** Goes by a place's low bits, since all those of a bucket have the same high ones. */
    private int slotOf(int place) {
        int mask = slots.length - 1;
        int slot = place & mask;
        while (slots[slot] != 0 && slots[slot] >>> Integer.SIZE != place) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    private void grow() {
        places = Arrays.copyOf(places, 2 * count);
        keys = Arrays.copyOf(keys, 2 * count);
        totals = Arrays.copyOf(totals, 2 * count);
        long[] old = slots;
        slots = new long[2 * old.length];
        for (long entry : old) {
            if (entry != 0) {
                slots[slotOf((int) (entry >>> Integer.SIZE))] = entry;
            }
        }
    }
}
