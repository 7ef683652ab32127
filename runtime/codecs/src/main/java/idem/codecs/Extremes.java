package idem.codecs;

import idem.api.spi.Field;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/** A chunk's least and greatest values, by which readers pass over it. Each {@code add} returns what it is given. */
final class Extremes {
    private static final int MAX_TEXT_BYTES = 256;

    private final Field field;
    private long nulls;
    private long leastLong = Long.MAX_VALUE;
    private long greatestLong = Long.MIN_VALUE;
    private double least = Double.POSITIVE_INFINITY;
    private double greatest = Double.NEGATIVE_INFINITY;
    private byte @Nullable [] first;
    private byte @Nullable [] last;

    Extremes(Field field) {
        this.field = field;
    }

    void addNull() {
        nulls++;
    }

    long add(long value) {
        leastLong = Math.min(leastLong, value);
        greatestLong = Math.max(greatestLong, value);
        return value;
    }

    /** A NaN sticks, and leaves the chunk without bounds, since readers differ on where it belongs. */
    double add(double value) {
        least = Math.min(least, value);
        greatest = Math.max(greatest, value);
        return value;
    }

    byte[] add(byte[] text) {
        first = first == null || Arrays.compareUnsigned(text, first) < 0 ? text : first;
        last = last == null || Arrays.compareUnsigned(text, last) > 0 ? text : last;
        return text;
    }

    Statistics statistics() {
        Statistics statistics = new Statistics().setNull_count(nulls);
        if (leastLong <= greatestLong) {
            statistics.setMin_value(stored(leastLong)).setMax_value(stored(greatestLong));
        } else if (least <= greatest) {
            // The format wants a bound of zero to take in both zeros.
            statistics
                    .setMin_value(stored(least == 0 ? -0.0 : least))
                    .setMax_value(stored(greatest == 0 ? 0.0 : greatest));
        } else if (first != null && last != null && Math.max(first.length, last.length) <= MAX_TEXT_BYTES) {
            statistics.setMin_value(first).setMax_value(last);
        }
        return statistics;
    }

    private byte[] stored(double value) {
        return stored(
                field.storage() == Field.FLOAT
                        ? (long) Float.floatToIntBits((float) value)
                        : Double.doubleToLongBits(value));
    }

    private byte[] stored(long bits) {
        byte[] bytes = ByteBuffer.allocate(Long.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(bits)
                .array();
        return field.storage() == Field.INT32 || field.storage() == Field.FLOAT
                ? Arrays.copyOf(bytes, Integer.BYTES)
                : bytes;
    }
}
