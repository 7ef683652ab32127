package idem.api.data;

import idem.api.spi.Columns;
import java.util.ArrayList;
import java.util.List;

/**
 * The buckets of a sort. Equal keys are ordered by the blocks that they come from, so a hot key is spread over several buckets,
 * and still keeps its rows in order.
 *
 * @param bounds the last key of each bucket but the last
 */
record Ranges(List<Sample> bounds, boolean descending) {
    private static final int LEAST_SAMPLES_IN_A_BATCH = 32;
    private static final int ROWS_PER_SAMPLE = 2048;

    /** A key that stands for so many {@code rows} of a block. */
    record Sample(Object key, int block, double rows) {}

    static void sample(Rows rows, int block, List<Sample> into) {
        int[] chosen =
                new int[Math.min(rows.count(), Math.max(LEAST_SAMPLES_IN_A_BATCH, rows.count() / ROWS_PER_SAMPLE))];
        for (int at = 0; at < chosen.length; at++) {
            chosen[at] = (int) ((long) at * rows.count() / chosen.length);
        }
        for (Object key : Columns.values(Columns.gather(rows.keys(), chosen))) {
            into.add(new Sample(key, block, (double) rows.count() / chosen.length));
        }
    }

    static Ranges of(List<Sample> samples, int buckets, boolean descending) {
        var ranges = new Ranges(new ArrayList<>(), descending);
        samples.sort((first, second) -> ranges.compare(first.key, first.block, second));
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

    /** Returns a block's rows, with their buckets for places. */
    Rows place(Rows rows, int block) {
        Object[] keys = Columns.values(rows.keys());
        int[] places = new int[keys.length];
        for (int row = 0; row < keys.length; row++) {
            int low = 0;
            for (int high = bounds.size(); low < high; ) {
                int middle = (low + high) >>> 1;
                if (compare(keys[row], block, bounds.get(middle)) > 0) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            places[row] = low;
        }
        return new Rows(rows.count(), places, rows.keys(), rows.values(), rows.marks());
    }

    private int compare(Object key, int block, Sample other) {
        int order = descending ? Keys.compare(other.key, key) : Keys.compare(key, other.key);
        return order != 0 ? order : Integer.compare(block, other.block);
    }
}
