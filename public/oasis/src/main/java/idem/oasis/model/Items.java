package idem.oasis.model;

import idem.api.InvalidInputException;
import idem.oasis.tables.Folder;
import idem.oasis.tables.Numbering;
import idem.oasis.tables.Rows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * What is insured. An item is a coverage under one peril. The items of a coverage are next to each other.
 *
 * @param coverages each item's coverage, numbered from 0
 * @param values the insured value of each item's coverage
 */
public record Items(
        long[] ids, int[] coverages, double[] values, long[] cellIds, long[] vulnerabilityIds, long[] groupIds) {
    /** Far above any building in any currency, and so small that no sum of losses, or of their squares, overflows. */
    public static final double MAX_VALUE = 1e18;

    private record Item(long id, int coverage, double value, long cell, long vulnerability, long group) {}

    /**
     * Reads the tables in {@code directory}.
     *
     * @param sampled whether the losses will be drawn, and so need groups, and can't be of several buildings at once
     * @param isVulnerability whether the model knows a vulnerability's id
     */
    public static Items read(Folder folder, String directory, boolean sampled, Predicate<Long> isVulnerability) {
        Map<Long, Double> values = new LinkedHashMap<>();
        Rows rows = folder.open(directory + "coverages", "coverage_id", "coverage_id:n tiv:f")
                .filled();
        while (rows.next()) {
            rows.define(values, "coverage_id", rows.number("tiv", MAX_VALUE));
        }
        if (folder.has(directory + "coverage_buildings")) {
            countBuildings(
                    folder.open(directory + "coverage_buildings", "coverage_id", "coverage_id:i n_building:i"),
                    values,
                    sampled);
        }
        Numbering<Long> coverages = new Numbering<>();
        Map<Long, Item> byId = new LinkedHashMap<>();
        rows = folder.open(
                        directory + "items",
                        "item_id",
                        "item_id:i coverage_id:i areaperil_id:u vulnerability_id:i group_id:u")
                .filled();
        while (rows.next()) {
            if (!isVulnerability.test(rows.longInteger("vulnerability_id"))) {
                throw rows.mustBe("vulnerability_id", "in vulnerability.csv");
            }
            Item item = new Item(
                    rows.longInteger("item_id"),
                    coverages.add(rows.longInteger("coverage_id")),
                    rows.lookUp(values, "coverage_id", "coverages.csv"),
                    rows.longInteger("areaperil_id"),
                    rows.longInteger("vulnerability_id"),
                    sampled ? rows.longInteger("group_id") : 0);
            rows.define(byId, "item_id", item);
        }
        List<Item> items = new ArrayList<>(byId.values());
        items.sort(Comparator.comparingInt(Item::coverage));
        return new Items(
                items.stream().mapToLong(Item::id).toArray(),
                items.stream().mapToInt(Item::coverage).toArray(),
                items.stream().mapToDouble(Item::value).toArray(),
                items.stream().mapToLong(Item::cell).toArray(),
                items.stream().mapToLong(Item::vulnerability).toArray(),
                items.stream().mapToLong(Item::group).toArray());
    }

    /** {@return the value of all their coverages} */
    public double totalValue() {
        double total = 0;
        for (int item = 0; item < size(); item++) {
            total += item > 0 && coverages[item] == coverages[item - 1] ? 0 : values[item];
        }
        return total;
    }

    public int size() {
        return ids.length;
    }

    /** {@return the position of each id in an array} */
    public static Map<Long, Integer> positions(long[] ids) {
        Map<Long, Integer> positions = new HashMap<>();
        for (int position = 0; position < ids.length; position++) {
            positions.put(ids[position], position);
        }
        return positions;
    }

    /** Turns each coverage's value, which is one building's, into that of all its buildings. */
    private static void countBuildings(Rows rows, Map<Long, Double> values, boolean sampled) {
        Map<Long, Integer> counts = new HashMap<>();
        while (rows.next()) {
            rows.lookUp(values, "coverage_id", "coverages.csv");
            int count = rows.integer("n_building", Integer.MIN_VALUE, Integer.MAX_VALUE);
            if (count < 1 || (sampled && count > 1)) {
                throw rows.mustBe(
                        "n_building",
                        (sampled ? "1" : "positive") + ", since this program can't keep a coverage's buildings apart"
                                + " (have Oasis write the tables with --disaggregation items)");
            }
            rows.define(counts, "coverage_id", count);
        }
        for (Map.Entry<Long, Double> coverage : values.entrySet()) {
            Integer count = counts.get(coverage.getKey());
            if (count == null) {
                throw new InvalidInputException(rows.file(), "has no row with coverage_id " + coverage.getKey());
            }
            coverage.setValue(coverage.getValue() * count);
        }
    }
}
