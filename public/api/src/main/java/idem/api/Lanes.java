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
     * <p>The check refuses a kernel that could not be run in vectors. It must be a lambda that is written in the call, and
     * capture only {@code long[]}, {@code double[]}, {@code int}, {@code long} and {@code double}. It has no branch or
     * loop, and indexes arrays only by its lane. It may use:
     *
     * <ul>
     *   <li>on longs and ints, {@code + - * & | ^ ~ << >> >>>}, and {@code Math.min} and {@code max}, where a shift's count is a
     *       literal, or for a long also a captured int;
     *   <li>on doubles, {@code + - * /}, and {@code Math.min}, {@code max}, {@code abs} and {@code sqrt};
     *   <li>casts between integer types and to double, and {@code Double.longBitsToDouble};
     *   <li>the program's static methods that keep to the same rules.
     * </ul>
     */
    public static void forEach(int count, IntConsumer kernel) {
        for (int lane = 0; lane < count; lane++) {
            kernel.accept(lane);
        }
    }
}
