package idem.oasis;

import idem.api.InvalidInputException;
import idem.api.Wiring;
import idem.oasis.financial.Programme;
import idem.oasis.financial.Tree;
import idem.oasis.model.Footprint;
import idem.oasis.model.Hazard;
import idem.oasis.model.Items;
import idem.oasis.model.Portfolio;
import idem.oasis.model.Timeline;
import idem.oasis.model.Vulnerabilities;
import idem.oasis.reports.MeanReport;
import idem.oasis.reports.SummarySet;
import idem.oasis.sampling.PerilRule;
import idem.oasis.sampling.Sampling;
import idem.oasis.tables.Folder;
import java.util.ArrayList;
import java.util.List;

/** Mean ground-up and insured losses from {@code model/} and {@code portfolio/}, with no samples and no settings. */
final class MeanRun {
    static final String PORTFOLIO = "portfolio/";

    private static final String MODEL = "model/";
    private static final Sampling NO_SAMPLES =
            new Sampling(0, Sampling.Generator.HYPERCUBE_ON_PHILOX, PerilRule.CAPPED_SUM, true, false, 0, false);

    private MeanRun() {}

    static void wire(Wiring wiring, Folder folder, String harmless) {
        Options options = new Options(wiring.input(), List.of(Options.YEARS), new ShownOptions());
        int years = options.years(folder.takes(MODEL + "occurrence", ".bin") ? 0 : 1000);
        long[] eventIds = Footprint.eventIds(folder, MODEL + "events");
        Timeline timeline = Timeline.read(folder, MODEL + "occurrence", eventIds, years, false);
        double[] returnPeriods =
                ModelRun.returnPeriods(folder.open(MODEL + "returnperiods", "return_period", ModelRun.RETURN_PERIODS));
        Vulnerabilities model = new Vulnerabilities(folder, MODEL, MODEL + "vulnerability", false);
        Items items = Items.read(folder, PORTFOLIO, false, model::knows);
        if (folder.has(PORTFOLIO + "coverage_buildings") && model.hasAmounts()) {
            throw new InvalidInputException(
                    PORTFOLIO + "coverage_buildings", "can't be applied to a model whose damage is an amount");
        }
        Portfolio portfolio = Portfolio.read(folder, PORTFOLIO, items, model, false);
        Programme policies = Programme.policies(folder, PORTFOLIO, items, false, false);
        List<Hazard> hazards = Footprint.read(folder, MODEL + "footprint", eventIds, portfolio.cellIds());
        folder.refuseUnread(harmless + "|.*/RI_\\d+/.*");
        options.report();

        // Trees add up in an order that stays the same from one version to the next, and so do the results' last
        // digits.
        List<Tree> trees = new ArrayList<>(List.of(Tree.ofCoverages(items)));
        policies.tree().ifPresent(trees::add);
        List<Programme> programmes = policies.tree().isPresent() ? List.of() : List.of(policies);
        List<SummarySet> sets = programmes.isEmpty()
                ? List.of(SummarySet.whole(1, 1), SummarySet.whole(2, 1))
                : List.of(SummarySet.whole(2, 1), SummarySet.whole(1, policies.outputIds().length));
        EventLoop loop =
                new EventLoop(wiring, new Analysis(portfolio, NO_SAMPLES, programmes, trees, sets, 1, false), hazards);
        loop.report("gul", 0, new MeanReport("gul", timeline, returnPeriods));
        loop.report("il", 1, new MeanReport("il", timeline, returnPeriods));
    }
}
