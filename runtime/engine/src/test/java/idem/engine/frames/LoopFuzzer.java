package idem.engine.frames;

import idem.verifier.code.CheckedCode;
import idem.verifier.code.CodeCheck;
import idem.verifier.runtime.kernel.Kernel;
import idem.verifier.suspension.Suspendable;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.SimpleRemapper;

/**
 * Calls {@link RandomLoops} with awkward arguments, both as a node would and as javac wrote them, in the interpreter. It
 * compares their results, arrays and exceptions, and suspends the node's at every poll.
 */
final class LoopFuzzer {
    /** What its JVM needs. */
    static final List<String> OPTIONS =
            List.of("-ea", "-Didem.kernels.eager=true", "-XX:CompileCommand=exclude,interpreted.*::*");

    private static final int BATCH = 100;
    private static final int CALLS = 8;

    private final Object interpreted;
    private final Object vectorized;
    private final LoadedProgram program;
    private final ContinuationContext context = ContinuationContext.beginSlice(() -> true, 1);

    private LoopFuzzer(List<String> loops) throws ReflectiveOperationException {
        SortedMap<String, byte[]> plain = LoadedProgram.compile(Map.of("Loops", RandomLoops.program(loops))).classes;
        CheckedCode checked = CodeCheck.check(RandomLoops.CLASS, plain::get);
        if (!checked.refusals().isEmpty()) {
            throw new AssertionError(checked.refusals());
        }
        program = new LoadedProgram(Suspendable.transform(checked.classes()));
        vectorized = program.loadClass(RandomLoops.CLASS).getConstructor().newInstance();
        interpreted = renamed(plain)
                .loadClass("interpreted." + RandomLoops.CLASS)
                .getConstructor()
                .newInstance();
        context.allowKernels();
    }

    /** Takes the first seed and the number of loops. It prints how many of them ran in vectors, and fails if any differs. */
    public static void main(String[] arguments) throws ReflectiveOperationException {
        long first = Long.parseLong(arguments[0]);
        long end = first + Long.parseLong(arguments[1]);
        int inVectors = 0;
        for (long seed = first; seed < end; seed += BATCH) {
            List<String> loops = LongStream.range(seed, Math.min(seed + BATCH, end))
                    .mapToObj(RandomLoops::loop)
                    .toList();
            inVectors += compare(loops, seed, CALLS, draw -> new LoopArguments(draw).draw());
        }
        System.out.println(inVectors);
    }

    /** {@return how many of the loops had a kernel that took some iterations} Their arguments come from successive seeds. */
    static int compare(List<String> loops, long firstSeed, int calls, LongFunction<Object[]> draw)
            throws ReflectiveOperationException {
        var fuzzer = new LoopFuzzer(loops);
        int inVectors = 0;
        for (int number = 0; number < loops.size(); number++) {
            long before = Kernel.iterationsTaken();
            try {
                fuzzer.compare(
                        "loop" + number,
                        new SplittableRandom(firstSeed + number).longs(calls).toArray(),
                        draw);
            } catch (ReflectiveOperationException | RuntimeException | AssertionError e) {
                throw new AssertionError("seed " + (firstSeed + number) + ": " + loops.get(number), e);
            }
            inVectors += Kernel.iterationsTaken() > before ? 1 : 0;
        }
        return inVectors;
    }

    private void compare(String name, long[] seeds, LongFunction<Object[]> draw) throws ReflectiveOperationException {
        Method plain = methodOf(interpreted, name);
        Method rewritten = methodOf(vectorized, name);
        for (long seed : seeds) {
            Object[] expectedArguments = draw.apply(seed);
            Object[] arguments = draw.apply(seed);
            Object expected = plain.invoke(interpreted, expectedArguments);
            Object result = rewritten.invoke(vectorized, arguments);
            while (context.suspending()) {
                result = context.resume(context.takeContinuation(), program.resumePoints);
            }
            requireEqual("the result", result, expected);
            for (int index = 0; index < arguments.length; index++) {
                requireEqual("argument " + index, arguments[index], expectedArguments[index]);
            }
        }
    }

    /** This tells the zeros apart, but not NaNs, just as a program can. */
    private static void requireEqual(String what, @Nullable Object actual, Object expected) {
        if (!Objects.deepEquals(actual, expected)) {
            throw new AssertionError(what + " is\n" + Arrays.deepToString(new Object[] {actual}) + " and not\n"
                    + Arrays.deepToString(new Object[] {expected}));
        }
    }

    private static Method methodOf(Object loops, String name) {
        return Stream.of(loops.getClass().getMethods())
                .filter(method -> method.getName().equals(name))
                .findAny()
                .orElseThrow();
    }

    private static LoadedProgram renamed(SortedMap<String, byte[]> classes) {
        Map<String, String> names = new HashMap<>();
        classes.keySet().stream()
                .map(name -> name.replace('.', '/'))
                .forEach(name -> names.put(name, "interpreted/" + name));
        SortedMap<String, byte[]> renamed = new TreeMap<>();
        classes.forEach((name, bytes) -> {
            var writer = new ClassWriter(0);
            new ClassReader(bytes).accept(new ClassRemapper(writer, new SimpleRemapper(Opcodes.ASM9, names)), 0);
            renamed.put("interpreted." + name, writer.toByteArray());
        });
        return new LoadedProgram(renamed);
    }
}
