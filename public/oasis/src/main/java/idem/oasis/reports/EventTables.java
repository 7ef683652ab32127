package idem.oasis.reports;

import idem.oasis.model.Losses;
import idem.oasis.model.Timeline;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** The samples, moments and quantiles of each event's loss: once for the event, or once for each period that it occurs in. */
final class EventTables {
    private static final int AFFECTED_RISKS = -4;
    private static final int ANALYTICAL_MEAN = -1;
    private static final List<Timeline.Occurrence> ONCE = List.of(new Timeline.Occurrence(0, 0, 0, 0, 0, 0, 0));

    private final ResultTable.Format format;
    private final List<EventLoss> losses;
    private final boolean byPeriod;
    private final Map<Integer, List<Timeline.Occurrence>> occurrences;
    private final int periods;

    /** The decimal places that Oasis gives an amount, except in the tables of samples. */
    private final int places;

    EventTables(
            ResultTable.Format format,
            List<EventLoss> losses,
            boolean byPeriod,
            Map<Integer, List<Timeline.Occurrence>> occurrences,
            int periods) {
        this.format = format;
        this.losses = losses;
        this.byPeriod = byPeriod;
        this.occurrences = occurrences;
        this.periods = periods;
        places = byPeriod ? 2 : 6;
    }

    ResultTable samples() {
        ResultTable table = table("SampleId,Loss,ImpactedExposure");
        for (EventLoss loss : losses) {
            double[] samples = loss.samples();
            for (Timeline.Occurrence when : occurrences(loss)) {
                if (!byPeriod && loss.risks() >= 0) {
                    sample(row(table, loss, when), AFFECTED_RISKS, loss.risks(), loss);
                }
                sample(row(table, loss, when), ANALYTICAL_MEAN, loss.mean(), loss);
                for (int sample = 0; sample < samples.length; sample++) {
                    if (samples[sample] > 0) {
                        sample(row(table, loss, when), sample + 1, samples[sample], loss);
                    }
                }
            }
        }
        return table;
    }

    ResultTable moments() {
        ResultTable table = table("SampleType," + (byPeriod ? "" : "EventRate,")
                + "ChanceOfLoss,MeanLoss,SDLoss,MaxLoss,FootprintExposure,MeanImpactedExposure,MaxImpactedExposure");
        for (EventLoss loss : losses) {
            double[] samples = loss.samples();
            Observations sampled = new Observations(samples, samples.length);
            double chance =
                    (double) Arrays.stream(samples).filter(sample -> sample > 0).count() / samples.length;
            for (Timeline.Occurrence when : occurrences(loss)) {
                if (!byPeriod || loss.mean() > 0) {
                    moment(row(table, loss, when).whole(1), 0, loss.mean(), 0, 1, loss);
                }
                if (samples.length > 0 && (!byPeriod || chance > 0)) {
                    moment(row(table, loss, when).whole(2), chance, sampled.mean(), sampled.deviation(), chance, loss);
                }
            }
        }
        return table;
    }

    ResultTable quantiles(double[] probabilities) {
        ResultTable table = table("Quantile,Loss");
        for (EventLoss loss : losses) {
            double[] samples = loss.samples();
            Observations sampled = new Observations(samples, samples.length);
            for (Timeline.Occurrence when : occurrences(loss)) {
                for (int i = 0; i < probabilities.length && samples.length > 0; i++) {
                    // Oasis gives a period's quantile two places, which would make 0.995 and 1 the same.
                    row(table, loss, when).decimal(probabilities[i], 6);
                    table.decimal(sampled.quantile(probabilities[i]), places).endRow();
                }
            }
        }
        return table;
    }

    private static void sample(ResultTable row, int id, double amount, EventLoss loss) {
        row.whole(id)
                .decimal(amount, 2)
                .decimal(amount > 0 ? loss.exposed() : 0, 2)
                .endRow();
    }

    private void moment(
            ResultTable row, double chance, double mean, double deviation, double impacted, EventLoss loss) {
        if (!byPeriod) {
            row.decimal(Double.NaN, places);
        }
        row.decimal(chance, byPeriod ? 4 : 6).decimal(mean, places).decimal(deviation, places);
        row.decimal(loss.columns()[Losses.LARGEST], places).decimal(loss.exposed(), places);
        row.decimal(impacted * loss.exposed(), places)
                .decimal(impacted > 0 ? loss.exposed() : 0, places)
                .endRow();
    }

    private List<Timeline.Occurrence> occurrences(EventLoss loss) {
        return byPeriod ? occurrences.getOrDefault(loss.event(), List.of()) : ONCE;
    }

    private ResultTable table(String columns) {
        return format.table((byPeriod ? "Period,PeriodWeight,EventId,Year,Month,Day,Hour,Minute" : "EventId")
                + ",SummaryId," + columns);
    }

    private ResultTable row(ResultTable table, EventLoss loss, Timeline.Occurrence when) {
        if (byPeriod) {
            table.whole(when.period()).decimal(1.0 / periods, 6).whole(loss.eventId());
            table.whole(when.year())
                    .whole(when.month())
                    .whole(when.day())
                    .whole(when.hour())
                    .whole(when.minute());
        } else {
            table.whole(loss.eventId());
        }
        return table.whole(loss.summaryId());
    }
}
