package idem.oasis.reports;

import idem.oasis.financial.Calculator;
import idem.oasis.model.Hazard;
import idem.oasis.model.Losses;
import idem.oasis.tables.Groups;
import idem.oasis.tables.Slots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Adds up one stage's losses by the summaries of one set, for one event after another. */
public final class Summariser {
    private final SummarySet set;
    private final Losses losses;
    private final List<Calculator> reinsurance;
    private final int columns;
    private final Slots summaries;
    private final Slots risks;
    private final double[] sums;
    private final List<EventLoss> all = new ArrayList<>();
    private Groups rows = new Groups(new int[1], new int[0]);

    /** Takes the steps of reinsurance too, for a set of ceded losses. */
    public Summariser(SummarySet set, Losses losses, List<Calculator> reinsurance, int columns) {
        this.reinsurance = reinsurance;
        this.set = set;
        this.losses = losses;
        this.columns = columns;
        summaries = new Slots(set.summaryIds().length);
        risks = new Slots(set.riskOf().length);
        sums = new double[losses.width];
    }

    /** Begins an event, once the stage's rows are chosen. */
    public void begin(Hazard hazard) {
        summaries.clear();
        risks.clear();
        int[] ids = losses.ids();
        int[] slotOf = new int[losses.rows()];
        for (int row = 0; row < slotOf.length; row++) {
            slotOf[row] = summaries.add(set.summaryOf()[ids[row]]);
        }
        rows = Groups.of(slotOf, slotOf.length, summaries.size());
        for (int slot = 0; slot < summaries.size(); slot++) {
            int summaryId = set.summaryIds()[summaries.thing(slot)];
            all.add(new EventLoss(hazard.event(), hazard.eventId(), summaryId, countRisks(slot), new double[columns]));
        }
    }

    /** Takes in the stage's values, which are {@code count} of the event's columns from {@code first} on. */
    public void add(int first, int count) {
        if (set.isCeded()) {
            reinsurance.forEach(step -> addCeded(step, first, count));
            return;
        }
        double[] values = losses.values();
        int[] members = rows.members();
        for (int slot = 0; slot < summaries.size(); slot++) {
            Arrays.fill(sums, 0);
            for (int member = rows.starts()[slot]; member < rows.starts()[slot + 1]; member++) {
                int at = members[member] * losses.width;
                for (int column = 0; column < count; column++) {
                    sums[column] += values[at + column];
                }
            }
            System.arraycopy(
                    sums, 0, all.get(all.size() - summaries.size() + slot).columns(), first, count);
        }
    }

    /** {@return the losses of all the events so far, but for those that could cost a summary nothing at all} */
    public List<EventLoss> all() {
        return all.stream()
                .filter(loss -> Arrays.stream(loss.columns()).anyMatch(column -> column > 0))
                .toList();
    }

    /** Every step has the same exposure before it, so, as in Oasis, a summary's exposed value is the largest of theirs. */
    private void addCeded(Calculator step, int first, int count) {
        for (int slot = 0; slot < summaries.size(); slot++) {
            double[] totals = all.get(all.size() - summaries.size() + slot).columns();
            for (int column = 0; column < count; column++) {
                double sum = 0;
                for (int member = rows.starts()[slot]; member < rows.starts()[slot + 1]; member++) {
                    sum += step.ceded(rows.members()[member], column);
                }
                int at = first + column;
                totals[at] = at == Losses.EXPOSED ? Math.max(totals[at], sum) : totals[at] + sum;
            }
        }
    }

    private int countRisks(int slot) {
        if (set.riskOf().length == 0) {
            return -1;
        }
        int before = risks.size();
        for (int member = rows.starts()[slot]; member < rows.starts()[slot + 1]; member++) {
            risks.add(set.riskOf()[losses.ids()[rows.members()[member]]]);
        }
        return risks.size() - before;
    }
}
