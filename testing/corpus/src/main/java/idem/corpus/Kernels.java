package idem.corpus;

import idem.api.Lanes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/** Kernels, which must give what they give as plain Java, however many lanes run at once. */
public final class Kernels {
    private static final long[] ODD_LONGS = {
        0,
        1,
        -1,
        Long.MIN_VALUE,
        Long.MAX_VALUE,
        0xFFFF_FFFFL,
        1L << 31,
        -1L << 32,
        (1L << 53) + 1,
        (1L << 53) + 3,
        -(1L << 53) - 1,
        (1L << 62) + (1L << 9),
        (1L << 62) + (1L << 9) + 1,
        0x7FF0_0000_0000_0001L,
        0xFFF8_0000_0000_0123L
    };
    private static final double[] ODD_DOUBLES = {
        0.0,
        -0.0,
        1,
        -1,
        Double.NaN,
        Double.POSITIVE_INFINITY,
        Double.NEGATIVE_INFINITY,
        Double.MIN_VALUE,
        Double.MAX_VALUE,
        -Double.MIN_NORMAL,
        0.1
    };

    private Kernels() {}

    /** {@return a digest of every operation's results on {@code count} lanes of random and awkward values} */
    private static long everyOperation(long seed, int count) {
        Random random = new Random(seed);
        long[] a = longs(random, count);
        long[] b = longs(random, count);
        double[] x = doubles(random, count);
        double[] y = doubles(random, count);
        int shift = random.nextInt();
        long salt = random.nextLong();
        double scale = random.nextDouble();
        long[] whole = new long[count];
        long[] bits = new long[count];
        double[] sums = new double[count];
        double[] ratios = new double[count];
        double[] least = new double[count];
        double[] most = new double[count];
        double[] rounded = new double[count];
        double[] raw = new double[count];
        Lanes.forEach(count, i -> {
            whole[i] = (a[i] + salt) * b[i] - (-a[i]) + Math.min(a[i], b[i]) * 3 + Math.max(a[i], i) + shift;
            bits[i] = ((a[i] & b[i]) << shift) ^ ((a[i] | salt) >> shift) ^ (~b[i] >>> shift) ^ (a[i] >> 63);
            bits[i] += (((int) a[i] * shift + i) >>> 3) - (short) b[i];
        });
        Lanes.forEach(count, i -> {
            sums[i] = x[i] * y[i] + scale * x[i] - y[i];
            ratios[i] = -x[i] / Math.sqrt(Math.abs(y[i]));
            least[i] = Math.min(x[i], y[i]);
            most[i] = Math.max(x[i], y[i]);
            rounded[i] = (double) a[i];
            raw[i] = Double.longBitsToDouble(b[i]);
            x[i] = (double) i / shift;
        });
        long digest = 0;
        for (int i = 0; i < count; i++) {
            digest = mix(mix(digest + whole[i]) + bits[i]);
            for (double[] column : List.of(sums, ratios, least, most, rounded, raw, x)) {
                digest = mix(digest + Double.doubleToLongBits(column[i]));
            }
        }
        return digest;
    }

    private static long[] longs(Random random, int count) {
        long[] values = new long[count];
        Arrays.setAll(
                values, _ -> random.nextBoolean() ? random.nextLong() : ODD_LONGS[random.nextInt(ODD_LONGS.length)]);
        return values;
    }

    private static double[] doubles(Random random, int count) {
        double[] values = new double[count];
        Arrays.setAll(
                values,
                _ -> random.nextBoolean() ? random.nextDouble(-9, 9) : ODD_DOUBLES[random.nextInt(ODD_DOUBLES.length)]);
        return values;
    }

    private static long mix(long x) {
        long z = (x ^ x >>> 31) * 0xD6E8FEB86659FD93L;
        return z ^ z >>> 29;
    }

    public static final class EveryOperation extends Scenario {
        @Override
        public Object compute() {
            List<Long> digests = new ArrayList<>();
            for (int count : new int[] {0, 1, 7, 8, 21}) {
                digests.add(everyOperation(pause(count), count));
            }
            return digests;
        }
    }

    public static final class FunctionsAndBranches extends Scenario {
        @Override
        public Object compute() {
            double[] values = doubles(new Random(pause(1)), 40);
            long[] bits = new long[values.length];
            Lanes.forEach(values.length, lane -> {
                bits[lane] = Double.doubleToLongBits(values[lane] / 0) ^ (1L << lane);
                values[lane] = values[lane] > 0 ? StrictMath.exp(values[lane]) : StrictMath.copySign(1, values[lane]);
            });
            return Arrays.toString(values) + Arrays.toString(bits);
        }
    }

    /** Each would let a kernel change what is shared, or number objects otherwise, if it were compiled carelessly. */
    public static final class PlainLoopsOverWhatIsShared extends Scenario {
        private static final double[] CURVE = doubles(new Random(2), 300);

        private static final class Draw {
            final double value;

            Draw(long seed) {
                value = StrictMath.log((double) (mix(seed + 1) >>> 1));
            }
        }

        private static double[] smoothed(double[] received) {
            for (int i = 0; i < received.length; i++) {
                received[i] = StrictMath.exp(Math.min(Math.abs(i - 9), 5)) + received[i];
            }
            return received;
        }

        @Override
        public Object compute() {
            double[] first = smoothed(CURVE.clone());
            double[] second = smoothed(CURVE.clone());
            double sum = 0;
            for (int i = 0; i < CURVE.length; i++) {
                sum += CURVE[i] > 0 ? new Draw(i).value : 1;
            }
            List<Integer> distinctHashes = new ArrayList<>();
            for (int round = 0; round < 2; round++) {
                int distinct = 0;
                for (int i = 0; i < CURVE.length; i++) {
                    var draw = new Draw(i);
                    distinct += (draw.hashCode() != new Draw(i).hashCode() && draw.value > 42) ? 1 : 0;
                }
                distinctHashes.add(pause(distinct));
            }
            return List.of(
                    sum, distinctHashes, Arrays.equals(first, second), Arrays.hashCode(first), Arrays.hashCode(CURVE));
        }
    }

    public static final class SumsAcrossWaits extends Scenario {
        private static final double[] WEIGHTS = {0.1, 0.2, 0.3, 0.5, 0.7, 1.1, 1.3, 1.7, 1.9, 2.3, 2.9};

        @Override
        public Object compute() {
            double[] weights = WEIGHTS;
            double[] sums = new double[weights.length];
            for (int round = 0; round < 5; round++) {
                long draw = pause(round);
                Lanes.forEach(pause(sums.length), lane -> sums[lane] += weights[lane] * mix(draw + lane));
            }
            return Arrays.toString(sums);
        }
    }

    public static final class OneArrayUnderTwoNames extends Scenario {
        @Override
        public Object compute() {
            long[] first = new long[19];
            long[] second = pause(0) == 0 ? first : new long[19];
            Lanes.forEach(first.length, lane -> {
                first[lane] = lane;
                long before = second[lane]++;
                first[lane] *= before + second[lane];
            });
            return Arrays.toString(first);
        }
    }

    /** Vectors must not show in how far a kernel got before it threw. */
    public static final class ShortAndMissingArrays extends Scenario {
        @Override
        public Object compute() {
            return List.of(fill(20, new long[11]), fill(20, null), fill(0, null), fill(-9, new long[20]));
        }

        private static String fill(int count, long[] second) {
            long[] first = new long[20];
            String ending = "done";
            try {
                Lanes.forEach(count, lane -> {
                    first[lane] = 1;
                    second[lane] = 2;
                    first[lane] = 3;
                });
            } catch (RuntimeException e) {
                ending = e.getClass().getSimpleName();
            }
            return ending + Arrays.toString(first) + Arrays.toString(second);
        }
    }
}
