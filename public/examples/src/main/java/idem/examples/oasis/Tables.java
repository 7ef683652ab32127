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

    private static final List<String> READ = List.of(
            "settings",
            "model/events",
            "model/occurrence",
            "model/returnperiods",
            "model/footprint",
            "model/vulnerability",
            "model/damage_bin_dict",
            "portfolio/coverages",
            "portfolio/coverage_buildings",
            "portfolio/items",
            "portfolio/fm_programme",
            "portfolio/fm_policytc",
            "portfolio/fm_profile");

    /** These describe the others, or bear only on samples and on reports that this model does not write. */
    private static final List<String> HARMLESS = List.of(
            "intensity_bin_dict",
            "quantile",
            "correlations",
            "fm_xref",
            "gulsummaryxref",
            "fmsummaryxref",
            "gul_summary_map",
            "fm_summary_map",
            "account",
            "location",
            "keys",
            "keys-errors");

    private static final String ANY_TABLE = "(?i).*\\.(csv|tsv|bin|idx|parquet)([./].*)?";
    private static final String RESULTS_OR_REINSURANCE = "(.*/)?(expected|output|RI_[0-9]+)/.*";

    private Tables() {}

    /** Refuses every table that is neither read nor known to leave the losses as they are. */
    static void refuseOthers(Input input) {
        List<String> files = input.files();
        for (String file : files) {
            if (!file.matches(ANY_TABLE) || file.matches(RESULTS_OR_REINSURANCE)) {
                continue;
            }
            String table = file.replaceFirst("\\.(csv(\\.gz)?|(bin|idx)(\\.z)?|parquet)$", "");
            String name = table.substring(table.lastIndexOf('/') + 1);
            boolean plain = files.contains(table + ".csv");
            if (NOT_MODELLED.contains(name)) {
                throw new InvalidInputException(
                        file, "would change the losses, and this model does not apply it; remove it to go without");
            } else if (!READ.contains(table)) {
                if (!HARMLESS.contains(name)) {
                    throw new InvalidInputException(
                            file,
                            "is not a table that this model knows, and might change the losses; remove it to go without");
                }
            } else if (plain && file.endsWith(".csv.gz")) {
                throw new InvalidInputException(file, "is a second copy of " + table + ".csv; remove one of the two");
            } else if (!plain && !files.contains(table + ".csv.gz")) {
                throw new InvalidInputException(file, "is in a form that this model does not read; give it as CSV");
            }
        }
    }

    /** Opens a table without whose rows nothing could be lost. An export that failed often leaves only the header. */
    static Csv openFilled(Input input, String file) {
        Csv rows = Csv.open(input, file);
        if (rows.remainingRows() == 0) {
            throw new InvalidInputException(file, "has no rows, so every loss would be 0; export it again");
        }
        return rows;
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
