package idem.verifier.runtime.kernel;

import idem.verifier.heap.RawFields;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.invoke.VarHandle;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What a node's scalar code calls in place of these methods of {@link Random}, most of whose time goes on a compare-and-set. No
 * other thread sees an object that can change, so that is not needed. The algorithms are those that {@code Random} specifies.
 */
public final class ScalarDraws {
    private static final int SEED_BITS = 48;

    private static final VarHandle SEED;
    private static final VarHandle HAS_SPARE;
    private static final VarHandle SPARE;

    static {
        try {
            Lookup trusted = RawFields.trustedLookup();
            SEED = trusted.findVarHandle(Random.class, "seed", AtomicLong.class);
            HAS_SPARE = trusted.findVarHandle(Random.class, "haveNextNextGaussian", boolean.class);
            SPARE = trusted.findVarHandle(Random.class, "nextNextGaussian", double.class);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("can't reach the state of a Random", e);
        }
    }

    private ScalarDraws() {}

    public static boolean nextBoolean(Random random) {
        return isPlain(random) ? next(random, 1) != 0 : random.nextBoolean();
    }

    public static int nextInt(Random random) {
        return isPlain(random) ? next(random, Integer.SIZE) : random.nextInt();
    }

    public static int nextInt(Random random, int bound) {
        if (!isPlain(random) || bound <= 0) {
            return random.nextInt(bound);
        }
        int bits = next(random, Integer.SIZE - 1);
        if (Integer.bitCount(bound) == 1) {
            return (int) (((long) bound * bits) >> (Integer.SIZE - 1));
        }
        // The last, incomplete stretch of the range would favour small numbers.
        while (bits - bits % bound + (bound - 1) < 0) {
            bits = next(random, Integer.SIZE - 1);
        }
        return bits % bound;
    }

    public static long nextLong(Random random) {
        return isPlain(random)
                ? ((long) next(random, Integer.SIZE) << Integer.SIZE) + next(random, Integer.SIZE)
                : random.nextLong();
    }

    public static float nextFloat(Random random) {
        return isPlain(random) ? next(random, Float.PRECISION) * 0x1p-24f : random.nextFloat();
    }

    public static double nextDouble(Random random) {
        return isPlain(random) ? unit(random) : random.nextDouble();
    }

    public static double nextGaussian(Random random) {
        if (!isPlain(random)) {
            return random.nextGaussian();
        } else if ((boolean) HAS_SPARE.get(random)) {
            HAS_SPARE.set(random, false);
            return (double) SPARE.get(random);
        }
        while (true) {
            double x = 2 * unit(random) - 1;
            double y = 2 * unit(random) - 1;
            double square = x * x + y * y;
            if (square < 1 && square != 0) {
                double factor = Math.sqrt(-2 * ScalarFunctions.log(square) / square);
                SPARE.set(random, y * factor);
                HAS_SPARE.set(random, true);
                return x * factor;
            }
        }
    }

    /** A subclass may have a generator of its own. */
    private static boolean isPlain(Random random) {
        return random.getClass() == Random.class;
    }

    private static double unit(Random random) {
        return (double) (((long) next(random, 26) << 27) + next(random, 27)) * 0x1p-53;
    }

    private static int next(Random random, int bits) {
        var seed = (AtomicLong) SEED.get(random);
        long next = (seed.getPlain() * 0x5_DEEC_E66DL + 0xB) & ((1L << SEED_BITS) - 1);
        seed.setPlain(next);
        return (int) (next >>> (SEED_BITS - bits));
    }
}
