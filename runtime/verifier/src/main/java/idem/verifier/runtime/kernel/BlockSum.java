package idem.verifier.runtime.kernel;

import java.lang.invoke.MethodHandle;
import java.util.List;
import org.objectweb.asm.Type;

/**
 * Adds terms to a sum in blocks, with the bits that adding them one by one would give.
 *
 * @param block is what a {@link VectorSum} has defined
 * @param lanes how many terms its vectors hold
 */
record BlockSum(MethodHandle block, int lanes) {
    /** Smaller blocks cost more calls, and in larger ones each tie has more terms added one by one. */
    private static final int BLOCK = 256;

    private static final long EXPONENT = 0x7FF0_0000_0000_0000L;

    /** Far from subnormals and from overflow. */
    private static final double LEAST_BASE = 0x1p-900;

    private static final double GREATEST_BASE = 0x1p900;

    /** Just under 2, so that a lane's twin is still in the range if the sum is. */
    private static final double MOST_GROWTH = 0x1.fffffp0;

    static BlockSum compile(Type[] captures, List<Step> steps, VectorUnit unit) {
        return new BlockSum(new VectorSum(captures, steps, unit).define(VectorSum.TYPE), unit.lanes());
    }

    /** @param count a multiple of the lanes, by which {@code first} does not overflow */
    double add(double start, int first, int count, long[] captures) throws Throwable {
        double[] terms = new double[Math.min(BLOCK, count)];
        double sum = start;
        for (int done = 0; done < count; done += BLOCK) {
            int size = Math.min(BLOCK, count - done);
            double base = Double.longBitsToDouble(Double.doubleToRawLongBits(sum) & EXPONENT);
            double next = sum + (double) block.invokeExact(base, base * 0x1p-52, first + done, size, terms, captures);
            if (sum > LEAST_BASE && sum < GREATEST_BASE && next < base * MOST_GROWTH) {
                sum = next;
            } else {
                for (int term = 0; term < size; term++) {
                    sum += terms[term];
                }
            }
        }
        return sum;
    }
}
