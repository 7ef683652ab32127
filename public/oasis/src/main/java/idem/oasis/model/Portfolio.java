package idem.oasis.model;

import idem.api.InvalidInputException;
import idem.oasis.tables.Folder;
import idem.oasis.tables.Groups;
import idem.oasis.tables.Numbering;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The items, with as much of the model as they use. A cell is a place on the map under one peril: Oasis's "areaperil".
 *
 * @param exposureOf each item's kind
 * @param sources the item whose damage drives each item's, or -1
 */
public record Portfolio(
        long[] itemIds,
        int[] coverages,
        double[] values,
        int[] exposureOf,
        int[] sources,
        long[] cellIds,
        Groups itemsByCell,
        List<Exposure> exposures,
        List<Curve> curves,
        List<DamageBin> bins,
        Streams damageStreams,
        Streams hazardStreams) {
    private record Kind(int cell, long vulnerability, int source) {}

    public static Portfolio read(Folder folder, String directory, Items items, Vulnerabilities model, boolean sampled) {
        String table = directory + "correlations";
        Correlations correlations = folder.has(table) && (sampled || model.hasConditional())
                ? Correlations.read(folder, table, items)
                : Correlations.none(table + ".csv", items.size());
        Numbering<Long> cells = new Numbering<>();
        int[] cellOf = new int[items.size()];
        Arrays.setAll(cellOf, item -> cells.add(items.cellIds()[item]));

        int[] depths = depths(items, correlations, model);
        int[] sources = correlations.sources();
        Numbering<Kind> kinds = new Numbering<>();
        Numbering<Long> curveIds = new Numbering<>();
        List<Exposure> exposures = new ArrayList<>();
        int[] exposureOf = new int[items.size()];
        for (int item : Groups.of(depths, items.size(), items.size()).members()) {
            Kind kind = new Kind(
                    cellOf[item], items.vulnerabilityIds()[item], sources[item] < 0 ? -1 : exposureOf[sources[item]]);
            exposureOf[item] = kinds.add(kind);
            if (exposureOf[item] == exposures.size()) {
                Map<Long, Double> blend = model.blend(items.cellIds()[item], kind.vulnerability());
                exposures.add(new Exposure(
                        kind.cell(),
                        kind.vulnerability(),
                        kind.source(),
                        depths[item],
                        blend.keySet().stream().mapToInt(curveIds::add).toArray(),
                        blend.values().stream().mapToDouble(Double::doubleValue).toArray()));
            }
        }
        return new Portfolio(
                items.ids(),
                items.coverages(),
                items.values(),
                exposureOf,
                sources,
                IntStream.range(0, cells.size()).mapToLong(cells::key).toArray(),
                Groups.of(cellOf, items.size(), cells.size()),
                exposures,
                IntStream.range(0, curveIds.size())
                        .mapToObj(curve -> model.curve(curveIds.key(curve)))
                        .toList(),
                model.bins(),
                Streams.of(items.groupIds(), correlations.perilIds(), correlations.damage()),
                Streams.of(correlations.hazardGroupIds(), correlations.perilIds(), correlations.hazard()));
    }

    /** {@return whether a coverage could lose more than its value: it has several perils, or damage is not a ratio} */
    public boolean mayExceedAValue() {
        return IntStream.range(1, coverages.length).anyMatch(item -> coverages[item] == coverages[item - 1])
                || bins.stream().anyMatch(bin -> bin.unit() != DamageBin.Unit.RATIO);
    }

    private static int[] depths(Items items, Correlations correlations, Vulnerabilities model) {
        int[] sources = correlations.sources();
        int[] depths = new int[items.size()];
        for (int item = 0; item < depths.length; item++) {
            if (model.isConditional(items.vulnerabilityIds()[item]) != (sources[item] >= 0)) {
                throw new InvalidInputException(
                        correlations.file(),
                        "item_id " + items.ids()[item] + " must have a source_item_id if, and only if, its"
                                + " vulnerability_id is in conditional_vulnerability.csv");
            }
            for (int source = sources[item]; source >= 0; source = sources[source]) {
                if (++depths[item] == depths.length) {
                    throw new InvalidInputException(
                            correlations.file(), "the sources of item_id " + items.ids()[item] + " form a cycle");
                }
            }
        }
        return depths;
    }
}
