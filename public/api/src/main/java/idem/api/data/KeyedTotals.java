package idem.api.data;

import idem.api.spi.Columns;
import java.util.LinkedHashMap;
import java.util.Map;

/** Reduces the values of each key from left to right. */
final class KeyedTotals {
    private static final class Total {
        Object value;

        Total(Object value) {
            this.value = value;
        }
    }

    private final Fn.Binary<Object, Object, Object> reducer;
    private final boolean mayBeShared;
    private final Map<Object, Total> totals = new LinkedHashMap<>();

    /** @param mayBeShared whether anything else may hold the values, which the reducer must then not be given to change */
    KeyedTotals(Fn.Binary<Object, Object, Object> reducer, boolean mayBeShared) {
        this.mayBeShared = mayBeShared;
        this.reducer = reducer;
    }

    void add(Object key, Object value) {
        Total total = totals.get(key);
        if (total == null) {
            totals.put(key, new Total(mayBeShared ? Columns.copy(value) : value));
        } else {
            total.value = reducer.apply(total.value, value);
        }
    }

    void addAll(Rows rows) {
        Object[] keys = Columns.values(rows.keys());
        Object[] values = Columns.values(rows.values());
        for (int row = 0; row < values.length; row++) {
            add(keys[row], values[row]);
        }
    }

    Rows toRows() {
        Object[] values = new Object[totals.size()];
        int row = 0;
        for (Total total : totals.values()) {
            values[row++] = total.value;
        }
        return Keys.hashed(totals.keySet().toArray(), values);
    }
}
