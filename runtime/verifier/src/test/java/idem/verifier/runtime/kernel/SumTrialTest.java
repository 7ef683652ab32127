package idem.verifier.runtime.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.objectweb.asm.Type;

/** Races two stand-ins, each of which advances the trial's clock by what it is said to cost. */
class SumTrialTest {
    private static final int SCALAR_TERM_NS = 100;

    private final List<Integer> verdicts = new ArrayList<>();
    private long nowNs;
    private int vectorTermNs = 1;
    private int vectorStartNs;
    private double vectorTerm = 1;

    @ParameterizedTest
    @CsvSource({"30, 0, 128", "30, 10000, 512", "30, 200000, 8192", "95, 0, 2147483647", "300, 0, 2147483647"})
    void vectorsAreUsedFromTheLengthAtWhichTheyAreClearlyFaster(int termNs, int startNs, int fewestTurns)
            throws ReflectiveOperationException {
        vectorTermNs = termNs;
        vectorStartNs = startNs;

        assertThat(runTrial()).isTrue();
        assertThat(verdicts).containsOnly(fewestTurns);
    }

    @Test
    void vectorsThatGiveAnotherSumAreNeverUsed() throws ReflectiveOperationException {
        vectorTerm = 2;

        assertThat(runTrial()).isFalse();
        assertThat(verdicts).containsExactly(SumKernel.NEVER);
    }

    @Test
    void aLoopIsLeftAloneUntilItHasDoneMuchWork() throws Throwable {
        var type = MethodType.methodType(SumKernel.class);
        var kernel =
                (SumKernel) SumKernel.link(MethodHandles.lookup(), "sum", type, "()V", "LANE 0\nLONG_TO_DOUBLE 0 0\n")
                        .getTarget()
                        .invokeExact();
        long turns = 0;
        while (kernel.turnsToTake(0, 100_001, Integer.MAX_VALUE) < 0) {
            turns += 100_000;
        }

        assertThat(turns).isBetween(1_000_000_000L, 10_000_000_000L);
        assertThat(kernel.turnsToTake(0, 100_001, Integer.MAX_VALUE))
                .as("turns taken by the call that starts the trial")
                .isZero();
    }

    /** The term is {@code i < 3 ? i : x < i ? i * i : x}, so the ways share the counter and one nests in the other. */
    @Test
    void theScalarSideTakesEachWayOfItsBranches() throws Throwable {
        List<Step> steps = Step.decode("""
                LANE 0
                LONG_CONSTANT 3
                LESS_LONG 0 1 2
                LONG_TO_DOUBLE 0 1
                LESS_DOUBLE 0 0 4
                MULTIPLY_DOUBLES 0 4 4
                SELECT_DOUBLE 0 5 6 0
                SELECT_DOUBLE 0 3 4 7
                """);
        MethodHandle sum =
                new ScalarSum(MethodHandles.lookup(), new Type[] {Type.DOUBLE_TYPE}, steps).define(ScalarSum.TYPE);

        assertThat((double) sum.invokeExact(100.0, 1, 5, new long[] {Double.doubleToLongBits(4.5)}))
                .isEqualTo(100 + 1 + 2 + 4.5 + 4.5 + 25);
        assertThat((double) sum.invokeExact(0.0, 2, 2, new long[] {Double.doubleToLongBits(Double.NaN)}))
                .isNaN();
    }

    double scalars(double sum, int first, int count, long[] captures) {
        nowNs += (long) count * SCALAR_TERM_NS;
        return sum + count;
    }

    double block(double base, double ulp, int first, int count, double[] terms, long[] captures) {
        nowNs += (long) count * vectorTermNs + (first == 0 ? vectorStartNs : 0);
        Arrays.fill(terms, vectorTerm);
        return Double.NaN;
    }

    private boolean runTrial() throws ReflectiveOperationException {
        MethodHandle scalars = MethodHandles.lookup().bind(this, "scalars", ScalarSum.TYPE);
        var vectors = new BlockSum(MethodHandles.lookup().bind(this, "block", VectorSum.TYPE), 8);
        return new SumTrial(scalars, vectors, () -> nowNs, _ -> {})
                .run(new SumTrial.Call(0, 0, new long[0]), verdicts::add);
    }
}
