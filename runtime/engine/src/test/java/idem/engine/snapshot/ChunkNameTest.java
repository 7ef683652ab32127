package idem.engine.snapshot;

import static idem.engine.snapshot.NoExternals.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import idem.verifier.heap.StaticObjects;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The two rows here have one XXH3-128 hash, at either length. */
class ChunkNameTest {
    private static final StaticObjects STATICS =
            StaticObjects.of(new TreeMap<>(), ChunkNameTest.class.getClassLoader());
    private static final int[] COUNTS = {3, 0, 2, 7, 5, 3, 5, 6, 5, 7, 7, 13, 4, 3, 3, 7};
    private static final int[] OTHER_COUNTS = {6, 4, 6, 4, 8, 3, 3, 5, 5, 6, 4, 6, 6, 3, 4, 7};

    private final Tracker tracker = new Tracker();
    private List<byte[]> stored = new ArrayList<>();
    private ImageChain chain = ImageChain.EMPTY;

    @Test
    void twoRowsInOneImageStayApart() {
        long[][] state = {row(COUNTS, 1024), row(OTHER_COUNTS, 1024)};

        assertThat(restored(state)).isDeepEqualTo(state);
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 1024})
    void aChangeFromOneRowToTheOtherIsStored(int length) {
        long[][] state = new long[100_000][1];
        state[0] = row(COUNTS, length);
        assertThat(restored(state)[0]).isEqualTo(state[0]);

        System.arraycopy(row(OTHER_COUNTS, length), 0, state[0], 0, length);

        assertThat(restored(state)[0]).isEqualTo(state[0]);
    }

    private static long[] row(int[] counts, int length) {
        long[] row = new long[length];
        Arrays.setAll(row, i -> i % 8 == 0 && i / 8 < counts.length ? counts[i / 8] : 1);
        return row;
    }

    private long[][] restored(long[][] state) {
        var out = new ImageWriter(STATICS, chain);
        out.writeGraph(state, NONE, tracker);
        Image image = out.finish();
        stored = Image.select(stored, image.kept());
        Stream.concat(image.apart().stream(), Stream.of(image.blob())).forEach(stored::add);
        chain = image.chain();
        return (long[][]) Objects.requireNonNull(new ImageReader(STATICS, stored).readGraph(NONE, new Tracker()));
    }
}
