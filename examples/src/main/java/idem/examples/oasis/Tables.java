package idem.examples.oasis;

import idem.api.Csv;
import java.util.Map;

/** The two rules that every table's ids obey. */
final class Tables {
    private Tables() {}

    /** Files {@code value} under the id in {@code column}, which must be new. */
    static <T> void define(Map<Long, T> table, Csv row, String column, T value) {
        if (table.put(row.longInteger(column), value) != null) {
            throw row.mustBe(column, "unique");
        }
    }

    /** Finds the id in {@code column}, which must be in the table that {@code source} describes. */
    static <T> T lookUp(Map<Long, T> table, Csv row, String column, String source) {
        T value = table.get(row.longInteger(column));
        if (value == null) {
            throw row.mustBe(column, "in " + source);
        }
        return value;
    }
}
