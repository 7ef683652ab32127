package idem.examples.oasis;

import idem.api.Csv;
import idem.api.Input;
import idem.api.InvalidInputException;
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

    private static final String BUILDINGS = "portfolio/coverage_buildings.csv";

    private Portfolio() {}

    static List<Item> read(Input input, Model model) {
        Map<Long, Double> values = new LinkedHashMap<>();
        Csv coverages = Tables.openFilled(input, "portfolio/coverages.csv");
        while (coverages.next()) {
            Tables.define(values, coverages, "coverage_id", coverages.unsigned("tiv", MAX_VALUE));
        }
        if (input.files().contains(BUILDINGS) || input.files().contains(BUILDINGS + ".gz")) {
            countBuildings(Csv.open(input, BUILDINGS), values);
        }
        Map<Long, Item> items = new LinkedHashMap<>();
        Csv rows = Tables.openFilled(input, "portfolio/items.csv");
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

    /** Turns each coverage's value, which is one building's, into that of all its buildings. */
    private static void countBuildings(Csv rows, Map<Long, Double> values) {
        Map<Long, Integer> counts = new HashMap<>();
        while (rows.next()) {
            Tables.lookUp(values, rows, "coverage_id", "coverages.csv");
            int count = rows.integer("n_building", Integer.MIN_VALUE, Integer.MAX_VALUE);
            if (count < 1) {
                throw rows.mustBe("n_building", "positive, since this model can't give each building its own terms");
            }
            Tables.define(counts, rows, "coverage_id", count);
        }
        for (Map.Entry<Long, Double> coverage : values.entrySet()) {
            Integer count = counts.get(coverage.getKey());
            if (count == null) {
                throw new InvalidInputException(BUILDINGS, "has no row with coverage_id " + coverage.getKey());
            }
            coverage.setValue(coverage.getValue() * count);
        }
    }
}
