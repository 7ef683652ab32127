package idem.api.data;

import idem.api.spi.Aliases;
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
 * @param marks which parts of each row were shared before it was copied, as {@link Aliases} has them
 */
record Rows(int count, int[] places, Object keys, Object values, Object marks) {
    /** Two such digits cover all the bits in which the places of one bucket can differ. */
    private static final int DIGIT_BITS = 13;

    static Rows none() {
        return unkeyed(0, List.of());
    }

    /** Stands for the output of a task that gave up, since that would not have fitted. */
    static Rows tooMany() {
        return unkeyed(-1, List.of());
    }

    boolean areTooMany() {
        return count < 0;
    }

    static Rows unkeyed(int count, Object values) {
        return new Rows(count, new int[0], List.of(), values, new long[0]);
    }

    static Rows keyed(int[] places, @Nullable Object[] keys, @Nullable Object[] values) {
        return new Rows(places.length, places, Columns.of(keys), Columns.of(values), new long[0]);
    }

    Rows withMarks(Object found) {
        return new Rows(count, places, keys, values, found);
    }

    Rows allMarked() {
        long[] all = new long[count];
        Arrays.fill(all, -1);
        return withMarks(all);
    }

    /** Returns the parts that have marks. */
    List<Object> shared() {
        return Aliases.marked(List.of(keys, values), marks);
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
        return new Rows(
                count, (int[]) Columns.concat(places), Columns.concat(keys), Columns.concat(values), marksOf(batches));
    }

    private static Object marksOf(List<Rows> batches) {
        boolean hasAny = false;
        for (Rows batch : batches) {
            hasAny |= !Aliases.areNone(batch.marks);
        }
        List<Object> columns = new ArrayList<>();
        for (int at = 0; hasAny && at < batches.size(); at++) {
            Rows batch = batches.get(at);
            columns.add(Aliases.areNone(batch.marks) ? new long[batch.count] : batch.marks);
        }
        return hasAny ? Columns.concat(columns) : new long[0];
    }

    Rows slice(int from, int to) {
        if (from == to) {
            return none();
        } else if (to - from == count) {
            return this;
        }
        Object sliced = Columns.slice(values, from, to);
        Object theirMarks = Aliases.areNone(marks) ? marks : Columns.slice(marks, from, to);
        return places.length == 0
                ? unkeyed(to - from, sliced).withMarks(theirMarks)
                : new Rows(
                        to - from,
                        Arrays.copyOfRange(places, from, to),
                        Columns.slice(keys, from, to),
                        sliced,
                        theirMarks);
    }

    Rows gather(int[] rows) {
        return rows.length == 0
                ? none()
                : new Rows(
                        rows.length,
                        (int[]) Columns.gather(places, rows),
                        Columns.gather(keys, rows),
                        Columns.gather(values, rows),
                        Aliases.areNone(marks) ? marks : Columns.gather(marks, rows));
    }

    /** Rows of one place keep their order. */
    Rows sortedByPlace() {
        int[] order = new int[count];
        int differing = 0;
        for (int row = 0; row < count; row++) {
            order[row] = row;
            differing |= places[row] ^ places[0];
        }
        for (int shift = 0; shift < Keys.HASH_BITS && differing >>> shift != 0; shift += DIGIT_BITS) {
            order = sortedByDigit(order, shift);
        }
        return gather(order);
    }

    private int[] sortedByDigit(int[] order, int shift) {
        int mask = (1 << DIGIT_BITS) - 1;
        int[] starts = new int[mask + 2];
        for (int place : places) {
            starts[(place >>> shift & mask) + 1]++;
        }
        for (int digit = 0; digit < mask; digit++) {
            starts[digit + 1] += starts[digit];
        }
        int[] sorted = new int[order.length];
        for (int row : order) {
            sorted[starts[places[row] >>> shift & mask]++] = row;
        }
        return sorted;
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
