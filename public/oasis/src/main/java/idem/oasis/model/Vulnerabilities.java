package idem.oasis.model;

import idem.api.InvalidInputException;
import idem.oasis.tables.Distributions;
import idem.oasis.tables.Folder;
import idem.oasis.tables.Rows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A model's vulnerability functions: plain, blended from others, or conditional on another coverage's damage. */
public final class Vulnerabilities {
    private record Place(long cell, long vulnerability) {}

    private final List<DamageBin> bins;
    private final Map<Long, Map<Integer, double[]>> plain = new HashMap<>();
    private final Map<Long, Map<Integer, double[]>> conditional = new HashMap<>();
    private final Map<Long, List<Long>> aggregates = new HashMap<>();
    private final Map<Place, Double> weights = new HashMap<>();
    private final String weightsTable;

    /** Reads the tables in {@code directory}, of which the plain functions are in {@code table}. */
    public Vulnerabilities(Folder folder, String directory, String table, boolean sampled) {
        bins = DamageBin.read(folder, directory + "damage_bin_dict", sampled);
        if (folder.takes(table, ".bin") && folder.hasFile(table + ".idx")) {
            throw new InvalidInputException(
                    table + ".idx", "indexed vulnerabilities are not read; give the table as CSV or without an index");
        }
        String layout = "vulnerability_id:i intensity_bin_id:i damage_bin_id:i probability:f";
        readCurves(folder.open(table, "vulnerability_id", Integer.BYTES, layout).filled(), plain);
        if (folder.has(directory + "conditional_vulnerability")) {
            readCurves(
                    folder.open(directory + "conditional_vulnerability", "vulnerability_id", Integer.BYTES, layout),
                    conditional);
        }
        weightsTable = directory + "weights";
        if (folder.has(directory + "aggregate_vulnerability")) {
            readAggregates(folder.open(
                    directory + "aggregate_vulnerability",
                    "vulnerability_id",
                    "aggregate_vulnerability_id:i vulnerability_id:i"));
            readWeights(folder.open(weightsTable, "areaperil_id", "areaperil_id:u vulnerability_id:i weight:f"));
        }
    }

    public boolean knows(long id) {
        return plain.containsKey(id) || conditional.containsKey(id) || aggregates.containsKey(id);
    }

    public boolean hasAmounts() {
        return bins.stream().anyMatch(bin -> bin.unit() == DamageBin.Unit.AMOUNT);
    }

    List<DamageBin> bins() {
        return bins;
    }

    boolean hasConditional() {
        return !conditional.isEmpty();
    }

    boolean isConditional(long id) {
        return conditional.containsKey(id);
    }

    /** {@return the functions that make up a vulnerability in a cell, with their weights} */
    Map<Long, Double> blend(long cell, long id) {
        List<Long> parts = aggregates.get(id);
        if (parts == null) {
            return Map.of(id, 1.0);
        }
        double total = 0;
        for (long part : parts) {
            total += weights.getOrDefault(new Place(cell, part), 0.0);
        }
        if (total == 0) {
            throw new InvalidInputException(
                    weightsTable,
                    "gives no weight to any part of aggregate_vulnerability_id " + id + " in areaperil_id "
                            + Long.toUnsignedString(cell));
        }
        Map<Long, Double> blend = new LinkedHashMap<>();
        for (long part : parts) {
            blend.put(part, weights.getOrDefault(new Place(cell, part), 0.0));
        }
        return blend;
    }

    Curve curve(long id) {
        Map<Integer, double[]> points = conditional.getOrDefault(id, plain.getOrDefault(id, Map.of()));
        return new Curve(
                points.keySet().stream().mapToInt(Integer::intValue).toArray(),
                points.values().toArray(new double[0][]));
    }

    private void readCurves(Rows rows, Map<Long, Map<Integer, double[]>> curves) {
        Map<Long, Integer> binNumbers = new HashMap<>();
        for (int bin = 0; bin < bins.size(); bin++) {
            if (bins.get(bin).id() >= 0) {
                binNumbers.put((long) bins.get(bin).id(), bin);
            }
        }
        String intensity = rows.either(rows.either("intensity_bin_id", "intensity_bin_index"), "source_damage_bin");
        String damage = rows.either(rows.either("damage_bin_id", "damage_bin_index"), "damage_bin");
        Distributions distributions = new Distributions(rows, "vulnerability_id", intensity, damage);
        while (rows.next()) {
            long id = rows.longInteger("vulnerability_id");
            if (!curves.containsKey(id) && knows(id)) {
                throw rows.mustBe("vulnerability_id", "absent from vulnerability.csv");
            }
            double[] probabilities = curves.computeIfAbsent(id, _ -> new TreeMap<>())
                    .computeIfAbsent(rows.integer(intensity, 0, Integer.MAX_VALUE), _ -> new double[bins.size()]);
            probabilities[rows.lookUp(binNumbers, damage, "damage_bin_dict.csv")] = distributions.add(id);
        }
        distributions.requireWhole();
    }

    private void readAggregates(Rows rows) {
        while (rows.next()) {
            long id = rows.longInteger("aggregate_vulnerability_id");
            if (!aggregates.containsKey(id) && knows(id)) {
                throw rows.mustBe("aggregate_vulnerability_id", "the id of no other vulnerability");
            }
            rows.lookUp(plain, "vulnerability_id", "vulnerability.csv");
            List<Long> parts = aggregates.computeIfAbsent(id, _ -> new ArrayList<>());
            if (parts.contains(rows.longInteger("vulnerability_id"))) {
                throw rows.mustBe("vulnerability_id", "unique for its aggregate_vulnerability_id");
            }
            parts.add(rows.longInteger("vulnerability_id"));
        }
    }

    private void readWeights(Rows rows) {
        while (rows.next()) {
            Place place = new Place(rows.longInteger("areaperil_id"), rows.longInteger("vulnerability_id"));
            if (weights.put(place, rows.number(rows.either("weight", "count"), Items.MAX_VALUE)) != null) {
                throw rows.mustBe("vulnerability_id", "unique for its areaperil_id");
            }
        }
    }
}
