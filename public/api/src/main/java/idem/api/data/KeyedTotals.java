package idem.api.data;

import idem.api.spi.Aliases;
import idem.api.spi.Columns;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Reduces the values of each key from left to right. Keys stay in the order in which they first came. */
final class KeyedTotals {
    private static final int FIRST_KEYS = 1 << 10;

    private final Reductions reductions;
    private final PlaceIndex index = new PlaceIndex(FIRST_KEYS);
    private final List<Object> keys = new ArrayList<>();
    private final List<Object> totals = new ArrayList<>();

    KeyedTotals(Fn.Binary<Object, Object, Object> reducer, Watch watch) {
        reductions = new Reductions(reducer, watch, List.of(keys, totals));
    }

    void add(Object key, Object value) {
        int place = Keys.placeOf(key);
        int entry = index.find(place);
        if (entry == PlaceIndex.NONE) {
            entry = index.add(place);
        } else if (!Objects.equals(key, keys.get(entry))) {
            entry = index.findOrAddDisplaced(key);
        }
        if (entry == keys.size()) {
            keys.add(key);
            reductions.noteKey(key);
            totals.add(reductions.first(value));
        } else {
            totals.set(entry, reductions.next(totals.get(entry), value));
        }
    }

    int count() {
        return keys.size();
    }

    Object newest() {
        return new Keyed<>(keys.getLast(), totals.getLast());
    }

    Rows toRows() {
        return reductions.mark(Keys.hashed(keys.toArray(), totals.toArray()));
    }

    /** Does the same for rows, which have their places already, and whose values nothing else holds. */
    static Rows of(Rows rows, Fn.Binary<Object, Object, Object> reducer, Watch watch) {
        var index = new PlaceIndex(rows.count());
        var keys = new KeyColumn(rows.keys());
        Object[] totals = Columns.values(rows.values());
        int[] places = rows.places();
        int[] firstRows = new int[rows.count()];
        var shared = new SharedCopies(rows.shared());
        for (int row = 0; row < firstRows.length; row++) {
            int known = index.size();
            int entry = index.find(places[row]);
            if (entry == PlaceIndex.NONE) {
                entry = index.add(places[row]);
            } else if (!keys.areEqual(row, firstRows[entry])) {
                entry = index.findOrAddDisplaced(keys.get(row));
            }
            // No entry is beyond its first row, so totals overwrite only values that have been used.
            if (entry == known) {
                firstRows[entry] = row;
                totals[entry] = totals[row];
            } else {
                totals[entry] = reducer.apply(totals[entry], totals[row]);
            }
        }
        int[] kept = Arrays.copyOf(firstRows, index.size());
        var reduced = new Rows(
                kept.length,
                (int[]) Columns.gather(places, kept),
                Columns.gather(rows.keys(), kept),
                Columns.of(Arrays.copyOf(totals, kept.length)),
                new long[0]);
        return Aliases.areNone(rows.marks()) && watch.isEmpty()
                ? reduced
                : watch.markTotals(reduced, shared.unchanged());
    }

    /** Compares whole numbers without boxing them. */
    private static final class KeyColumn {
        private final Object keys;

        KeyColumn(Object column) {
            keys = column instanceof long[] || column instanceof int[] ? column : Columns.values(column);
        }

        Object get(int row) {
            if (keys instanceof long[] longs) {
                return longs[row];
            } else if (keys instanceof int[] ints) {
                return ints[row];
            }
            return ((Object[]) keys)[row];
        }

        boolean areEqual(int row, int other) {
            if (keys instanceof long[] longs) {
                return longs[row] == longs[other];
            } else if (keys instanceof int[] ints) {
                return ints[row] == ints[other];
            }
            return Objects.equals(((Object[]) keys)[row], ((Object[]) keys)[other]);
        }
    }
}
