package idem.codecs;

import idem.api.spi.Values;
import org.jspecify.annotations.Nullable;

/**
 * The arrays that a page is decoded into. They have room for its nulls, and are the previous page's if those have that
 * length, since those are still in the processor's cache. Only the one that is asked for is made.
 */
final class PageArrays {
    private final Values previous;
    private final int rows;
    private long[] longs = {};
    private double[] doubles = {};
    private @Nullable Object[] objects = {};

    PageArrays(Values previous, int rows) {
        this.previous = previous;
        this.rows = rows;
    }

    long[] longs() {
        if (longs.length < rows) {
            longs = previous.longs().length == rows ? previous.longs() : new long[rows];
        }
        return longs;
    }

    double[] doubles() {
        doubles = previous.doubles().length == rows ? previous.doubles() : new double[rows];
        return doubles;
    }

    /** {@return an array that takes the place of any longs} */
    @Nullable
    Object[] objects() {
        longs = new long[0];
        objects = new Object[rows];
        return objects;
    }

    /** {@return the values, once the first {@code count} have been moved apart to leave room for {@code nulls}} */
    Values spread(int count, boolean[] nulls) {
        for (int row = longs.length - 1, from = count - 1; row > from; row--) {
            longs[row] = nulls[row] ? Values.NULL_LONG : longs[from--];
        }
        for (int row = doubles.length - 1, from = count - 1; row > from; row--) {
            doubles[row] = nulls[row] ? Double.NaN : doubles[from--];
        }
        for (int row = objects.length - 1, from = count - 1; row > from; row--) {
            objects[row] = nulls[row] ? null : objects[from--];
        }
        return new Values(longs, doubles, objects, nulls);
    }
}
