package idem.engine.frames;

import idem.verifier.code.CodeCheck;
import idem.verifier.suspension.Suspendable;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;

/** Times the loops of the resource {@code Models.java}, for {@code scripts/bench-loops}. */
final class LoopBenchmark {
    static final String CLASS = "programs.Models";

    private static final int STEPS = 960_000;
    private static final int ROUNDS = 21;
    private static final long WARM_UP_NS = 700_000_000;

    private enum Mode {
        JAVA,
        SCALAR,
        VECTORS
    }

    private LoopBenchmark() {}

    /** Takes a mode and a pattern of names. It prints each name, the least CPU nanoseconds of a step, and a result. */
    public static void main(String[] arguments) throws Exception {
        var mode = Mode.valueOf(arguments[0]);
        LoadedProgram plain = LoadedProgram.ofResources("Models");
        Class<?> models = (mode == Mode.JAVA ? plain : asInANode(plain)).loadClass(CLASS);
        var all = new FutureTask<>(() -> {
            for (Method model : modelsOf(models)) {
                if (model.getName().matches(arguments[1])) {
                    time(model);
                }
            }
            return true;
        });
        var thread = new ProgramThread(all, "benchmark");
        if (mode == Mode.VECTORS) {
            thread.allowKernels();
        }
        thread.start();
        all.get();
    }

    static LoadedProgram asInANode(LoadedProgram plain) {
        return new LoadedProgram(
                Suspendable.transform(CodeCheck.check(CLASS, plain.classes::get).classes()));
    }

    static List<Method> modelsOf(Class<?> models) {
        return Stream.of(models.getMethods())
                .filter(method -> method.getReturnType() == double.class)
                .sorted(Comparator.comparing(Method::getName))
                .toList();
    }

    private static void time(Method model) throws ReflectiveOperationException {
        Object state = model.getDeclaringClass().getConstructor().newInstance();
        for (long endNs = cpuNs() + WARM_UP_NS; cpuNs() < endNs; ) {
            model.invoke(state, STEPS / 10);
        }
        state = model.getDeclaringClass().getConstructor().newInstance();
        long[] timesNs = new long[ROUNDS];
        double total = 0;
        for (int round = 0; round < ROUNDS; round++) {
            long startNs = cpuNs();
            total += (Double) model.invoke(state, STEPS);
            timesNs[round] = cpuNs() - startNs;
        }
        Arrays.sort(timesNs);
        System.out.printf("%s %.3f %a%n", model.getName(), (double) timesNs[0] / STEPS, total);
    }

    private static long cpuNs() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
