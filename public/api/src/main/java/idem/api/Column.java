package idem.api;

import idem.api.spi.Field;
import idem.api.spi.Field.Kind;

/** The name and type of a column that a {@link TableWriter} writes. Any column may hold nulls. */
public final class Column {
    private static final int DIGITS_IN_AN_INT = 9;
    private static final int DIGITS_IN_A_LONG = 18;
    private static final int DIGITS_IN_16_BYTES = 38;

    final Field field;

    private Column(String name, String type, Kind kind, int storage, int precision, int scale) {
        if (name.isBlank()) {
            throw new IllegalArgumentException("a column needs a name");
        }
        int width = storage == Field.FIXED_BYTES ? 16 : 0;
        this.field = new Field(name, type, kind, storage, width, precision, scale, true);
    }

    /** {@return a column of whole numbers of 32 bits} */
    public static Column int32(String name) {
        return new Column(name, "int32", Kind.INTEGER, Field.INT32, 0, 0);
    }

    /** {@return a column of whole numbers of 64 bits} */
    public static Column int64(String name) {
        return new Column(name, "int64", Kind.INTEGER, Field.INT64, 0, 0);
    }

    /** {@return a column of numbers that are rounded to the nearest {@code float}} */
    public static Column float32(String name) {
        return new Column(name, "float32", Kind.FLOAT, Field.FLOAT, 0, 0);
    }

    /** {@return a column of {@code double}s} */
    public static Column float64(String name) {
        return new Column(name, "float64", Kind.DOUBLE, Field.DOUBLE, 0, 0);
    }

    /** {@return a column of exact numbers with up to 38 digits, of which {@code scale} come after the point} */
    public static Column decimal(String name, int precision, int scale) {
        String type = "decimal(" + precision + "," + scale + ")";
        if (precision < 1 || precision > DIGITS_IN_16_BYTES || scale < 0 || scale > precision) {
            throw new IllegalArgumentException(name + " can't be " + type
                    + "; give it from 1 to 38 digits, and no more than that after the point");
        }
        int storage = precision <= DIGITS_IN_AN_INT
                ? Field.INT32
                : precision <= DIGITS_IN_A_LONG ? Field.INT64 : Field.FIXED_BYTES;
        return new Column(name, type, Kind.DECIMAL, storage, precision, scale);
    }

    /** {@return a column of strings} */
    public static Column text(String name) {
        return new Column(name, "text", Kind.TEXT, Field.BYTES, 0, 0);
    }

    /** {@return a column of dates} */
    public static Column date(String name) {
        return new Column(name, "date", Kind.DATE, Field.INT32, 0, 0);
    }

    /** {@return a column of instants, in whole microseconds} */
    public static Column timestamp(String name) {
        return new Column(name, "timestamp", Kind.TIMESTAMP, Field.INT64, 0, 6);
    }

    /** {@return a column of truth values} */
    public static Column bool(String name) {
        return new Column(name, "bool", Kind.BOOL, Field.BOOLEAN, 0, 0);
    }
}
