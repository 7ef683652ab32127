package idem.api.data;

import idem.api.spi.Columns;
import idem.api.spi.Copies;
import idem.api.spi.Parts;
import java.util.ArrayList;
import java.util.List;

/**
 * Calls a task's reducer, which may change its first argument. So a total begins as a copy of an element, and whatever the reducer takes
 * into it from another is copied. Such a copy counts as shared if its original is, for as long as it is unchanged. Only a large part that
 * is watched anyway, such as a table that each element refers to, is given to the reducer itself.
 */
final class Reductions {
    /** Copies that no total holds any more are let go once the new ones weigh this much. */
    private static final long KEPT_BYTES = 8 << 20;

    /** A reducer that has taken a watched part in so many calls in a row only passes it on, and is then spared the copy. */
    private static final int MOST_TAKEN_IN_A_ROW = 16;

    private final Fn.Binary<Object, Object, Object> reducer;
    private final Watch watch;
    private final List<List<Object>> totals;

    // These are as Copies.settle has them.
    private final List<Object> pairs = new ArrayList<>();
    private final List<Object> shared = new ArrayList<>();
    private final List<Object> changed = new ArrayList<>();

    private long newBytes;
    private int takenInARow;

    /** Whether the reducer has been seen to take a small part into a large total. */
    private boolean copiesElements;

    /** The caller keeps all its keys and {@code totals} in those lists. */
    Reductions(Fn.Binary<Object, Object, Object> reducer, Watch watch, List<List<Object>> totals) {
        this.reducer = reducer;
        this.watch = watch;
        this.totals = totals;
    }

    Object first(Object element) {
        settleIfDue();
        return copyOf(element, List.of());
    }

    Object next(Object total, Object element) {
        if (Parts.haveNone(element)) {
            return reducer.apply(total, element);
        }
        settleIfDue();
        List<Object> spared = watch.largeIn(element);
        if (!spared.isEmpty()) {
            return withoutWatched(nextWithACopy(total, element, spared));
        } else if (copiesElements || !Parts.areFew(total)) {
            // Searching or copying a large total after each element would take quadratic time.
            return Parts.canAnyChange(element) ? nextWithACopy(total, element, spared) : reducer.apply(total, element);
        }
        Object next = reducer.apply(total, element);
        if (!Parts.overlap(next, element)) {
            return next;
        }
        copiesElements = Columns.weight(next) > 2 * Columns.weight(element);
        return copyOf(next, List.of());
    }

    /** Hears of a key, which is kept itself. */
    void noteKey(Object key) {
        Copies.pair(key, key, pairs);
    }

    /** Marks what the keys and totals share. */
    Rows mark(Rows rows) {
        Copies.forgetWatched();
        if (!pairs.isEmpty()) {
            settle();
        }
        return watch.markTotals(rows, Copies.in(pairs, watch.hasOtherPieces() ? null : shared));
    }

    private Object nextWithACopy(Object total, Object element, List<Object> spared) {
        int first = pairs.size();
        Object next = reducer.apply(total, copyOf(element, spared));
        Copies.findChanged(pairs, first, changed);
        return next;
    }

    private Object withoutWatched(Object total) {
        if (takenInARow >= MOST_TAKEN_IN_A_ROW) {
            return total;
        } else if (watch.largeIn(total).isEmpty()) {
            takenInARow = 0;
            return total;
        }
        takenInARow++;
        return copyOf(total, List.of());
    }

    private Object copyOf(Object value, List<Object> spared) {
        int first = pairs.size();
        Object copy = Copies.of(value, spared, pairs);
        if (spared.isEmpty()) {
            newBytes += pairs.size() == first ? 0 : Columns.weight(copy);
        } else {
            for (int at = first; at < pairs.size(); at += 2) {
                newBytes += Columns.weight(pairs.get(at));
            }
        }
        return copy;
    }

    private void settleIfDue() {
        if (newBytes > KEPT_BYTES) {
            settle();
        }
    }

    private void settle() {
        watch.settle(pairs, shared, changed, totals);
        newBytes = 0;
    }

    /** Makes a reduction's last step, which is the only one that sees its start. */
    static <T> T last(Fn.Binary<T, T, T> reducer, T start, T total) {
        Watch watch = Watch.ofCaptures(List.of(new Watch.Function(Tail.REDUCER, reducer)));
        T outcome = reducer.apply(start, total);
        watch.check();
        return outcome;
    }
}
