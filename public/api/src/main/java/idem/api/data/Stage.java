package idem.api.data;

import java.util.ArrayList;
import java.util.List;

/**
 * A dataset while it is being described: a source or a shuffle, and the steps that follow it.
 *
 * @param sources one for each block, if it is a first stage
 * @param rows a guess at how many elements it has, from which later stages take their numbers of buckets
 */
record Stage(Head head, int blocks, List<Source> sources, List<Input> inputs, List<Step> steps, long rows) {
    private static final int ROWS_PER_BUCKET = 1 << 18;
    private static final int LEAST_BUCKETS = 32;
    private static final int MOST_BUCKETS = 1 << 14;

    /** Nobody knows how much a {@code flatMap} makes. Too many buckets cost little, while each must fit in a heap. */
    private static final int FLAT_MAP_FACTOR = 8;

    /** A stage, and how it leaves its elements for the next. */
    record Input(Stage stage, Tail tail) {}

    static Stage first(Head head, List<Source> sources, long rows) {
        return new Stage(head, sources.size(), sources, List.of(), List.of(), rows);
    }

    static Stage shuffle(Head head, Input... inputs) {
        long rows = 0;
        for (Input input : inputs) {
            rows += input.stage.rows;
        }
        int buckets = Integer.highestOneBit(Math.clamp(2 * (rows / ROWS_PER_BUCKET), LEAST_BUCKETS, MOST_BUCKETS));
        return new Stage(
                head,
                head == Head.SAMPLE ? inputs[0].stage.blocks : buckets,
                List.of(),
                List.of(inputs),
                List.of(),
                rows);
    }

    Stage then(Step step) {
        List<Step> longer = new ArrayList<>(steps);
        longer.add(step);
        long most = (long) MOST_BUCKETS * ROWS_PER_BUCKET;
        long guess = step instanceof Step.FlatMap
                ? FLAT_MAP_FACTOR * Math.clamp(rows, (long) LEAST_BUCKETS * ROWS_PER_BUCKET, most)
                : rows;
        return new Stage(head, blocks, sources, inputs, longer, guess);
    }

    Shape shape(int workers) {
        int shift = head.isHashed() ? Keys.HASH_BITS - Integer.numberOfTrailingZeros(blocks) : 0;
        return new Shape(head, blocks, shift, Math.clamp(blocks, 1, workers));
    }
}
