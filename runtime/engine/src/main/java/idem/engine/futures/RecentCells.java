package idem.engine.futures;

import org.jspecify.annotations.Nullable;

/**
 * A few small values that have lately come from other shards. A future that is passed down a pipeline comes in batch
 * after batch, and with a cell from each, requests that mention it would no longer share one attachment or one decoding.
 */
final class RecentCells {
    private static final int SLOTS = 16;
    private static final int MOST_WORDS = 64;

    private final @Nullable Cell[] cells = new Cell[SLOTS];

    @Nullable
    Cell find(FutureName name) {
        Cell cell = cells[slot(name.caller(), name.number())];
        return cell != null && cell.caller() == name.caller() && cell.number() == name.number() ? cell : null;
    }

    /** Keeps a resolved cell, unless that could keep much else alive. */
    void offer(Cell cell) {
        if (cell.words != null && cell.words.length <= MOST_WORDS && cell.nested.length == 0) {
            cells[slot(cell.caller(), cell.number())] = cell;
        }
    }

    private static int slot(long caller, long number) {
        return (int) (7 * caller + number) & (SLOTS - 1);
    }
}
