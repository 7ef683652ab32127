package idem.oasis.reports;

import idem.api.Publisher;
import idem.oasis.model.Losses;
import idem.oasis.model.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The ORD tables of one summary set.
 *
 * @param prefix what the results' names begin with, such as {@code gul_S1_}
 * @param flags what {@code ord_output} asks for in the analysis settings
 * @param returnPeriods none if a curve is to have a point for each loss
 */
public record OrdReport(
        String prefix,
        Set<String> flags,
        int samples,
        Timeline timeline,
        double[] returnPeriods,
        double[] quantiles,
        SummaryInfo info)
        implements Report {
    /** The flags that can be set. */
    public static final String FLAGS = "[ep]lt_(sample|moment|quantile)|alt_period|return_period_file|parquet_format"
            + "|(psept|ept_(full_uncertainty|mean_sample|per_sample_mean))_[ao]ep";

    @Override
    public void publish(List<EventLoss> losses, Publisher results) {
        Map<Integer, List<Timeline.Occurrence>> occurrences = PeriodLosses.byEvent(timeline);
        for (boolean byPeriod : new boolean[] {false, true}) {
            EventTables tables = new EventTables(format(), losses, byPeriod, occurrences, timeline.periods());
            String kind = byPeriod ? "plt" : "elt";
            if (flags.contains(kind + "_sample")) {
                publish(results, "s" + kind, tables.samples());
            }
            if (flags.contains(kind + "_moment")) {
                publish(results, "m" + kind, tables.moments());
            }
            if (flags.contains(kind + "_quantile")) {
                publish(results, "q" + kind, tables.quantiles(quantiles));
            }
        }
        publishByPeriod(losses, occurrences, results);
        if (!info.summaries().isEmpty()) {
            results.publish(prefix + "summary-info" + format().ending, info.bytes(format()));
        }
    }

    private void publishByPeriod(
            List<EventLoss> losses, Map<Integer, List<Timeline.Occurrence>> occurrences, Publisher results) {
        Map<Integer, List<EventLoss>> bySummary = new TreeMap<>();
        for (EventLoss loss : losses) {
            bySummary.computeIfAbsent(loss.summaryId(), _ -> new ArrayList<>()).add(loss);
        }
        ResultTable averages = format().table("SummaryId,SampleType,MeanLoss,SDLoss");
        ExceedanceTables curves = new ExceedanceTables(format(), flags, samples, returnPeriods);
        for (List<EventLoss> summary : bySummary.values()) {
            PeriodLosses periods = PeriodLosses.of(summary, occurrences, timeline.periods());
            if (flags.contains("alt_period") && !periods.totals().isEmpty()) {
                average(averages, periods, 1, periods.observe(true, Losses.MEAN, 1));
                if (samples > 0) {
                    average(averages, periods, 2, periods.observe(true, Losses.FIRST_SAMPLE, samples));
                }
            }
            curves.add(periods);
        }
        if (flags.contains("alt_period")) {
            publish(results, "palt", averages);
        }
        if (flags.stream().anyMatch(flag -> flag.startsWith("ept_"))) {
            publish(results, "ept", curves.overall);
        }
        if (flags.stream().anyMatch(flag -> flag.startsWith("psept_"))) {
            publish(results, "psept", curves.bySample);
        }
    }

    private static void average(ResultTable table, PeriodLosses periods, int sampleType, Observations totals) {
        table.whole(periods.summaryId()).whole(sampleType);
        table.decimal(totals.mean(), 6).decimal(totals.deviation(), 6).endRow();
    }

    private void publish(Publisher results, String name, ResultTable table) {
        results.publish(prefix + name + format().ending, table.bytes());
    }

    private ResultTable.Format format() {
        return flags.contains("parquet_format") ? ResultTable.Format.PARQUET : ResultTable.Format.CSV;
    }
}
