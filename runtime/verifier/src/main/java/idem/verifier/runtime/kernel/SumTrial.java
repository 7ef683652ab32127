package idem.verifier.runtime.kernel;

import java.lang.System.Logger.Level;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Races a sum in vectors against the same sum in scalars, which also makes the JIT compile both. Which is faster depends on
 * the processor, the operations, the loop's length and its terms, and on whether the JIT kept the vectors in registers.
 */
final class SumTrial {
    private static final int[] LENGTHS = {SumKernel.FEWEST_TURNS, 512, 2048, 8192};

    /** With pauses that grow by a millisecond each, these last for seven seconds. */
    private static final int ROUNDS = 120;

    private static final int RACES_IN_A_ROUND = 4;
    private static final long PAUSE_STEP_NS = 1_000_000;

    /** Vectors must take less than this share of the scalars' time. */
    private static final double MARGIN = 0.9;

    /** Where a real loop began. A pure function may be tried on any counters. */
    @SuppressWarnings("ArrayRecordComponent")
    record Call(double sum, int first, long[] captures) {}

    private final MethodHandle scalars;
    private final BlockSum vectors;
    private final LongSupplier clockNs;
    private final LongConsumer pauseNs;

    /** @param scalars is what a {@link ScalarSum} has defined */
    SumTrial(MethodHandle scalars, BlockSum vectors, LongSupplier clockNs, LongConsumer pauseNs) {
        this.scalars = scalars;
        this.vectors = vectors;
        this.clockNs = clockNs;
        this.pauseNs = pauseNs;
    }

    /**
     * Runs the trial, and returns whether the two always gave the same sum.
     *
     * @param verdicts is told after each round from what length vectors have been faster, by each side's best time
     */
    boolean run(Call call, IntConsumer verdicts) {
        long[] scalarNs = new long[LENGTHS.length];
        long[] vectorNs = new long[LENGTHS.length];
        Arrays.fill(scalarNs, Long.MAX_VALUE);
        Arrays.fill(vectorNs, Long.MAX_VALUE);
        try {
            for (int round = 0; round < ROUNDS; round++) {
                for (int race = 0; race < RACES_IN_A_ROUND * LENGTHS.length; race++) {
                    race(call, race % LENGTHS.length, scalarNs, vectorNs);
                }
                verdicts.accept(fewestTurns(scalarNs, vectorNs));
                pauseNs.accept(round * PAUSE_STEP_NS);
            }
            return true;
        } catch (Throwable e) {
            verdicts.accept(SumKernel.NEVER);
            System.getLogger(SumTrial.class.getName())
                    .log(Level.WARNING, "a loop stays scalar, since its trial in vectors failed: {0}", e.toString());
            return false;
        }
    }

    private void race(Call call, int distance, long[] scalarNs, long[] vectorNs) throws Throwable {
        int count = LENGTHS[distance];
        int first = Math.min(call.first(), Integer.MAX_VALUE - count);
        long startNs = clockNs.getAsLong();
        double right = (double) scalars.invokeExact(call.sum(), first, count, call.captures());
        long middleNs = clockNs.getAsLong();
        double sum = vectors.add(call.sum(), first, count, call.captures());
        vectorNs[distance] = Math.min(vectorNs[distance], clockNs.getAsLong() - middleNs);
        scalarNs[distance] = Math.min(scalarNs[distance], middleNs - startNs);
        if (Double.compare(sum, right) != 0) {
            throw new ArithmeticException("vectors gave " + sum + " and scalars " + right);
        }
    }

    private static int fewestTurns(long[] scalarNs, long[] vectorNs) {
        int fewest = SumKernel.NEVER;
        for (int distance = LENGTHS.length - 1;
                distance >= 0 && vectorNs[distance] < MARGIN * scalarNs[distance];
                distance--) {
            fewest = LENGTHS[distance];
        }
        return fewest;
    }
}
