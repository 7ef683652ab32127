package idem.engine.blocks;

import java.util.Arrays;

/** Arrays whose lengths are powers of two, in a stack for each length. A <em>shift</em> is such a length's exponent. */
final class SpareArrays {
    private final long mostWords;
    private final int[][][] stacks = new int[Integer.SIZE][1][];
    private final int[] counts = new int[Integer.SIZE];
    private long words;

    SpareArrays(long mostWords) {
        this.mostWords = mostWords;
    }

    /** Removes the newest array of that length, or returns {@link BlockPool#NONE}. */
    int[] poll(int shift) {
        if (counts[shift] == 0) {
            return BlockPool.NONE;
        }
        int[] array = stacks[shift][--counts[shift]];
        stacks[shift][counts[shift]] = BlockPool.NONE;
        words -= array.length;
        return array;
    }

    void add(int[] array) {
        int shift = Integer.numberOfTrailingZeros(array.length);
        if (counts[shift] == stacks[shift].length) {
            stacks[shift] = Arrays.copyOf(stacks[shift], 2 * counts[shift]);
        }
        stacks[shift][counts[shift]++] = array;
        words += array.length;
    }

    boolean isOverfull() {
        return words > mostWords;
    }

    /** Removes an array of the length that takes most memory here. */
    int[] evict() {
        int bulkiest = 0;
        for (int shift = 1; shift < counts.length; shift++) {
            if ((long) counts[shift] << shift > (long) counts[bulkiest] << bulkiest) {
                bulkiest = shift;
            }
        }
        return poll(bulkiest);
    }
}
