package idem.api.data;

import idem.api.spi.Columns;
import java.util.ArrayList;
import java.util.List;

/**
 * The buckets of a sort. Equal keys are ordered by the <em>stretches</em> that they come from, which are the blocks of the stage
 * before, or parts of very long ones. So a hot key is spread over several buckets, and still keeps its rows in order.
 *
 * @param bounds the last key of each bucket but the last
 */
record Ranges(List<Sample> bounds, boolean descending) {
    private static final int LEAST_SAMPLES_IN_A_BATCH = 32;
    private static final int ROWS_PER_SAMPLE = 2048;

    private static final int ROWS_PER_STRETCH = 1 << 19;

    /** A key that stands for so many {@code rows} of a stretch. */
    record Sample(Object key, long stretch, double rows) {}

    /** Takes rows that come after so many of their block. */
    static void sample(Rows rows, int block, long rowsBefore, List<Sample> into) {
        int[] chosen =
                new int[Math.min(rows.count(), Math.max(LEAST_SAMPLES_IN_A_BATCH, rows.count() / ROWS_PER_SAMPLE))];
        for (int at = 0; at < chosen.length; at++) {
            chosen[at] = (int) ((long) at * rows.count() / chosen.length);
        }
        Object[] keys = Columns.values(Columns.gather(rows.keys(), chosen));
        for (int at = 0; at < keys.length; at++) {
            into.add(new Sample(
                    keys[at], stretchOf(block, rowsBefore + chosen[at]), (double) rows.count() / chosen.length));
        }
    }

    static Ranges of(List<Sample> samples, int buckets, boolean descending) {
        var ranges = new Ranges(new ArrayList<>(), descending);
        samples.sort((first, second) -> ranges.compare(first.key, first.stretch, second));
        double all = 0;
        for (Sample sample : samples) {
            all += sample.rows;
        }
        double before = 0;
        for (Sample sample : samples) {
            before += sample.rows;
            if (ranges.bounds.size() < buckets - 1 && before >= all * (ranges.bounds.size() + 1) / buckets) {
                ranges.bounds.add(sample);
            }
        }
        return ranges;
    }

    /** Returns rows that come after so many of their block, with their buckets for places. */
    Rows place(Rows rows, int block, long rowsBefore) {
        Object[] keys = Columns.values(rows.keys());
        int[] places = new int[keys.length];
        for (int row = 0; row < keys.length; row++) {
            int low = 0;
            for (int high = bounds.size(); low < high; ) {
                int middle = (low + high) >>> 1;
                if (compare(keys[row], stretchOf(block, rowsBefore + row), bounds.get(middle)) > 0) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            places[row] = low;
        }
        return new Rows(rows.count(), places, rows.keys(), rows.values(), rows.marks());
    }

    private static long stretchOf(int block, long row) {
        return ((long) block << Integer.SIZE) + row / ROWS_PER_STRETCH;
    }

    private int compare(Object key, long stretch, Sample other) {
        int order = descending ? Keys.compare(other.key, key) : Keys.compare(key, other.key);
        return order != 0 ? order : Long.compare(stretch, other.stretch);
    }
}
