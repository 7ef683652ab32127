package idem.engine.channels;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeySortTest {
    private final KeySort sort = new KeySort();

    @Test
    void agreesWithAStableSortWhetherKeysAreDenseSparseOrClustered() {
        for (int seed = 0; seed < 3000; seed++) {
            var random = new Random(seed);
            int count = 1 + random.nextInt(1 << random.nextInt(11));
            int width = 1 + random.nextInt(63);
            long[] clusters = random.longs(1 + random.nextInt(count)).toArray();
            long[] keys = new long[count];
            Arrays.setAll(keys, _ -> (clusters[random.nextInt(clusters.length)] >>> width) ^ random.nextInt(3));

            System.arraycopy(keys, 0, sort.keys(count), 0, count);
            int[] places = sort.places(count, Arrays.stream(keys).max().orElseThrow());

            assertThat(IntStream.range(0, count)
                            .boxed()
                            .sorted(Comparator.comparingLong(index -> keys[index]))
                            .mapToInt(index -> places[index])
                            .toArray())
                    .as("seed %d", seed)
                    .isEqualTo(IntStream.range(0, count).toArray());
        }
    }
}
