package idem.api.data;

import java.util.ArrayList;
import java.util.List;

/**
 * Cuts a block into tasks. Hashed rows are halved by one bit of their hashes after another, so a change to one key's rows changes
 * only that key's task. The cuts decide how a reduction is bracketed, so they may depend on nothing but the rows and the program.
 */
final class Cuts {
    /** A task's rows on each side, and whether another task has the same right ones. */
    record Cut(int from, int to, int rightFrom, int rightTo, boolean repeatsRight) {
        Cut(int from, int to, int rightFrom, int rightTo) {
            this(from, to, rightFrom, rightTo, false);
        }
    }

    /** The most rows that a task has as a rule, and the length of a join's segments. */
    static final int MANY_ROWS = 1 << 16;

    private static final int FEW_KEYS = 8;
    private static final int MOST_HALVINGS_IN_ORDER = 3;
    private static final int BYTES_PER_ROW = 64;

    /** Tasks are made small, to be shared out and remembered, until a stage's tasks copy this much beside their rows. */
    private static final long STAGE_BYTES = 2L << 30;

    /** The work on whole groups is what is most often long, and so worth remembering in small parts. */
    private static final int MORE_COPIES_FOR_GROUPS = 8;

    /** Starting a task takes as long as copying this much. */
    private static final long TASK_BYTES = 1 << 17;

    private final Head head;
    private final Rows left;
    private final Rows right;
    private final long manyRows;
    private final List<Cut> cuts = new ArrayList<>();

    private Cuts(Head head, Rows left, Rows right, long copiedBytes) {
        this.head = head;
        this.left = left;
        this.right = right;
        manyRows = Math.max(MANY_ROWS, copiedBytes / BYTES_PER_ROW);
    }

    /**
     * Takes rows that are sorted by place, if they are hashed.
     *
     * @param copiedBytes what each task is given and returns, whatever its rows
     */
    static List<Cut> of(Shape stage, Rows left, Rows right, long copiedBytes) {
        long tasks = STAGE_BYTES
                / (TASK_BYTES + (stage.head() == Head.GROUP ? copiedBytes / MORE_COPIES_FOR_GROUPS : copiedBytes))
                / stage.blocks();
        int halvings = Long.SIZE - 1 - Long.numberOfLeadingZeros(Math.max(1, tasks));
        var cuts = new Cuts(stage.head(), left, right, copiedBytes);
        var all = new Cut(0, left.count(), 0, right.count());
        if (stage.head().isHashed()) {
            // A bucket of many segments has tasks enough.
            cuts.halve(all, stage.shift() - 1, stage.head().isJoin() && left.count() >= MANY_ROWS ? 0 : halvings);
        } else {
            int parts = stage.head().isSort() ? 1 : 1 << Math.min(halvings, MOST_HALVINGS_IN_ORDER);
            cuts.chop(all, Math.ceilDiv(left.count(), parts));
        }
        return cuts.cuts;
    }

    private void halve(Cut cut, int bit, int halvings) {
        int keys = 0;
        long pairs = 0;
        int lowest = 0;
        for (int at = cut.from, rightAt = cut.rightFrom; at < cut.to || rightAt < cut.rightTo; keys++) {
            int place = Math.min(
                    at < cut.to ? left.places()[at] : Integer.MAX_VALUE,
                    rightAt < cut.rightTo ? right.places()[rightAt] : Integer.MAX_VALUE);
            int end = left.after(at, cut.to, place);
            int rightEnd = right.after(rightAt, cut.rightTo, place);
            pairs += head.isJoin() ? (long) (end - at) * (rightEnd - rightAt) : 0;
            lowest = keys == 0 ? place : lowest;
            at = end;
            rightAt = rightEnd;
        }
        int rights = cut.rightTo - cut.rightFrom;
        boolean isLarge = Math.max(pairs, (long) cut.to - cut.from + rights) > manyRows;
        if (keys > 1 && (isLarge || (keys > FEW_KEYS && halvings > 0))) {
            int lastOfLowerHalf = (lowest & -(2 << bit)) | ((1 << bit) - 1);
            int middle = left.after(cut.from, cut.to, lastOfLowerHalf);
            int rightMiddle = right.after(cut.rightFrom, cut.rightTo, lastOfLowerHalf);
            halve(new Cut(cut.from, middle, cut.rightFrom, rightMiddle), bit - 1, halvings - 1);
            halve(new Cut(middle, cut.to, rightMiddle, cut.rightTo), bit - 1, halvings - 1);
        } else if (head.isJoin()) {
            // A hot key's left rows are shared out, each part with all of its right ones.
            chop(cut, isLarge ? (int) Math.max(1, manyRows / Math.max(1, rights)) : cut.to - cut.from);
        } else if (keys > 0) {
            cuts.add(cut);
        }
    }

    private void chop(Cut cut, int rows) {
        for (int from = cut.from; from < cut.to; from += rows) {
            cuts.add(new Cut(
                    from,
                    Math.min(cut.to, from + rows),
                    cut.rightFrom,
                    cut.rightTo,
                    head.isJoin() && rows < cut.to - cut.from));
        }
    }
}
