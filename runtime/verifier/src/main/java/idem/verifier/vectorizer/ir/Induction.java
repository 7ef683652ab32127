package idem.verifier.vectorizer.ir;

import org.jspecify.annotations.Nullable;

/**
 * A carried variable whose value in any iteration is known without running the earlier ones: a counter, or the state of a
 * linear congruential generator. Each iteration turns it into {@code (x * factor + addend) & mask}.
 *
 * @param addend an invariant, which is a constant unless the factor is 1
 * @param isInt whether that is then cast to an int
 */
public record Induction(long factor, Node addend, long mask, boolean isInt) {
    public static @Nullable Induction of(Node variable) {
        if (!variable.isCarried()) {
            return null;
        }
        boolean isInt = variable.next().is(Operation.LONG_TO_INT);
        Node step = variable.next().unwrapped();
        if (step.is(Operation.CONGRUENCE)) {
            return new Induction(
                    step.operand(1).value(), step.operand(2), step.operand(3).value(), isInt);
        }
        Node stride = variable.stride();
        return stride == null ? null : new Induction(1, stride, -1, isInt);
    }

    /** {@return a value after some iterations} It squares the step, and so takes logarithmic time. */
    public static long advance(long value, long factor, long addend, long mask, int iterations) {
        long result = value;
        long product = factor;
        long sum = addend;
        for (int left = iterations; left > 0; left >>= 1) {
            if ((left & 1) != 0) {
                result = (result * product + sum) & mask;
            }
            sum *= product + 1;
            product *= product;
        }
        return result;
    }
}
