package idem.api.data;

import idem.api.spi.Columns;
import idem.api.spi.Parts;
import java.util.List;

/**
 * Calls a reducer, which may change its first argument. So a total never shares a part with an element, which others may hold too: it
 * begins as a copy of one, and is copied again whenever the reducer has taken a part of its second argument into it.
 */
final class Reductions {
    private Reductions() {}

    static Object next(Fn.Binary<Object, Object, Object> reducer, Object total, Object element) {
        if (Parts.haveNone(element)) {
            return reducer.apply(total, element);
        } else if (!Parts.areFew(total)) {
            // Searching a large total after each element would take quadratic time.
            return reducer.apply(total, Parts.canAnyChange(element) ? Columns.copy(element) : element);
        }
        Object next = reducer.apply(total, element);
        return Parts.overlap(next, element) ? Columns.copy(next) : next;
    }

    /** Makes a reduction's last step, which is the only one that sees its start. */
    static <T> T last(Fn.Binary<T, T, T> reducer, T start, T total) {
        Watch watch = Watch.ofCaptures(List.of(new Watch.Function(Tail.REDUCER, reducer)));
        T outcome = reducer.apply(start, total);
        watch.check();
        return outcome;
    }
}
