package idem.oasis;

import idem.oasis.financial.Calculator;
import idem.oasis.financial.Programme;
import idem.oasis.financial.Stage;
import idem.oasis.financial.Tree;
import idem.oasis.financial.TreeCalculator;
import idem.oasis.model.Hazard;
import idem.oasis.model.Losses;
import idem.oasis.reports.EventLoss;
import idem.oasis.reports.LossStream;
import idem.oasis.reports.Summariser;
import idem.oasis.reports.SummarySet;
import idem.oasis.sampling.GroundUp;
import java.util.ArrayList;
import java.util.List;

/** Some events, whose losses one task works out. */
public record Batch(Analysis analysis, List<Hazard> hazards) {
    /** Enough for loops over a row to run well, and few enough for the rows of a large event to stay in a cache. */
    private static final int COLUMNS_AT_ONCE = 32;

    /** Finding an item's row, nodes and summaries costs about as much as this many of its columns. */
    private static final int OVERHEAD_COLUMNS = 4;

    /** A task is given a copy of the analysis, so it should work out many losses for each item in that. */
    private static final int LOSSES_PER_ITEM = 1000;

    /** The losses of some events. */
    public record Outcome(List<List<EventLoss>> bySummarySet, List<LossStream.Part> stream) {}

    /** {@return the hazards, in batches of about equal cost} */
    static List<List<Hazard>> split(Analysis analysis, List<Hazard> hazards) {
        long enough = (long) LOSSES_PER_ITEM * analysis.portfolio().itemIds().length;
        List<List<Hazard>> batches = new ArrayList<>();
        long losses = enough;
        for (Hazard hazard : hazards) {
            if (losses >= enough) {
                batches.add(new ArrayList<>());
                losses = 0;
            }
            batches.getLast().add(hazard);
            losses += (long) hazard.items(analysis.portfolio()) * (analysis.columns() + OVERHEAD_COLUMNS);
        }
        return batches;
    }

    Outcome run() {
        int width = Math.min(analysis.columns(), COLUMNS_AT_ONCE);
        GroundUp groundUp = new GroundUp(analysis.portfolio(), analysis.sampling(), width);
        List<Losses> stages = new ArrayList<>(List.of(groundUp.losses()));
        List<Stage> calculators = new ArrayList<>();
        List<Calculator> reinsurance = new ArrayList<>();
        for (Programme programme : analysis.programmes()) {
            Calculator calculator = new Calculator(programme, stages.getLast());
            calculators.add(calculator);
            if (programme.net()) {
                reinsurance.add(calculator);
            }
            stages.add(calculators.getLast().outputs());
        }
        for (Tree tree : analysis.trees()) {
            calculators.add(new TreeCalculator(tree, groundUp.losses()));
            stages.add(calculators.getLast().outputs());
        }
        List<Summariser> summarisers = new ArrayList<>();
        for (SummarySet set : analysis.summarySets()) {
            summarisers.add(new Summariser(set, stages.get(set.stage()), reinsurance, analysis.columns()));
        }
        LossStream stream = new LossStream(analysis.portfolio(), groundUp, analysis.sampling());

        for (Hazard hazard : hazards) {
            groundUp.begin(hazard);
            for (Stage calculator : calculators) {
                calculator.begin();
            }
            for (Summariser summariser : summarisers) {
                summariser.begin(hazard);
            }
            for (int first = 0; first < analysis.columns(); first += width) {
                int count = Math.min(width, analysis.columns() - first);
                groundUp.compute(first, count);
                for (Stage calculator : calculators) {
                    calculator.compute(count);
                }
                for (Summariser summariser : summarisers) {
                    summariser.add(first, count);
                }
                if (analysis.streamed()) {
                    stream.add(first, count);
                }
            }
            if (analysis.streamed()) {
                stream.finish(hazard);
            }
        }
        return new Outcome(summarisers.stream().map(Summariser::all).toList(), stream.all());
    }
}
