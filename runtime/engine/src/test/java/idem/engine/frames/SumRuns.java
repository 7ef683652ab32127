package idem.engine.frames;

import idem.verifier.code.CodeCheck;
import idem.verifier.suspension.Suspendable;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Calls the loops of {@link RandomSums} with awkward arguments, in a JVM of its own. It suspends and resumes them at every
 * poll, and prints each result and each saved frame.
 */
final class SumRuns {
    static final String FRAME = "frame ";

    private static final int CALLS = 120;
    private static final double[] AWKWARD = {
        0.0,
        -0.0,
        Double.NaN,
        Double.POSITIVE_INFINITY,
        Double.NEGATIVE_INFINITY,
        Double.MIN_VALUE,
        Double.MIN_NORMAL,
        Double.MAX_VALUE,
        0x1p1010,
        0x1p-900,
        0x1p900,
        -1,
        -0x1p60,
        Math.nextDown(0x1p40),
        0x1.fffffp52
    };

    /** Loops poll at these counters, the last of which is the last before overflow. */
    private static final int[] POLLS = {-(1 << 17), 1 << 17, -(1 << 17) ^ Integer.MIN_VALUE};

    private final Random random;
    private final LoadedProgram program;

    private SumRuns(long seed, LoadedProgram program) {
        this.random = new Random(seed);
        this.program = program;
    }

    /** Takes the class file, the seed, the number of loops, and whether to check and transform the class. */
    public static void main(String[] arguments) throws IOException, ReflectiveOperationException {
        Map<String, byte[]> plain = Map.of(RandomSums.CLASS, Files.readAllBytes(Path.of(arguments[0])));
        var program = new LoadedProgram(
                Boolean.parseBoolean(arguments[3])
                        ? Suspendable.transform(
                                CodeCheck.check(RandomSums.CLASS, plain::get).classes())
                        : new TreeMap<>(plain));
        var runs = new SumRuns(Long.parseLong(arguments[1]), program);
        for (int loop = 0; loop < Integer.parseInt(arguments[2]); loop++) {
            runs.call("sum" + loop);
        }
    }

    private void call(String name) throws ReflectiveOperationException {
        Class<?> type = program.loadClass(RandomSums.CLASS);
        Object sums = type.getConstructor().newInstance();
        Method loop = type.getMethod(
                name, double.class, int.class, int.class, double.class, double.class, long.class, int.class);
        ContinuationContext strand = ContinuationContext.beginSlice(() -> true, 1);
        for (int call = 0; call < CALLS; call++) {
            // The second call is long, so the others run what the JIT has made of the kernel.
            int turns = call == 1 ? 300_000 : turns();
            int from = call == 1 ? 0 : from(turns);
            Object[] arguments = {real(), from, from + turns, real(), real(), random.nextLong(), random.nextInt(64)};
            Object result = loop.invoke(sums, arguments);
            while (strand.suspending()) {
                result = resume(strand);
            }
            System.out.println(name + Arrays.toString(arguments) + " = " + result);
        }
    }

    private @Nullable Object resume(ContinuationContext strand) {
        Continuation frames = strand.takeContinuation();
        List<Long> words = new ArrayList<>();
        while (!frames.isEmpty()) {
            words.add(frames.popWord());
        }
        words.reversed().forEach(frames::pushWord);
        // No program can tell NaNs apart, and the JIT does not keep them apart either.
        System.out.println(FRAME
                + words.stream()
                        .map(word -> Double.doubleToLongBits(Double.longBitsToDouble(word)))
                        .toList());
        return strand.resume(frames, program.resumePoints);
    }

    private int turns() {
        return switch (random.nextInt(4)) {
            case 0 -> random.nextInt(-3, 20);
            case 1 -> 64 * random.nextInt(1, 9) + random.nextInt(-9, 18);
            default -> random.nextInt(3000);
        };
    }

    private int from(int turns) {
        int room = Math.max(turns, 0);
        return switch (random.nextInt(6)) {
            case 0 -> Integer.MAX_VALUE - room - random.nextInt(3);
            case 1 -> Integer.MIN_VALUE + 4 + random.nextInt(3);
            case 2 -> POLLS[random.nextInt(POLLS.length)] - random.nextInt(room + 3);
            case 3 -> -random.nextInt(room + 1);
            default -> 0;
        };
    }

    private double real() {
        return switch (random.nextInt(6)) {
            case 0 -> AWKWARD[random.nextInt(AWKWARD.length)];
            case 1, 2 -> Math.scalb(1.0, random.nextInt(-8, 60));
            case 3 -> Math.scalb(1.0, random.nextInt(-8, 1));
            default -> Math.scalb(random.nextDouble(), random.nextInt(-4, 56));
        };
    }
}
