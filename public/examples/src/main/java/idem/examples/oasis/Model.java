package idem.examples.oasis;

import idem.api.Csv;
import idem.api.Input;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The events, where they strike, and what they do to each kind of building. Events are numbered in file order. */
final class Model {
    /** A row of the footprint. */
    record Hit(int event, int intensity, double probability) {}

    /** The mean damage ratio at each of some ascending intensities. Any other intensity does no damage. */
    record Curve(int[] intensities, double[] ratios) {
        double ratio(int intensity) {
            int index = Arrays.binarySearch(intensities, intensity);
            return index < 0 ? 0 : ratios[index];
        }
    }

    private static final String VULNERABILITY = "model/vulnerability.csv";
    private static final String FOOTPRINT = "model/footprint.csv";

    private final Map<Long, Integer> eventNumbers = new LinkedHashMap<>();
    private final Map<Long, Map<Integer, Double>> vulnerabilities = new HashMap<>();

    Model(Input input) {
        Csv events = Tables.openFilled(input, "model/events.csv");
        while (events.next()) {
            Tables.define(eventNumbers, events, "event_id", eventNumbers.size());
        }
        Map<Long, Double> damageBins = new HashMap<>();
        Csv bins = Tables.openFilled(input, "model/damage_bin_dict.csv");
        while (bins.next()) {
            Tables.define(damageBins, bins, "bin_index", ratio(bins));
        }
        Distributions damages =
                new Distributions(VULNERABILITY, "vulnerability_id", "intensity_bin_id", "damage_bin_id");
        Csv rows = Tables.openFilled(input, VULNERABILITY);
        while (rows.next()) {
            double damage = damages.add(rows) * Tables.lookUp(damageBins, rows, "damage_bin_id", "damage_bin_dict.csv");
            vulnerabilities
                    .computeIfAbsent(rows.longInteger("vulnerability_id"), _ -> new TreeMap<>())
                    .merge(intensity(rows), damage, Double::sum);
        }
        damages.requireWhole();
    }

    long[] eventIds() {
        long[] ids = new long[eventNumbers.size()];
        for (Map.Entry<Long, Integer> event : eventNumbers.entrySet()) {
            ids[event.getValue()] = event.getKey();
        }
        return ids;
    }

    /** {@return the number of the row's event, or -1 if it is not one of those to be run} */
    int event(Csv row) {
        return eventNumbers.getOrDefault(row.longInteger("event_id"), -1);
    }

    /** {@return the row's vulnerability id, which must be known} */
    long vulnerability(Csv row) {
        Tables.lookUp(vulnerabilities, row, "vulnerability_id", "vulnerability.csv");
        return row.longInteger("vulnerability_id");
    }

    Curve curve(long vulnerability) {
        Map<Integer, Double> points = vulnerabilities.getOrDefault(vulnerability, Map.of());
        Curve curve = new Curve(new int[points.size()], new double[points.size()]);
        int index = 0;
        for (Map.Entry<Integer, Double> point : points.entrySet()) {
            curve.intensities()[index] = point.getKey();
            curve.ratios()[index++] = point.getValue();
        }
        return curve;
    }

    /** Reads the hits on some cells, each cell's by ascending event. */
    Map<Long, List<Hit>> footprint(Input input, Set<Long> cells) {
        Map<Long, List<Hit>> hitsByCell = new HashMap<>();
        Distributions intensities = new Distributions(FOOTPRINT, "event_id", "areaperil_id", "intensity_bin_id");
        Csv rows = Tables.openFilled(input, FOOTPRINT);
        while (rows.next()) {
            long cell = rows.longInteger("areaperil_id");
            if (cells.contains(cell) && event(rows) >= 0) {
                hitsByCell
                        .computeIfAbsent(cell, _ -> new ArrayList<>())
                        .add(new Hit(event(rows), intensity(rows), intensities.add(rows)));
            }
        }
        intensities.requireWhole();
        for (List<Hit> hits : hitsByCell.values()) {
            hits.sort(Comparator.comparingInt(Hit::event));
        }
        return hitsByCell;
    }

    private static int intensity(Csv row) {
        return row.integer("intensity_bin_id", 0, Integer.MAX_VALUE);
    }

    /** Oasis also knows damage as an amount and in days. It takes type 0 for amounts if the bins go above 1. */
    private static double ratio(Csv bin) {
        if (bin.columns().contains("damage_type") && bin.integer("damage_type", 0, Integer.MAX_VALUE) > 1) {
            throw bin.mustBe("damage_type", "0 or 1, since this model knows damage only as a ratio");
        }
        if (bin.columns().contains("bin_to") && bin.number("bin_to") > 1) {
            throw bin.mustBe("bin_to", "at most 1, since this model knows damage only as a ratio");
        }
        return bin.unsigned("interpolation", 1);
    }
}
