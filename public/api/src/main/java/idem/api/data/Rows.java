package idem.api.data;

import idem.api.spi.Columns;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A batch of elements, by {@linkplain Columns column}. It is the only form in which they travel and are kept.
 *
 * @param places where each belongs in a shuffle: its key's hash, of 31 bits, or the number of its bucket; or none
 * @param keys none if there are no places
 */
record Rows(int count, int[] places, Object keys, Object values) {
    static Rows none() {
        return unkeyed(0, List.of());
    }

    static Rows unkeyed(int count, Object values) {
        return new Rows(count, new int[0], List.of(), values);
    }

    static Rows keyed(int[] places, @Nullable Object[] keys, @Nullable Object[] values) {
        return new Rows(places.length, places, Columns.of(keys), Columns.of(values));
    }

    /** Takes batches that are not empty. */
    static Rows concat(List<Rows> batches) {
        if (batches.size() <= 1) {
            return batches.isEmpty() ? none() : batches.getFirst();
        }
        int count = 0;
        List<Object> places = new ArrayList<>();
        List<Object> keys = new ArrayList<>();
        List<Object> values = new ArrayList<>();
        for (Rows batch : batches) {
            count = Math.addExact(count, batch.count);
            places.add(batch.places);
            keys.add(batch.keys);
            values.add(batch.values);
        }
        return new Rows(count, (int[]) Columns.concat(places), Columns.concat(keys), Columns.concat(values));
    }

    Rows slice(int from, int to) {
        if (from == to) {
            return none();
        } else if (to - from == count) {
            return this;
        }
        Object sliced = Columns.slice(values, from, to);
        return places.length == 0
                ? unkeyed(to - from, sliced)
                : new Rows(to - from, Arrays.copyOfRange(places, from, to), Columns.slice(keys, from, to), sliced);
    }

    Rows gather(int[] rows) {
        return rows.length == 0
                ? none()
                : new Rows(
                        rows.length,
                        (int[]) Columns.gather(places, rows),
                        Columns.gather(keys, rows),
                        Columns.gather(values, rows));
    }

    /** Rows of one place keep their order. */
    Rows sortedByPlace() {
        long[] packed = new long[count];
        for (int row = 0; row < count; row++) {
            packed[row] = (long) places[row] << Integer.SIZE | row;
        }
        Arrays.sort(packed);
        int[] order = new int[count];
        for (int at = 0; at < count; at++) {
            order[at] = (int) packed[at];
        }
        return gather(order);
    }

    /** Returns the first row from {@code from} on whose place is above {@code place}, or {@code to}. */
    int after(int from, int to, int place) {
        int at = from;
        while (at < to && places[at] <= place) {
            at++;
        }
        return at;
    }

    int placeOrMost(int row) {
        return row < count ? places[row] : Integer.MAX_VALUE;
    }

    long bytes() {
        return count == 0 ? 0 : Columns.weight(places) + Columns.weight(keys) + Columns.weight(values);
    }
}
