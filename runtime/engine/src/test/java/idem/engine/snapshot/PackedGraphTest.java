package idem.engine.snapshot;

import static idem.engine.snapshot.NoExternals.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import idem.verifier.heap.StaticObjects;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PackedGraphTest {
    private static final StaticObjects STATICS =
            StaticObjects.of(new TreeMap<>(), PackedGraphTest.class.getClassLoader());
    private static final String LONG_TEXT = "a text that many objects have in common";

    private final Random random = new Random(1);

    @Test
    void arraysComeBackWhateverTheyHoldAndWhereverTheirZerosBegin() {
        List<Object> arrays = new ArrayList<>();
        for (int length : new int[] {0, 7, 8, 15, 16, 17, 63, 64, 65, 511, 512, 1023, 1024, 4095, 4096}) {
            for (int filled : new int[] {0, length / 2, Math.max(0, length - 1), length}) {
                byte[] bytes = new byte[filled];
                random.nextBytes(bytes);
                arrays.add(Arrays.copyOf(bytes, length));
                arrays.add(Arrays.copyOf(random.ints(filled).toArray(), length));
                arrays.add(Arrays.copyOf(risingThenWild(filled), length));
                arrays.add(Arrays.copyOf(random.doubles(filled).map(_ -> -0.0).toArray(), length));
                arrays.add(Arrays.copyOf("x".repeat(filled).toCharArray(), length));
            }
        }

        var _ = bytesAfterRoundTrip(arrays);
    }

    @Test
    void spareRoomAndRisingIdsTakeFewBytes() {
        List<Object> buffers = Stream.<Object>generate(
                        () -> Arrays.copyOf(random.doubles(10).toArray(), 400))
                .limit(100)
                .toList();
        List<Object> ids = Stream.<Object>generate(() ->
                        random.ints(200, 1 << 30, (1 << 30) + 2000).sorted().toArray())
                .limit(100)
                .toList();

        assertThat(bytesAfterRoundTrip(buffers)).isLessThan(100 * 100);
        assertThat(bytesAfterRoundTrip(ids)).isLessThan(100 * 250);
    }

    @Test
    void theEstimateOfMemoryIncludesTheRoomThatIsLeftOut() {
        var out = new ImageWriter(STATICS);
        out.writeGraph(new double[100][500], NONE);

        assertThat(out.finish().heapBytes()).isGreaterThanOrEqualTo(100 * 500 * Double.BYTES);
    }

    @Test
    void theEstimateOfMemoryCountsAFullArrayOnce() {
        double[][] rows = new double[100][500];
        Arrays.stream(rows).forEach(row -> Arrays.fill(row, Math.PI));
        var out = new ImageWriter(STATICS);
        out.writeGraph(rows, NONE);

        assertThat(out.finish().heapBytes()).isBetween(100L * 500 * Double.BYTES, 110L * 500 * Double.BYTES);
    }

    @Test
    void aStringOfManyGraphsIsWrittenOnce() {
        assertThat(bytesAfterRoundTrip(Collections.nCopies(1000, LONG_TEXT))).isLessThan(3 * 1000);
    }

    @Test
    void stringsComeBackThoughTheyPushEachOtherOut() {
        List<String> texts =
                IntStream.range(0, 200).mapToObj(i -> LONG_TEXT + i).toList();

        var _ = bytesAfterRoundTrip(
                random.ints(5000, 0, texts.size()).<Object>mapToObj(texts::get).toList());
    }

    @Test
    void aSectionNamesNoStringFromOutsideIt() {
        var first = new ImageWriter(STATICS);
        first.writeGraph(LONG_TEXT, NONE);
        Section section = first.writeSection(() -> first.writeGraph(LONG_TEXT, NONE));

        var second = new ImageWriter(STATICS);
        second.repeat(section);
        second.writeGraph(LONG_TEXT, NONE);

        var in = new ImageReader(STATICS, List.of(second.finish().blob()));
        in.readSection(() -> assertThat(in.readGraph(NONE)).isEqualTo(LONG_TEXT));
        assertThat(in.readGraph(NONE)).isEqualTo(LONG_TEXT);
    }

    private int[] risingThenWild(int count) {
        int[] extremes = {Integer.MIN_VALUE, Integer.MAX_VALUE, 0, -1};
        return IntStream.range(0, count)
                .map(i -> i < 12 ? i - 3 : extremes[random.nextInt(extremes.length)])
                .toArray();
    }

    private static int bytesAfterRoundTrip(List<Object> roots) {
        var out = new ImageWriter(STATICS);
        roots.forEach(root -> out.writeGraph(root, NONE));
        byte[] blob = out.finish().blob();
        var in = new ImageReader(STATICS, List.of(blob));
        roots.forEach(root -> assertThat(in.readGraph(NONE)).isEqualTo(root));
        return blob.length;
    }
}
