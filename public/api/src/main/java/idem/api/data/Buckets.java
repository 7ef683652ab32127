package idem.api.data;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What one worker holds of a shuffle during one pass. Nobody knows beforehand how large a shuffle is. So in the first pass, a
 * worker that runs out of room drops its last buckets, and from then on only weighs what comes for them.
 */
final class Buckets {
    /** What a worker has found in a pass. */
    record Census(List<Size> sizes, int firstDropped, List<Ranges.Sample> samples, MetKeys keys) {}

    record Size(int bucket, long bytes) {}

    private static final class Bucket {
        List<Pile> sides;
        long bytes;

        Bucket(List<Pile> sides) {
            this.sides = sides;
        }
    }

    private final Shape stage;
    private final @Nullable Closure reducer;
    private final long roomBytes;
    private final TreeMap<Integer, Bucket> buckets = new TreeMap<>();
    private int firstDropped;
    private long heldBytes;
    private long shuffledBytes;

    /** @param roomBytes for all the stage's workers together */
    Buckets(Shape stage, @Nullable Closure reducer, long roomBytes) {
        this.stage = stage;
        this.reducer = reducer;
        this.roomBytes = roomBytes;
        firstDropped = stage.blocks();
    }

    /** Takes rows that are in the order of their buckets. */
    void add(int side, Rows rows, long batchBytes) {
        shuffledBytes += batchBytes;
        for (int from = 0, to = 0; from < rows.count(); from = to) {
            int number = rows.places()[from] >>> stage.shift();
            while (to < rows.count() && rows.places()[to] >>> stage.shift() == number) {
                to++;
            }
            add(side, number, rows.slice(from, to));
        }
        // A worker with a hot key may take more than its share, as long as the whole shuffle fits.
        while (shuffledBytes > roomBytes && heldBytes > roomBytes / stage.workers()) {
            var last = buckets.lowerEntry(firstDropped);
            firstDropped = last.getKey();
            heldBytes -= last.getValue().bytes;
            last.getValue().sides = List.of();
        }
    }

    List<Rows> batches(int number, int side) {
        Bucket bucket = buckets.get(number);
        return bucket == null ? List.of() : bucket.sides.get(side).batches();
    }

    Census census(List<Ranges.Sample> samples, MetKeys keys) {
        List<Size> sizes = new ArrayList<>();
        for (var bucket : buckets.entrySet()) {
            sizes.add(new Size(bucket.getKey(), bucket.getValue().bytes));
        }
        return new Census(sizes, firstDropped, samples, keys);
    }

    private void add(int side, int number, Rows rows) {
        Bucket bucket = buckets.get(number);
        if (bucket == null) {
            bucket = new Bucket(List.of(new Pile(reducer), new Pile(null)));
            buckets.put(number, bucket);
        }
        if (number >= firstDropped) {
            bucket.bytes += rows.bytes();
            return;
        }
        bucket.sides.get(side).add(rows);
        long bytes = bucket.sides.get(0).bytes() + bucket.sides.get(1).bytes();
        heldBytes += bytes - bucket.bytes;
        bucket.bytes = bytes;
    }
}
