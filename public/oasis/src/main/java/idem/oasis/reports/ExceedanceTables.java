package idem.oasis.reports;

import idem.oasis.model.Losses;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The exceedance probability table (EPT), and that by sample (PSEPT). */
final class ExceedanceTables {
    /** The flags' names for {@code EPCalc} 2, 3 and 4. Number 1, from the mean damage, comes with any of them. */
    private static final List<String> METHODS = List.of("full_uncertainty", "per_sample_mean", "mean_sample");

    final ResultTable overall;
    final ResultTable bySample;

    private final Set<String> flags;
    private final int samples;
    private final double[] returnPeriods;

    ExceedanceTables(ResultTable.Format format, Set<String> flags, int samples, double[] returnPeriods) {
        overall = format.table("SummaryId,EPCalc,EPType,ReturnPeriod,Loss");
        bySample = format.table("SummaryId,SampleId,EPType,ReturnPeriod,Loss");
        this.flags = flags;
        this.samples = samples;
        this.returnPeriods = returnPeriods;
    }

    /** Writes a curve's losses or tail means, with {@code keys} at the start of each row. */
    private static void write(
            ResultTable table, int[] keys, boolean aggregate, boolean tailMeans, List<Observations.Point> curve) {
        for (Observations.Point point : curve) {
            for (int key : keys) {
                table.whole(key);
            }
            table.whole((aggregate ? 3 : 1) + (tailMeans ? 1 : 0)).decimal(point.returnPeriod(), 6);
            table.decimal(tailMeans ? point.tailMean() : point.loss(), 6).endRow();
        }
    }

    void add(PeriodLosses periods) {
        for (int method = 1; method <= (samples > 0 ? 4 : 1); method++) {
            for (boolean aggregate : new boolean[] {false, true}) {
                if (isWanted(method, aggregate)) {
                    List<Observations.Point> curve = curve(observe(periods, method, aggregate), method > 1);
                    write(overall, new int[] {periods.summaryId(), method}, aggregate, false, curve);
                    write(overall, new int[] {periods.summaryId(), method}, aggregate, true, curve);
                }
            }
        }
        for (boolean aggregate : new boolean[] {false, true}) {
            if (flags.contains("psept" + suffix(aggregate))) {
                addBySample(periods, aggregate);
            }
        }
    }

    private void addBySample(PeriodLosses periods, boolean aggregate) {
        List<List<Observations.Point>> curves = new ArrayList<>();
        for (int sample = 0; sample < samples; sample++) {
            curves.add(curve(periods.observe(aggregate, Losses.FIRST_SAMPLE + sample, 1), true));
        }
        for (boolean tailMeans : new boolean[] {false, true}) {
            for (int sample = 0; sample < samples; sample++) {
                write(bySample, new int[] {periods.summaryId(), sample + 1}, aggregate, tailMeans, curves.get(sample));
            }
        }
    }

    /** Oasis does not keep samples of 0, so those alone make no curve. */
    private List<Observations.Point> curve(Observations losses, boolean sampled) {
        if (sampled && losses.ranked(1) == 0) {
            return List.of();
        }
        return returnPeriods.length == 0 ? losses.atEachLoss() : losses.reportedAt(returnPeriods);
    }

    private boolean isWanted(int method, boolean aggregate) {
        if (method == 1) {
            return isWanted(2, aggregate) || isWanted(3, aggregate) || isWanted(4, aggregate);
        }
        return flags.contains("ept_" + METHODS.get(method - 2) + suffix(aggregate));
    }

    private Observations observe(PeriodLosses periods, int method, boolean aggregate) {
        if (method <= 2) {
            return method == 1
                    ? periods.observe(aggregate, Losses.MEAN, 1)
                    : periods.observe(aggregate, Losses.FIRST_SAMPLE, samples);
        }
        // Method 3 takes the mean of the samples at each rank, and method 4 in each period.
        List<double[]> rows = aggregate ? periods.totals() : periods.largest();
        double[] means = new double[rows.size()];
        for (int column = Losses.FIRST_SAMPLE; column < Losses.FIRST_SAMPLE + samples; column++) {
            Observations sample = periods.observe(aggregate, column, 1);
            for (int row = 0; row < means.length; row++) {
                means[row] += (method == 3 ? sample.ranked(row + 1L) : rows.get(row)[column]) / samples;
            }
        }
        return new Observations(means, periods.periods());
    }

    private static String suffix(boolean aggregate) {
        return aggregate ? "_aep" : "_oep";
    }
}
