package idem.api.spi;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import org.jspecify.annotations.Nullable;

/**
 * A column's values in some rows. They are in one of the first three arrays, and the other two are empty. A null is
 * {@link #NULL_LONG} or NaN there, so that only a reader who meets one of those need look further.
 *
 * @param objects strings, and the decimals and instants that may not fit in a long
 * @param nulls empty if there are none
 */
public record Values(
        long[] longs, double[] doubles, @Nullable Object[] objects, boolean[] nulls) {
    /** Stands in for a null among the longs. It may also be a value. */
    public static final long NULL_LONG = Long.MIN_VALUE;

    /** {@return values for no rows} */
    public static Values none() {
        return new Values(new long[0], new double[0], new Object[0], new boolean[0]);
    }

    /** {@return values as {@link #get} has given them} */
    public static Values boxed(@Nullable Object[] objects) {
        boolean[] nulls = new boolean[objects.length];
        for (int row = 0; row < nulls.length; row++) {
            nulls[row] = objects[row] == null;
        }
        return new Values(new long[0], new double[0], objects, nulls);
    }

    /** {@return whether a row has no value} */
    public boolean isNull(int row) {
        return nulls.length > 0 && nulls[row];
    }

    /** {@return a row's value, boxed as the class that its kind suggests} */
    public @Nullable Object get(int row, Field field) {
        if (isNull(row)) {
            return null;
        } else if (objects.length > 0) {
            return objects[row];
        }
        return switch (field.kind()) {
            case BOOL -> longs[row] != 0;
            case FLOAT -> (float) doubles[row];
            case DOUBLE -> doubles[row];
            case DECIMAL -> BigDecimal.valueOf(longs[row], field.scale());
            case DATE -> LocalDate.ofEpochDay(longs[row]);
            case TIMESTAMP -> {
                long perSecond = Math.powExact(10L, field.scale());
                long nanos = Math.floorMod(longs[row], perSecond) * (1_000_000_000 / perSecond);
                yield Instant.ofEpochSecond(Math.floorDiv(longs[row], perSecond), nanos);
            }
            default -> longs[row];
        };
    }

    /** {@return a row's value as CSV has it, where a null is empty} */
    public String text(int row, Field field) {
        return switch (get(row, field)) {
            case null -> "";
            case BigDecimal decimal -> decimal.toPlainString();
            case Object value -> value.toString();
        };
    }
}
