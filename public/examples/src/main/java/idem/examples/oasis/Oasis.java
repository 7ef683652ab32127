package idem.examples.oasis;

import idem.api.Program;
import idem.api.Wiring;
import idem.examples.common.Sizes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Reads {@code model/} and {@code portfolio/}, and publishes {@code {gul,il}_{elt,aal,ept}.csv}. The tables don't say how
 * many years the occurrences cover: it is 1,000 unless {@code settings.csv} sets {@code years}.
 */
public final class Oasis implements Program {
    @Override
    public void wire(Wiring wiring) {
        Tables.refuseOthers(wiring.input());
        int years = new Sizes(wiring.input(), "years").get("years", 2, 1000);
        Model model = new Model(wiring.input());
        Timeline timeline = Timeline.read(wiring.input(), model, years);
        List<Portfolio.Item> items = Portfolio.read(wiring.input(), model);
        Programme programme = new Programme(wiring.input(), items);

        Report groundUp = report(wiring, "gul", timeline);
        Report insured = report(wiring, "il", timeline);
        Map<Long, LossSink> coverages = coverages(wiring, items, programme.wire(wiring, insured), groundUp);
        List<Cell> cells = cells(wiring, model, items, coverages);
        // Last in the wiring order, so that a report serves its question about a batch after that batch's losses.
        wiring.create("catalogue", Catalogue.class, new PacedCatalogue(cells, List.of(groundUp, insured)))
                .release(Batch.count(timeline.eventIds().length));
    }

    private static Report report(Wiring wiring, String kind, Timeline timeline) {
        return wiring.create(kind, Report.class, new LossReport(kind, wiring.publisher(kind + "_*.csv"), timeline));
    }

    private static Map<Long, LossSink> coverages(
            Wiring wiring, List<Portfolio.Item> items, Map<Long, List<LossSink>> termsByItem, LossSink groundUp) {
        Map<Long, List<Portfolio.Item>> byCoverage = new LinkedHashMap<>();
        for (Portfolio.Item item : items) {
            byCoverage.computeIfAbsent(item.coverage(), _ -> new ArrayList<>()).add(item);
        }
        Map<Long, LossSink> coverages = new LinkedHashMap<>();
        for (List<Portfolio.Item> covered : byCoverage.values()) {
            List<List<LossSink>> terms = new ArrayList<>();
            for (Portfolio.Item item : covered) {
                terms.add(termsByItem.getOrDefault(item.id(), List.of()));
            }
            Portfolio.Item first = covered.getFirst();
            LossSink coverage = new Coverage(first.insuredValue(), groundUp, terms);
            coverages.put(first.coverage(), wiring.create("coverage-" + first.coverage(), LossSink.class, coverage));
        }
        return coverages;
    }

    private static List<Cell> cells(
            Wiring wiring, Model model, List<Portfolio.Item> items, Map<Long, LossSink> coverages) {
        Map<Long, Map<Long, List<Asset>>> byCellAndVulnerability = new LinkedHashMap<>();
        for (Portfolio.Item item : items) {
            Asset asset = new InsuredItem(item.insuredValue(), Objects.requireNonNull(coverages.get(item.coverage())));
            byCellAndVulnerability
                    .computeIfAbsent(item.cell(), _ -> new LinkedHashMap<>())
                    .computeIfAbsent(item.vulnerability(), _ -> new ArrayList<>())
                    .add(wiring.create("item-" + item.id(), Asset.class, asset));
        }
        Map<Long, List<Model.Hit>> footprint = model.footprint(wiring.input(), byCellAndVulnerability.keySet());
        List<Cell> cells = new ArrayList<>();
        for (Map.Entry<Long, Map<Long, List<Asset>>> cell : byCellAndVulnerability.entrySet()) {
            List<HazardCell.Exposure> exposures = new ArrayList<>();
            for (Map.Entry<Long, List<Asset>> alike : cell.getValue().entrySet()) {
                exposures.add(new HazardCell.Exposure(model.curve(alike.getKey()), alike.getValue()));
            }
            List<Model.Hit> hits = footprint.getOrDefault(cell.getKey(), List.of());
            cells.add(wiring.create("cell-" + cell.getKey(), Cell.class, new HazardCell(hits, exposures)));
        }
        return cells;
    }
}
