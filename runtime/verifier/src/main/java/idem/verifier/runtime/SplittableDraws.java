package idem.verifier.runtime;

import idem.verifier.heap.RawFields;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.util.SplittableRandom;

/**
 * The {@link Ziggurat}'s draws from a {@link SplittableRandom}, as pure functions of its two fields, which is how a kernel has them.
 * 98% of all draws take one long, and scale it by its layer's width. Only the others make a generator and ask the JDK's code.
 */
public final class SplittableDraws {
    private static final String TABLES = "jdk.internal.util.random.RandomSupport$DoubleZigguratTables";

    private static final MethodHandle GENERATOR;
    private static final MethodHandle MIX;
    private static final VarHandle SEED;
    private static final Layers NORMAL;
    private static final Layers EXPONENTIAL;

    static {
        try {
            GENERATOR = RawFields.trustedLookup()
                    .findConstructor(SplittableRandom.class, MethodType.methodType(void.class, long.class, long.class));
            MIX = RawFields.trustedLookup()
                    .findStatic(SplittableRandom.class, "mix64", MethodType.methodType(long.class, long.class));
            SEED = RawFields.trustedLookup().findVarHandle(SplittableRandom.class, "seed", long.class);
            NORMAL = Layers.of("normal");
            EXPONENTIAL = Layers.of("exponential");
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("can't read the JDK's ziggurat", e);
        }
    }

    @SuppressWarnings("ArrayRecordComponent")
    private record Layers(int mask, int count, double[] widths) {
        static Layers of(String name) throws ReflectiveOperationException {
            return new Layers(
                    (int) constant(name + "LayerMask", int.class),
                    (int) constant(name + "NumberOfLayers", int.class),
                    (double[]) constant(name + "X", double[].class));
        }

        private static Object constant(String name, Class<?> type) throws ReflectiveOperationException {
            return RawFields.trustedLookup()
                    .findStaticVarHandle(Class.forName(TABLES), name, type)
                    .get();
        }

        boolean accept(long bits) {
            return (bits & mask) < count;
        }

        double widthOf(long bits) {
            return widths[(int) bits & mask];
        }
    }

    private SplittableDraws() {}

    public static double gaussian(long seed, long gamma) throws Throwable {
        long bits = nextLong(seed, gamma);
        return NORMAL.accept(bits) ? NORMAL.widthOf(bits) * bits : Ziggurat.gaussian(at(seed, gamma));
    }

    public static double exponential(long seed, long gamma) throws Throwable {
        long bits = nextLong(seed, gamma);
        return EXPONENTIAL.accept(bits)
                ? EXPONENTIAL.widthOf(bits) * (bits >>> 1)
                : Ziggurat.exponential(at(seed, gamma));
    }

    /** {@return the seed that {@link #gaussian} leaves} */
    public static long gaussianSeed(long seed, long gamma) throws Throwable {
        if (NORMAL.accept(nextLong(seed, gamma))) {
            return seed + gamma;
        }
        SplittableRandom random = at(seed, gamma);
        Ziggurat.gaussian(random);
        return (long) SEED.get(random);
    }

    /** {@return the seed that {@link #exponential} leaves} */
    public static long exponentialSeed(long seed, long gamma) throws Throwable {
        if (EXPONENTIAL.accept(nextLong(seed, gamma))) {
            return seed + gamma;
        }
        SplittableRandom random = at(seed, gamma);
        Ziggurat.exponential(random);
        return (long) SEED.get(random);
    }

    /** Makes no generator, since nodes run without escape analysis. */
    private static long nextLong(long seed, long gamma) throws Throwable {
        return (long) MIX.invokeExact(seed + gamma);
    }

    /** A real gamma is odd. A lane that is off the path may have any, and with 0 its draw might never end. */
    private static SplittableRandom at(long seed, long gamma) throws Throwable {
        return (SplittableRandom) GENERATOR.invokeExact(seed, gamma | 1);
    }
}
