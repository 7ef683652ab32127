package idem.engine.frames;

import static org.assertj.core.api.Assertions.assertThat;

import idem.verifier.runtime.kernel.Kernel;
import java.lang.reflect.Method;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.FutureTask;
import java.util.function.DoubleSupplier;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/** The cases that {@link RandomLoops} seldom come to. They run in a JVM of their own, with the {@link LoopFuzzer}'s options. */
final class HardLoops {
    private static final int LENGTH = 2000;

    /** The high words, less their exponents, at which fdlibm takes another way. */
    private static final long[] THRESHOLDS = {
        0, 0x62E42, 0x0A2B2, 0x6A09C, 0x6147A, 0x6B851, 0x921FB, 0x2D97C, 0x33333, 0x90000, 0x3988E, 0xBB67A, 0x62000,
        0x75000, 0x59428
    };

    private HardLoops() {}

    public static void main(String[] arguments) throws Exception {
        int calls = arguments.length == 0 ? 60 : Integer.parseInt(arguments[0]);
        functionsHaveStrictMathsBits(calls);
        sumsAreAsIfAddedInOrder(10 * calls);
        iterationsThatNeverHappenMayBeEndless();
        aliasesExceptionsAndOverflowsAreAsInPlainJava(calls);
        branchesThatAreNeverTakenMayUseUnfitObjects();
        zigguratsDrawTheJdksNumbersAndLeaveItsState(calls);
        modelsGiveTheirPlainResultsAndCanMoveToAThreadWithoutKernels();
        System.out.println("done");
    }

    private static void functionsHaveStrictMathsBits(int calls) throws ReflectiveOperationException {
        List<String> loops = Stream.of(
                        "exp(ds[i])",
                        "log(ds[i])",
                        "sin(ds[i])",
                        "cos(ds[i])",
                        "tan(ds[i])",
                        // Only vectors whose angles come from a counter take those that are near an axis.
                        "sin(i * (Math.PI / 12) + sum)",
                        "cos((i - 999) * (Math.PI / 2) + sum)",
                        "tan(i * (Math.PI / 4) + sum)",
                        "pow(ds[i], es[i])",
                        "pow(ds[i], i % 13 * 0.5 - 3)",
                        "pow(2, ds[i])")
                .flatMap(call -> Stream.of(
                        "for (; i < to; i++) es[i] = StrictMath." + call + ";",
                        // An array keeps this one scalar.
                        "for (; i < to; i++) es[i] = new double[] {StrictMath." + call + "}[0];"))
                .toList();
        assertThat(LoopFuzzer.compare(loops, 0, calls, seed -> {
                    var random = new SplittableRandom(seed);
                    return arguments(
                            () -> nearAThreshold(random),
                            Math.scalb(random.nextDouble(-1, 1), -random.nextInt(10, 70)));
                }))
                .isEqualTo(loops.size() / 2);
    }

    private static double nearAThreshold(SplittableRandom random) {
        long high = 0x3FF0_0000 + THRESHOLDS[random.nextInt(THRESHOLDS.length)] + random.nextInt(-2, 3);
        double size = switch (random.nextInt(12)) {
            case 0 -> Double.longBitsToDouble(random.nextLong() >>> random.nextInt(64) >>> 1);
            case 1 -> random.nextInt(80) * Math.PI / 4 + Math.scalb(random.nextDouble(-1, 1), -random.nextInt(8, 60));
            case 2 ->
                random.nextInt(2200) * Math.log(2) / 2 + Math.scalb(random.nextDouble(-1, 1), -random.nextInt(8, 60));
            case 3, 4, 5 -> Math.scalb(random.nextDouble(), random.nextInt(-4, 11));
            default ->
                Math.scalb(
                        Double.longBitsToDouble((high << 32) + (random.nextInt() >> random.nextInt(32))),
                        random.nextInt(4) == 0 ? random.nextInt(-32, 33) : random.nextInt(-3, 3));
        };
        return random.nextInt(4) == 0 ? -size : size;
    }

    /** Terms of few bits make ties, and a sum that begins near a power of two crosses it again and again. */
    private static void sumsAreAsIfAddedInOrder(int calls) throws ReflectiveOperationException {
        assertThat(LoopFuzzer.compare(List.of("for (; i < to; i++) sum += ds[i] / x;"), 0, calls, seed -> {
                    var random = new SplittableRandom(seed);
                    double sign = random.nextBoolean() ? 1 : -1;
                    int exponent = random.nextInt(8) == 0 ? 1021 * (int) sign + random.nextInt(-2, 3) : 0;
                    long most = 1L << random.nextInt(1, 50);
                    long least = random.nextBoolean() ? 0 : -most;
                    int scale = exponent - 52 - random.nextInt(14);
                    double power = Math.scalb(random.nextBoolean() ? 1.0 : -1.0, exponent);
                    return arguments(
                            () -> Math.scalb((double) random.nextLong(least, most), scale),
                            power + Math.scalb(random.nextDouble(-50, 50) * (double) most, scale));
                }))
                .isOne();
    }

    private static void iterationsThatNeverHappenMayBeEndless() throws ReflectiveOperationException {
        List<String> loops = List.of(
                "for (;; i++) { double d = 0; for (long j = i; j != 40; j++) d += unit(j); sum += d; if (sum > 0 && i > 35) break; }",
                "for (;; i++) { for (long j = i; j != 40; j++) state ^= state << 3; sum += StrictMath.exp(StrictMath.cos(StrictMath.pow(unit(state), x + 0.1))); if (sum > 0 && i > 35) break; }");
        assertThat(LoopFuzzer.compare(loops, 0, 1, _ -> arguments(() -> 0, 0))).isEqualTo(loops.size());
    }

    private static void aliasesExceptionsAndOverflowsAreAsInPlainJava(int calls) throws Exception {
        try (var in = Objects.requireNonNull(HardLoops.class.getResourceAsStream("hard-loops.txt"))) {
            List<String> loops = new String(in.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> !line.isEmpty() && !line.startsWith("//"))
                    .map(loop -> loop.replace("heavy(", "Math.exp(-unit(i)) + Math.log(1 + unit(i + 1)) + ("))
                    .map(loop -> loop.replace("Math.", "StrictMath."))
                    .toList();
            assertThat(LoopFuzzer.compare(loops, 0, calls, seed -> new LoopArguments(seed).draw()))
                    .as("loops that ran in vectors")
                    .isEqualTo(loops.size());
        }
    }

    private static void zigguratsDrawTheJdksNumbersAndLeaveItsState(int calls) throws ReflectiveOperationException {
        List<String> loops = Stream.of(
                        "random.nextGaussian()",
                        "random.nextExponential()",
                        "random.nextGaussian(ds[i], x) - random.nextDouble()",
                        "random.nextExponential() - random.nextGaussian() - random.nextGaussian()",
                        "i % 3 == 0 ? random.nextGaussian() : unit(i)",
                        "((java.util.random.RandomGenerator) random).nextExponential()",
                        "new java.util.SplittableRandom(a + i).nextGaussian()",
                        "random.split().nextExponential()")
                .map(
                        draw -> "for (; i < to; i++) { double z = " + draw
                                + "; sum += StrictMath.exp(z / 4) + StrictMath.pow(2 + unit(i), z); } second = random.nextDouble();")
                .toList();
        assertThat(LoopFuzzer.compare(loops, 0, calls, seed -> new LoopArguments(seed).draw()))
                .as("loops that ran in vectors")
                .isEqualTo(loops.size());
    }

    private static void branchesThatAreNeverTakenMayUseUnfitObjects() throws ReflectiveOperationException {
        List<String> loops = Stream.of(
                        "for (int j = 0; j < 3; j++) second += i + j < 0 ? fresh.weights[j] : unit(i + j);",
                        "if (i < 0) fresh.next.hits++;",
                        "Object generator = own; if (i < 0) ((Cursor) generator).value++;")
                .map(use ->
                        "class Link { double[] weights; Link next; int hits; } for (; i < to; i++) { Link fresh = new Link(); second = 0; "
                                + use + " sum += StrictMath.exp(unit(i) + second); }")
                .toList();
        var _ = LoopFuzzer.compare(loops, 0, 1, _ -> arguments(() -> 0, 0));
    }

    private static void modelsGiveTheirPlainResultsAndCanMoveToAThreadWithoutKernels() throws Exception {
        LoadedProgram plain = LoadedProgram.ofResources("Models");
        LoadedProgram rewritten = LoopBenchmark.asInANode(plain);
        Set<String> vectorized = new TreeSet<>();
        for (Method model : LoopBenchmark.modelsOf(rewritten.loadClass(LoopBenchmark.CLASS))) {
            Object expected = call(plain.loadClass(LoopBenchmark.CLASS).getMethod(model.getName(), int.class));
            long before = Kernel.iterationsTaken();
            var context = ContinuationContext.beginSlice(() -> Kernel.iterationsTaken() > before, 1);
            Object result = call(model);
            if (context.suspending()) {
                vectorized.add(model.getName());
                Continuation frames = context.takeContinuation();
                var rest = new FutureTask<>(() -> ContinuationContext.current().resume(frames, rewritten.resumePoints));
                new ProgramThread(rest, "without kernels").start();
                result = rest.get();
            }
            assertThat(result).as(model.getName()).isEqualTo(expected);
        }
        assertThat(vectorized)
                .as("the models that yielded after a kernel had run")
                .contains(
                        "european",
                        "asian",
                        "barrier",
                        "compoundPoisson",
                        "pareto",
                        "windField",
                        "binarySearch",
                        "bootstrap",
                        "ziggurat",
                        "zigguratLanes",
                        "axpy",
                        "lanes");
    }

    private static Object call(Method model) throws ReflectiveOperationException {
        return model.invoke(model.getDeclaringClass().getConstructor().newInstance(), 200_000);
    }

    private static Object[] arguments(DoubleSupplier element, double sum) {
        double[] ds = DoubleStream.generate(element).limit(LENGTH).toArray();
        double[] es = DoubleStream.generate(element).limit(LENGTH).toArray();
        return new Object[] {ds, es, null, null, null, null, null, null, null, 0, LENGTH, sum, 1.0, 0.0, 1L, 0};
    }
}
