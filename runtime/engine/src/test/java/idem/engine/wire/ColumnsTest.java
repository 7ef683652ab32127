package idem.engine.wire;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.calls.Words;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ColumnsTest {
    private static final int ROWS = 20;

    private final Random random = new Random(1);

    @Test
    void pairsOfEveryWidthAndAnOddColumnComeBack() {
        for (int left = 0; left <= Integer.SIZE; left++) {
            for (int right = 0; right <= Integer.SIZE; right++) {
                var _ = roundTrip(table(0, left, right, left), 3);
                var _ = roundTrip(table(5, left, right), 2);
            }
        }
    }

    @Test
    void smallDifferencesShareAByteAndConstantsTakeNone() {
        assertThat(roundTrip(table(0, 5, 3, 0, 0), 4)).isEqualTo(4 + ROWS);
    }

    @Test
    void stepsThatNeverFallTakeNoBitForTheirSign() {
        int[] words = new int[2 * (1 + ROWS)];
        Arrays.setAll(words, at -> at / 2 * (at % 2 == 0 ? 31 : 7));
        assertThat(roundTrip(words, 2)).isEqualTo(2 + ROWS);

        Arrays.setAll(words, at -> at / 2 * (at % 2 == 0 ? Integer.MAX_VALUE : 1));
        assertThat(roundTrip(words, 2)).isEqualTo(2 + Integer.BYTES * ROWS);
    }

    @Test
    void doublesTakeSevenBytesUnlessTheirExponentsAreFarApart() {
        assertThat(roundTrip(doubles(1, 0x1p15), 2)).isEqualTo(5 + 7 * ROWS);
        assertThat(roundTrip(doubles(-1, -0x1p-14), 2)).isEqualTo(5 + 7 * ROWS);
        for (double outlier : new double[] {0x1p17, 0, -1, Double.NaN}) {
            assertThat(roundTrip(doubles(1, outlier), 2)).isEqualTo(1 + 8 * ROWS);
        }
    }

    /** Makes a column of doubles that are up to twice {@code least}, but for the last. */
    private int[] doubles(double least, double last) {
        int[] words = new int[2 * (1 + ROWS)];
        for (int row = 0; row <= ROWS; row++) {
            Words.setDouble(words, 2 * row, row == ROWS ? last : least * random.nextDouble(1, 2));
        }
        return words;
    }

    /** Makes columns that are constant for some rows, and then step by as much as fits in their bits, down as well as up. */
    private int[] table(int constantRows, int... bits) {
        int stride = bits.length;
        int[] words = random.ints((1L + ROWS) * stride).toArray();
        for (int at = stride; at < words.length; at++) {
            int step =
                    at / stride == ROWS ? Integer.MIN_VALUE : at / stride == ROWS - 1 ? Integer.MAX_VALUE : words[at];
            boolean steps = at / stride > constantRows && bits[at % stride] > 0;
            words[at] = words[at - stride] + (steps ? step >> (Integer.SIZE - bits[at % stride]) : 0);
        }
        return words;
    }

    /** Returns the size of the packed rows. */
    private static int roundTrip(int[] words, int stride) {
        var out = new ByteSink();
        out.putLong(-1);
        Columns.write(words, stride, ROWS, stride, out);
        var in = new ByteSource(out.toArray());
        int[] read = Arrays.copyOf(Arrays.copyOf(words, stride), words.length);

        Columns.read(in.seek(Long.BYTES), read, stride, ROWS, stride);
        assertThat(read).isEqualTo(words);
        assertThat(in.position()).isEqualTo(out.size());
        Columns.skip(in.seek(Long.BYTES), ROWS, stride);
        assertThat(in.position()).isEqualTo(out.size());
        return out.size() - Long.BYTES;
    }
}
