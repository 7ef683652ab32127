package idem.verifier.vectorizer.driver;

import idem.verifier.vectorizer.x86.OrderedSum;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/** What a kernel's bytecode calls. */
final class Subroutines {
    private Subroutines() {}

    static long divide(long dividend, long divisor) {
        return divisor == 0 ? 0 : dividend / divisor;
    }

    static double divide(double dividend, double divisor) {
        return dividend / divisor;
    }

    static long remainder(long dividend, long divisor) {
        return divisor == 0 ? 0 : dividend % divisor;
    }

    static double remainder(double dividend, double divisor) {
        return dividend % divisor;
    }

    static boolean hasClass(@Nullable Object object, Class<?> type) {
        return object != null && object.getClass() == type;
    }

    /** With {@link Class#isInstance}, C2 guesses the object's class wrongly, and compiles the kernel again for each such test. */
    static boolean isInstance(@Nullable Object object, Class<?> type) {
        return object != null && type.isAssignableFrom(object.getClass());
    }

    static long addLongs(long start, long[] words, int column, int count) {
        long sum = start;
        for (int term = 0; term < count; term++) {
            sum += words[column + term];
        }
        return sum;
    }

    static long addInts(long start, long[] words, int column, int count) {
        return (int) addLongs(start, words, column, count);
    }

    /** A program may add a double to a float. Most terms are floats, which need no conversions of the sum. */
    static double addFloats(double start, long[] words, int column, int count) {
        float sum = (float) start;
        for (int index = 0; index < count; index++) {
            double term = Double.longBitsToDouble(words[column + index]);
            sum = (float) term == term ? sum + (float) term : (float) (sum + term);
        }
        return sum;
    }

    /** @param vectors an {@link OrderedSum} of this column, which starts from the word {@code parameter} */
    static double addDoubles(
            double start,
            long[] words,
            int column,
            int count,
            int parameter,
            MemorySegment segment,
            MethodHandle vectors)
            throws Throwable {
        double sum = start;
        int added = count & -OrderedSum.CHUNK;
        if (added > 0) {
            words[parameter] = Double.doubleToRawLongBits(sum);
            sum = Double.longBitsToDouble((long) vectors.invokeExact(segment, (long) added));
        }
        for (; added < count; added++) {
            sum += Double.longBitsToDouble(words[column + added]);
        }
        return sum;
    }
}
