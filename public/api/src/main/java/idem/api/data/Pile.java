package idem.api.data;

import idem.api.spi.Columns;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Batches in the order in which they came. With a reducer it keeps about one row for each key. Each key's values are reduced from
 * left to right, so the outcome does not depend on when that is done. Each time takes a new copy of the reducer, and counts identity
 * hashes afresh, so that no reducer can tell which piles share a worker.
 */
final class Pile {
    private static final long LEAST_REDUCED_BYTES = 1 << 16;

    /** Small batches are joined, since a checkpoint pays for each array. */
    private static final int MOST_LOOSE_BATCHES = 32;

    /** Joining takes as much room again for a moment. */
    private static final long MOST_LOOSE_BYTES = 4 << 20;

    private final @Nullable Closure reducer;
    private final List<Rows> packed = new ArrayList<>();
    private final List<Rows> loose = new ArrayList<>();
    private long packedBytes;
    private long looseBytes;

    Pile(@Nullable Closure reducer) {
        this.reducer = reducer;
    }

    void add(Rows rows) {
        if (rows.count() > 0) {
            loose.add(rows);
            looseBytes += rows.bytes();
            if (reducer == null
                    ? loose.size() >= MOST_LOOSE_BATCHES || looseBytes >= MOST_LOOSE_BYTES
                    : looseBytes >= Math.max(packedBytes, LEAST_REDUCED_BYTES)) {
                pack();
            }
        }
    }

    long bytes() {
        return packedBytes + looseBytes;
    }

    boolean reduces() {
        return reducer != null;
    }

    Rows all() {
        return Rows.concat(batches());
    }

    /** Returns all the rows, and keeps them. */
    List<Rows> batches() {
        pack();
        return packed;
    }

    private void pack() {
        if (loose.isEmpty()) {
            return;
        } else if (reducer == null || packed.size() + loose.size() == 1) {
            packed.add(Rows.concat(loose));
            packedBytes += looseBytes;
        } else {
            packed.addAll(loose);
            Rows totals = reduce(Rows.concat(packed), reducer.newReducer());
            packed.clear();
            packed.add(totals);
            packedBytes = packed.getFirst().bytes();
        }
        loose.clear();
        looseBytes = 0;
    }

    private static Rows reduce(Rows rows, Fn.Binary<Object, Object, Object> reducer) {
        Columns.restartIdentities();
        Watch watch = Watch.ofCaptures(List.of(new Watch.Function("a reducer or the addAll of a collect", reducer)));
        Rows totals =
                Container.areIn(rows) ? Container.merge(rows, reducer, watch) : KeyedTotals.of(rows, reducer, watch);
        watch.check();
        return totals;
    }
}
