package idem.examples.oasis;

import idem.api.Csv;
import idem.api.Input;
import idem.api.InvalidInputException;
import java.util.List;
import java.util.Map;

/** Which tables may be there, and the two rules that every table's ids obey. */
final class Tables {
    /** Oasis applies each of these, in any of its formats, if it finds it. */
    private static final List<String> NOT_MODELLED = List.of(
            "periods",
            "lossfactors",
            "aggregate_vulnerability",
            "weights",
            "conditional_vulnerability",
            "item_adjustments",
            "complex_items");

    private Tables() {}

    /** Refuses a table that would change Oasis's losses, and that this model would pass over. */
    static void refuseOthers(Input input) {
        for (String file : input.files()) {
            String name = file.substring(file.lastIndexOf('/') + 1);
            for (String table : NOT_MODELLED) {
                if (name.startsWith(table + ".")) {
                    throw new InvalidInputException(
                            file, "would change the losses, and this model does not apply it; remove it to go without");
                }
            }
        }
    }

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
