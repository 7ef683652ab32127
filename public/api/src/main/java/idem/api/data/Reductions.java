package idem.api.data;

import idem.api.spi.Columns;
import idem.api.spi.Copies;
import idem.api.spi.Parts;
import java.util.ArrayList;
import java.util.List;

/**
 * Calls a task's reducer, which may change its first argument. So a total begins as a copy of an element, and whatever the reducer takes
 * into it from another is copied. Such a copy counts as shared if its original is, for as long as it is unchanged. Only a large part that
 * is watched, such as a table that each element refers to, is given to the reducer itself.
 */
final class Reductions {
    /** Copies that no total holds any more are let go once the new ones weigh this much, and as much as the others. */
    private static final long KEPT_BYTES = 8 << 20;

    /** A reducer that has so often put a watched part in place of a large one only passes them on, and is then spared the copy. */
    private static final int MOST_COPIED_REPLACEMENTS = 16;

    private final Fn.Binary<Object, Object, Object> reducer;
    private final Watch watch;
    private final List<List<Object>> totals;

    // These are as Copies.settle has them.
    private final List<Object> pairs = new ArrayList<>();
    private final List<Object> shared = new ArrayList<>();
    private final List<Object> changed = new ArrayList<>();

    private long newBytes;
    private long settledBytes;
    private int replacements;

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
            boolean wasLarge = Parts.isAnyLarge(total);
            return withoutWatched(nextWithACopy(total, element, spared), wasLarge);
        } else if (copiesElements || !Parts.areFew(total)) {
            // Searching or copying a large total after each element would take quadratic time.
            if (Parts.canAnyChange(element)) {
                return nextWithACopy(total, element, spared);
            } else if (Parts.isAnyLarge(element)) {
                // It needs no copy. But if others hold its parts too, they had better not be searched for each.
                Copies.pair(element, element, pairs);
                newBytes += Columns.weight(element);
            }
            return reducer.apply(total, element);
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

    private Object withoutWatched(Object total, boolean wasLarge) {
        if ((wasLarge && replacements >= MOST_COPIED_REPLACEMENTS)
                || watch.largeIn(total).isEmpty()) {
            return total;
        }
        replacements += wasLarge ? 1 : 0;
        return copyOf(total, List.of());
    }

    private Object copyOf(Object value, List<Object> spared) {
        int first = pairs.size();
        Object copy = Copies.of(value, spared, pairs);
        if (spared.isEmpty()) {
            newBytes += pairs.size() == first ? 0 : Columns.weight(copy);
        } else {
            newBytes += Copies.weight(pairs, first);
        }
        return copy;
    }

    private void settleIfDue() {
        if (newBytes > Math.max(KEPT_BYTES, settledBytes)) {
            settle();
            settledBytes = Copies.weight(pairs, 0);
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
