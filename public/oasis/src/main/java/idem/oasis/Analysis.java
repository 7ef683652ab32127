package idem.oasis;

import idem.oasis.financial.Programme;
import idem.oasis.financial.Tree;
import idem.oasis.model.Portfolio;
import idem.oasis.reports.SummarySet;
import idem.oasis.sampling.Sampling;
import java.util.List;

/**
 * All that an event's losses depend on, but its hazard.
 *
 * @param programmes none, or the policies and then each step of reinsurance
 * @param trees totals of the ground-up losses, whose stages follow those of the programmes
 * @param columns how many of an event's columns are wanted, as {@link idem.oasis.model.Losses} numbers them
 * @param streamed whether each item's ground-up losses are a result
 */
public record Analysis(
        Portfolio portfolio,
        Sampling sampling,
        List<Programme> programmes,
        List<Tree> trees,
        List<SummarySet> summarySets,
        int columns,
        boolean streamed) {}
