package idem.engine.frames;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.spi.Activity;
import idem.api.spi.TaskActivity;
import idem.verifier.code.CheckedCode;
import idem.verifier.code.CodeCheck;
import idem.verifier.heap.StaticObjects;
import idem.verifier.runtime.kernel.Kernel;
import idem.verifier.suspension.Suspendable;
import java.lang.reflect.Method;
import java.util.Map;

/**
 * An object's copies of static state are part of what a spot check compares, so they must not show whether a kernel ran. This
 * runs in a JVM of its own, with the {@link LoopFuzzer}'s options.
 */
final class StaticsInLoops {
    private static final String CLASS = "programs.Tally";
    private static final String SOURCE = """
            package programs;
            public class Tally implements idem.api.Program {
                static final double[][] RATES = {{0.5, 2}};
                static double[] rates() { return RATES[0]; }
                public void wire(idem.api.Wiring wiring) { read(0); ignore(); org.apache.commons.math3.Outliers.count(0); }
                static final Object BASIS = new java.util.ArrayList<>(java.util.List.of("AM92"));
                static Object basis() { return BASIS; }
                static double whatever(double loss, Object context) { return loss; }
                public static double ignore() {
                    double sum = 0;
                    for (int i = 0; i < 1000; i++) sum += whatever(Math.exp(-0.001 * i), basis());
                    return sum;
                }
                public static double read(double limit) {
                    double sum = 0;
                    for (int i = 0; i < 1000; i++) {
                        double loss = Math.exp(-0.001 * i);
                        sum += loss > limit ? rates()[i & 1] : loss;
                    }
                    return sum;
                }
            }
            """;

    /** Only in such a library's package may code change static state. */
    private static final String LIBRARY = """
            package org.apache.commons.math3;
            public class Outliers {
                static final long[] SEEN = new long[1];
                public static long count(double limit) {
                    for (int i = 0; i < 1000; i++) if (Math.exp(-0.001 * i) > limit) SEEN[0]++;
                    return limit < 1 ? SEEN[0] : 0;
                }
            }
            """;

    private StaticsInLoops() {}

    public static void main(String[] arguments) throws ReflectiveOperationException {
        LoadedProgram plain = LoadedProgram.compile(Map.of("Tally", SOURCE, "Outliers", LIBRARY));
        CheckedCode checked = CodeCheck.check(CLASS, plain.classes::get);
        assertThat(checked.refusals()).isEmpty();
        var program = new LoadedProgram(Suspendable.transform(checked.classes()));
        var _ = StaticObjects.of(checked.classes(), program);
        ContinuationContext.beginSlice(() -> false, 1).allowKernels();
        onlyTheLoopMakesTheCopyThatItReads(program.loadClass(CLASS).getMethod("read", double.class));
        aReadWhoseValueIsUnusedMakesTheCopyToo(program.loadClass(CLASS).getMethod("ignore"));
        Method count = program.loadClass("org.apache.commons.math3.Outliers").getMethod("count", double.class);
        onlyTheLoopMakesTheCopyThatItChanges(count);
        onlyTheLoopMakesTheCopyThatItChanges(count);
        System.out.println("done");
    }

    private static void onlyTheLoopMakesTheCopyThatItReads(Method read) throws ReflectiveOperationException {
        var task = new TaskActivity();
        Activity.enter(task);
        read.invoke(null, 2.0);
        assertThat(task.statics).as("the copies, with no outlier").isNull();
        assertThat(read.invoke(null, 0.0)).isEqualTo(1250.0);
        assertThat(task.statics).as("the copies, once the table was read").isNotNull();
        long before = Kernel.iterationsTaken();
        assertThat(read.invoke(null, 0.0)).isEqualTo(1250.0);
        assertThat(Kernel.iterationsTaken() - before).isEqualTo(1000);
    }

    private static void aReadWhoseValueIsUnusedMakesTheCopyToo(Method ignore) throws ReflectiveOperationException {
        var task = new TaskActivity();
        Activity.enter(task);
        ignore.invoke(null);
        assertThat(task.statics).as("the copies, after an unused read").isNotNull();
        long before = Kernel.iterationsTaken();
        ignore.invoke(null);
        assertThat(Kernel.iterationsTaken() - before).isEqualTo(1000);
    }

    private static void onlyTheLoopMakesTheCopyThatItChanges(Method count) throws ReflectiveOperationException {
        var task = new TaskActivity();
        Activity.enter(task);
        count.invoke(null, 2.0);
        assertThat(task.statics).as("the copies, with no outlier").isNull();
        assertThat(count.invoke(null, 0.0)).isEqualTo(1000L);
        long before = Kernel.iterationsTaken();
        assertThat(count.invoke(null, 0.0)).isEqualTo(2000L);
        assertThat(Kernel.iterationsTaken() - before).isEqualTo(1000);
    }
}
