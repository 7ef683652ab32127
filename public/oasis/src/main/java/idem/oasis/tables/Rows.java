package idem.oasis.tables;

import idem.api.InvalidInputException;
import java.util.Map;

/** A cursor over the rows of a table. Whatever it refuses, it refuses with the file, the row and the column. */
public abstract class Rows {
    private final boolean singlePrecision;

    Rows(boolean singlePrecision) {
        this.singlePrecision = singlePrecision;
    }

    /** {@return true after moving to the next row, or false if there is none} */
    public abstract boolean next();

    public abstract String file();

    /** {@return the current row's line in a CSV file, or its number in any other} */
    public abstract int line();

    public abstract boolean has(String column);

    public abstract long longInteger(String column);

    /** {@return an exception, to be thrown, that says what a field must be and what it is} */
    public abstract InvalidInputException mustBe(String column, String rule);

    abstract boolean hasMore();

    /** {@return a number as it is written, whatever the precision of the folder} */
    public abstract double exactNumber(String column);

    /** {@return a field without the spaces around it} */
    public String text(String column) {
        return Long.toString(longInteger(column));
    }

    /** {@return the name of a column that Oasis's versions and documents call by two} */
    public final String either(String column, String otherName) {
        return !has(column) && has(otherName) ? otherName : column;
    }

    public final int integer(String column, int min, int max) {
        long value = longInteger(column);
        if (value < min || value > max) {
            throw mustBe(column, "from " + min + " to " + max);
        }
        return (int) value;
    }

    /** {@return a number from 0 to {@code max}, in the precision of the folder} */
    public final double number(String column, double max) {
        double value = exactNumber(column);
        if (!(value >= 0 && value <= max)) {
            throw mustBe(column, "from 0 to " + max);
        }
        return singlePrecision ? (float) Math.min(value, Float.MAX_VALUE) : value;
    }

    /** Files {@code value} under the id in {@code column}, which must be new. */
    public final <T> void define(Map<Long, T> table, String column, T value) {
        if (table.put(longInteger(column), value) != null) {
            throw mustBe(column, "unique");
        }
    }

    /** Finds the id in {@code column}, which must be in the table that {@code source} describes. */
    public final <T> T lookUp(Map<Long, T> table, String column, String source) {
        T value = table.get(longInteger(column));
        if (value == null) {
            throw mustBe(column, "in " + source);
        }
        return value;
    }

    /** Refuses a table without rows, which is what an export that failed often leaves. */
    public final Rows filled() {
        if (!hasMore()) {
            throw new InvalidInputException(file(), "has no rows, so every loss would be 0; export it again");
        }
        return this;
    }
}
