package idem.examples.oasis;

import idem.api.Csv;
import idem.api.Input;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Reads what is insured. */
final class Portfolio {
    record Item(long id, long coverage, double insuredValue, long cell, long vulnerability) {}

    /** Far above any building in any currency, and so small that no sum of losses, or of their squares, overflows. */
    private static final double MAX_VALUE = 1e18;

    private Portfolio() {}

    static List<Item> read(Input input, Model model) {
        Map<Long, Double> values = new HashMap<>();
        Csv coverages = Csv.open(input, "portfolio/coverages.csv");
        while (coverages.next()) {
            Tables.define(values, coverages, "coverage_id", coverages.unsigned("tiv", MAX_VALUE));
        }
        Map<Long, Item> items = new LinkedHashMap<>();
        Csv rows = Csv.open(input, "portfolio/items.csv");
        while (rows.next()) {
            Item item = new Item(
                    rows.longInteger("item_id"),
                    rows.longInteger("coverage_id"),
                    Tables.lookUp(values, rows, "coverage_id", "coverages.csv"),
                    rows.longInteger("areaperil_id"),
                    model.vulnerability(rows));
            Tables.define(items, rows, "item_id", item);
        }
        return new ArrayList<>(items.values());
    }
}
