package idem.engine.blocks;

import java.util.Arrays;

/** Arrays in a stack for each length. The lengths are the powers of two, and three more at even steps between each two of those. */
final class SpareArrays {
    private static final int STEP_BITS = 2;
    private static final int STEPS = 1 << STEP_BITS;

    private final long mostWords;
    private final int[][][] stacks = new int[STEPS * Integer.SIZE][1][];
    private final int[] counts = new int[stacks.length];
    private long words;

    SpareArrays(long mostWords) {
        this.mostWords = mostWords;
    }

    /** Returns the least of the lengths that has so many words, which must be 8 or more. */
    static int lengthFor(int words) {
        int step = Integer.highestOneBit(words) / STEPS;
        return (words + step - 1) & -step;
    }

    /** Removes the newest array of that length, or returns {@link BlockPool#NONE}. */
    int[] poll(int length) {
        return pop(stackOf(length));
    }

    void add(int[] array) {
        int stack = stackOf(array.length);
        if (counts[stack] == stacks[stack].length) {
            stacks[stack] = Arrays.copyOf(stacks[stack], 2 * counts[stack]);
        }
        stacks[stack][counts[stack]++] = array;
        words += array.length;
    }

    boolean isOverfull() {
        return words > mostWords;
    }

    /** Removes an array of the length that takes most memory here. */
    int[] evict() {
        int bulkiest = 0;
        long mostHeld = 0;
        for (int stack = 0; stack < counts.length; stack++) {
            long held = counts[stack] == 0 ? 0 : (long) counts[stack] * stacks[stack][0].length;
            if (held > mostHeld) {
                mostHeld = held;
                bulkiest = stack;
            }
        }
        return pop(bulkiest);
    }

    private int[] pop(int stack) {
        if (counts[stack] == 0) {
            return BlockPool.NONE;
        }
        int[] array = stacks[stack][--counts[stack]];
        stacks[stack][counts[stack]] = BlockPool.NONE;
        words -= array.length;
        return array;
    }

    private static int stackOf(int length) {
        int topBit = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(length);
        return STEPS * topBit + (length >> (topBit - STEP_BITS) & (STEPS - 1));
    }
}
