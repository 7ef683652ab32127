package idem.engine.channels;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.blocks.BlockPool;
import idem.engine.blocks.Blocks;
import idem.engine.calls.Words;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeySortTest {
    private static final int STRIDE = 3;
    private static final int START = 4;
    private static final int ROWS_PER_SENDER = 5;

    @Test
    void agreesWithAStableSortWhetherKeysAreDenseSparseOrClustered() {
        for (int seed = 0; seed < 3000; seed++) {
            var random = new Random(seed);
            checkSort(1 + random.nextInt(1 << random.nextInt(11)), 1 + random.nextInt(63), 1, seed);
        }
    }

    @Test
    void soDoesALargeSortOnAnyNumberOfThreads() {
        for (int threads : new int[] {1, 3, 8}) {
            for (int unusedBits : new int[] {1, 44, 54, 63}) {
                checkSort(KeySort.LEAST_LARGE_WORDS / STRIDE + 1, unusedBits, threads, 100 * threads + unusedBits);
            }
        }
    }

    private static void checkSort(int count, int unusedBits, int threads, int seed) {
        var random = new SplittableRandom(seed);
        long[] clusters =
                random.longs(1 + (random.nextInt(count) >> random.nextInt(12))).toArray();
        long[] keys = new long[count];
        Arrays.setAll(keys, _ -> ((clusters[random.nextInt(clusters.length)] >>> unusedBits) ^ random.nextInt(3)) - 9);
        int[] expected = IntStream.range(0, count)
                .boxed()
                .sorted(Comparator.comparingLong(request -> keys[request]))
                .flatMapToInt(request -> IntStream.of(request, request / ROWS_PER_SENDER))
                .toArray();

        assertThat(Arrays.mismatch(served(keys, threads), expected))
                .as("seed %d", seed)
                .isEqualTo(-1);
    }

    /** Returns each request's number and its sender, in the order of the index. */
    private static int[] served(long[] keys, int threads) {
        var blocks = new Blocks();
        var spans = new RequestSpans(blocks);
        for (int first = 0; first < keys.length; first += ROWS_PER_SENDER) {
            int count = Math.min(ROWS_PER_SENDER, keys.length - first);
            long block = blocks.allocate(count * STRIDE);
            for (int i = 0, at = Blocks.first(block); i < count; i++, at += STRIDE) {
                Words.setLong(blocks.array(block), at, keys[first + i]);
                blocks.array(block)[at + 2] = first + i;
            }
            spans.add(block, Blocks.first(block), count * STRIDE, first / ROWS_PER_SENDER);
        }
        LongSummaryStatistics range = Arrays.stream(keys).summaryStatistics();
        int[] index = new int[START + keys.length * KeySort.ENTRY_WORDS];
        int[] rows = new KeySort(
                        spans, new KeySort.Keys(STRIDE, true, range.getMin(), range.getMax()), index, START, threads)
                .run(BlockPool.ofThisThread());
        for (int entry = START; entry < index.length; entry += KeySort.ENTRY_WORDS) {
            index[entry] = rows[index[entry] + 2];
        }
        return Arrays.copyOfRange(index, START, index.length);
    }
}
