package idem.api;

import java.util.function.IntConsumer;

/**
 * Does the same arithmetic on each element of some arrays, several at a time where the processor can.
 *
 * <pre>{@code
 * Lanes.forEach(sums.length, lane -> sums[lane] += Math.sqrt(scale * squares[lane]));
 * }</pre>
 */
public final class Lanes {
    private Lanes() {}

    /**
     * Has exactly the effect of calling {@code kernel} with 0, 1 and so on up to {@code count - 1}, on any machine.
     *
     * <p>Nodes run most plain loops in vectors too. This is the way to insist: the check refuses a kernel unless all of
     * it can run in vectors. It must be a lambda that is written in the call. It may:
     *
     * <ul>
     *   <li>compute with any primitive type, and with nearly all of {@code Math}, but divide longs only by positive constants;
     *   <li>branch, loop, throw, and call methods that keep to the same rules;
     *   <li>read fields, and look up numbers in arrays that it does not change;
     *   <li>read and write {@code array[lane]} in arrays of ints, longs, floats and doubles.
     * </ul>
     */
    public static void forEach(int count, IntConsumer kernel) {
        for (int lane = 0; lane < count; lane++) {
            kernel.accept(lane);
        }
    }
}
