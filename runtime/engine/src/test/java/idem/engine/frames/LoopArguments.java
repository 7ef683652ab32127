package idem.engine.frames;

import java.util.Arrays;
import java.util.SplittableRandom;

/** Draws the arguments for one call of a method of {@link RandomLoops}. */
final class LoopArguments {
    private static final double[] AWKWARD_DOUBLES = {
        0.0,
        Double.NaN,
        Double.POSITIVE_INFINITY,
        Double.MIN_VALUE,
        Double.MIN_NORMAL,
        Double.MAX_VALUE,
        Float.MIN_VALUE,
        Float.MAX_VALUE,
        0.5,
        1,
        2,
        2.5,
        3,
        0x1p31,
        0x1p32,
        0x1p52,
        0x1p63,
        0x1p1010,
        0x1p-28,
        Math.PI / 4,
        Math.PI,
        708,
        745.2
    };

    private static final long[] AWKWARD_LONGS = {
        0, Long.MIN_VALUE, 1L << 31, 1L << 32, 1L << 51, 1L << 53, (1L << 62) + (1L << 9), (1L << 60) + (1L << 36)
    };

    /** Counted loops poll at these counters, the last of which is the last before overflow. */
    private static final int[] POLLS = {-(1 << 17), 1 << 17, -(1 << 17) ^ Integer.MIN_VALUE};

    private final SplittableRandom random;

    /** One NaN would hide every other term of a sum, so half of the calls have no awkward doubles. */
    private final boolean isTame;

    LoopArguments(long seed) {
        random = new SplittableRandom(seed);
        isTame = random.nextBoolean();
    }

    Object[] draw() {
        int count = random.nextInt(8) == 0 ? random.nextInt(500, 1100) : random.nextInt(200);
        int from = firstCounter(count);
        double[] ds = new double[length(count)];
        Arrays.setAll(ds, _ -> real());
        long[] ls = new long[length(count)];
        Arrays.setAll(ls, _ -> whole());
        int[] is = new int[length(count)];
        float[] fs = new float[is.length];
        byte[] bs = new byte[is.length];
        short[] ss = new short[is.length];
        char[] cs = new char[is.length];
        boolean[] zs = new boolean[is.length];
        for (int index = 0; index < is.length; index++) {
            is[index] = (int) whole();
            fs[index] = (float) real();
            ss[index] = (short) random.nextInt();
            cs[index] = (char) ss[index];
            bs[index] = (byte) ss[index];
            zs[index] = random.nextBoolean();
        }
        double[] es = switch (random.nextInt(30)) {
            case 0 -> null;
            case 1, 2 -> ds;
            default -> random.doubles(length(count)).toArray();
        };
        return new Object[] {
            ds, es, ls, is, fs, bs, ss, cs, zs, from, from + count, real(), real(), real(), whole(), random.nextInt(64)
        };
    }

    private int length(int count) {
        return random.nextInt(12) == 0 ? random.nextInt(count + 1) : count + random.nextInt(3);
    }

    private int firstCounter(int count) {
        return switch (random.nextInt(16)) {
            case 0 -> Integer.MAX_VALUE - count - random.nextInt(3);
            case 1 -> Integer.MIN_VALUE + 1 + random.nextInt(3);
            case 2 -> POLLS[random.nextInt(POLLS.length)] - random.nextInt(count + 3);
            case 3 -> -random.nextInt(count + 1);
            case 4, 5 -> random.nextInt(9);
            default -> 0;
        };
    }

    /** Terms of few bits make ties in sums, as often or as seldom as the other arguments choose. */
    private double real() {
        double size = switch (random.nextInt(isTame ? 6 : 9)) {
            case 0 -> Math.scalb(1.0, random.nextInt(-8, 60));
            case 1 -> Math.scalb(1.0, random.nextInt(-8, 2));
            case 2 -> Math.scalb(random.nextDouble(), random.nextInt(-30, 66));
            case 3, 4, 5 -> Math.scalb(random.nextDouble(), random.nextInt(-2, 6));
            case 6 -> Double.longBitsToDouble(random.nextLong());
            default ->
                Double.longBitsToDouble(
                        Double.doubleToLongBits(AWKWARD_DOUBLES[random.nextInt(AWKWARD_DOUBLES.length)]) + nudge());
        };
        return random.nextInt(isTame ? 64 : 3) == 0 ? -size : size;
    }

    private long whole() {
        long size = random.nextInt(3) == 0
                ? AWKWARD_LONGS[random.nextInt(AWKWARD_LONGS.length)] + nudge()
                : random.nextLong() >> random.nextInt(64);
        return random.nextBoolean() ? -size : size;
    }

    private int nudge() {
        return random.nextInt(2) - random.nextInt(2);
    }
}
