package idem.engine.channels;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.blocks.BlockPool;
import idem.engine.calls.Words;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LongSummaryStatistics;
import java.util.Random;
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
            int count = 1 + random.nextInt(1 << random.nextInt(11));
            int width = 1 + random.nextInt(63);
            long[] clusters = random.longs(1 + random.nextInt(count)).toArray();
            long[] keys = new long[count];
            Arrays.setAll(keys, _ -> ((clusters[random.nextInt(clusters.length)] >>> width) ^ random.nextInt(3)) - 9);

            assertThat(indexOf(keys))
                    .as("seed %d", seed)
                    .isEqualTo(IntStream.range(0, count)
                            .boxed()
                            .sorted(Comparator.comparingLong(row -> keys[row]))
                            .flatMapToInt(row -> IntStream.of(row * STRIDE, row / ROWS_PER_SENDER))
                            .toArray());
        }
    }

    private static int[] indexOf(long[] keys) {
        int[] words = new int[keys.length * STRIDE];
        for (int row = 0; row < keys.length; row++) {
            Words.setLong(words, row * STRIDE, keys[row]);
        }
        LongSummaryStatistics range = Arrays.stream(keys).summaryStatistics();
        var rows = new KeySort.Rows(words, keys.length, STRIDE, true, range.getMin(), range.getMax());
        int[] index = new int[START + keys.length * KeySort.ENTRY_WORDS];
        var sort = new KeySort(rows, index, START, BlockPool.ofThisThread());
        for (int row = 0; row < keys.length; row += ROWS_PER_SENDER) {
            sort.deal(row * STRIDE, Math.min(row + ROWS_PER_SENDER, keys.length) * STRIDE, row / ROWS_PER_SENDER);
        }
        sort.finish();
        return Arrays.copyOfRange(index, START, index.length);
    }
}
