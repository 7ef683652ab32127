package idem.engine.frames;

import static org.assertj.core.api.Assertions.assertThat;

import idem.verifier.code.CodeCheck;
import idem.verifier.runtime.kernel.Kernel;
import idem.verifier.suspension.Suspendable;
import idem.verifier.vectorizer.plan.Layout;
import java.lang.reflect.Method;
import java.util.List;
import org.assertj.core.api.SoftAssertions;

/**
 * Counts the work that kernels do for the loops in the resource {@code Wasteful.java}, and compares each result with plain Java's.
 * It runs in a JVM of its own, with {@link #OPTIONS}.
 */
final class WastefulLoops {
    /** Kernels are compiled at once, but rest as they do in a node. */
    static final String OPTIONS = "-Didem.kernels.eager=false -Didem.kernels.counted=true";

    private static final String CLASS = "programs.Wasteful";

    /** The most that a call can spend on one inner loop which never ends. */
    private static final long ABANDONED_CALL = Layout.FULL_TANK * 2L - Layout.OVERDRAFT;

    private record Counts(long iterations, long spent, long replaced) {
        static Counts now() {
            return new Counts(Kernel.iterationsTaken(), Kernel.workSpent(), Kernel.workReplaced());
        }

        Counts since(Counts before) {
            return new Counts(iterations - before.iterations, spent - before.spent, replaced - before.replaced);
        }
    }

    private final LoadedProgram plain = LoadedProgram.ofResources("Wasteful");
    private final LoadedProgram rewritten = new LoadedProgram(
            Suspendable.transform(CodeCheck.check(CLASS, plain.classes::get).classes()));
    private final SoftAssertions softly = new SoftAssertions();

    private WastefulLoops() {}

    public static void main(String[] arguments) throws ReflectiveOperationException {
        ContinuationContext.beginSlice(() -> false, 1000).allowKernels();
        var loops = new WastefulLoops();
        loops.aKernelThatSpinsPastTheEndOfASearchDoesSoOnce();
        loops.aKernelThatDoesNotPayIsSeldomCalled();
        loops.aLaneThatThrowsGoesNoFurther();
        loops.blocksAreAsShortAsTheRunsBetweenStops();
        loops.aKernelRestsAndComesBackAsTheDataChanges();
        loops.softly.assertAll();
        System.out.println("done");
    }

    private void aKernelThatSpinsPastTheEndOfASearchDoesSoOnce() throws ReflectiveOperationException {
        for (String loop : List.of("searchPastItsEnd", "searchInAPaddedTable")) {
            softly.assertThat(run(loop, 0, 100).spent).as(loop).isBetween(ABANDONED_CALL / 2, 2 * ABANDONED_CALL);
        }
    }

    private void aKernelThatDoesNotPayIsSeldomCalled() throws ReflectiveOperationException {
        // The numbers are the iterations of one case.
        requireSeldomCalled("oneLongLane", 512);
        requireSeldomCalled("seldomTakenBranch", 1000);
        requireSeldomCalled("shortInnerLoops", 8);
        requireSeldomCalled("earlyBreak", 1);
        requireSeldomCalled("rareArguments", 100);
    }

    private void requireSeldomCalled(String loop, long iterations) throws ReflectiveOperationException {
        int cases = 5000;
        softly.assertThat(run(loop, 0, cases).iterations).as(loop).isBetween(1L, cases * iterations / 20);
    }

    private void aLaneThatThrowsGoesNoFurther() throws ReflectiveOperationException {
        for (String loop :
                List.of("throwBeforeTheTest", "throwInACallee", "throwBeforeANestedLoop", "throwInANestedLoop")) {
            Counts counts = run(loop, 0, 20);
            softly.assertThat(counts.iterations).as(loop).isBetween(18_000L, 21_000L);
            softly.assertThat(counts.spent).as(loop).isLessThan(counts.replaced);
        }
    }

    private void blocksAreAsShortAsTheRunsBetweenStops() throws ReflectiveOperationException {
        Counts counts = run("waitingTime", 0, 2000);
        softly.assertThat(counts.iterations).as("waitingTime").isGreaterThan(2000 * 50);
        softly.assertThat(counts.spent).as("waitingTime").isLessThan(counts.replaced);
    }

    private void aKernelRestsAndComesBackAsTheDataChanges() throws ReflectiveOperationException {
        for (int round = 0; round < 2; round++) {
            softly.assertThat(run("changingData", 0, 500).iterations)
                    .as("while it pays")
                    .isGreaterThan(495_000);
            softly.assertThat(run("changingData", -100, 100).iterations)
                    .as("while it does not")
                    .isLessThan(2000);
        }
    }

    private Counts run(String loop, int firstCase, int cases) throws ReflectiveOperationException {
        Method expected = plain.loadClass(CLASS).getMethod(loop, int.class);
        Method actual = rewritten.loadClass(CLASS).getMethod(loop, int.class);
        Counts before = Counts.now();
        for (int which = firstCase; which < firstCase + cases; which++) {
            assertThat(actual.invoke(null, which)).as(loop).isEqualTo(expected.invoke(null, which));
        }
        return Counts.now().since(before);
    }
}
