package idem.oasis.reports;

import idem.api.Publisher;
import idem.oasis.model.Timeline;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The three tables of a run without samples: {@code KIND_elt.csv}, {@code KIND_aal.csv} and {@code KIND_ept.csv}. */
public record MeanReport(String kind, Timeline timeline, double[] returnPeriods) implements Report {
    @Override
    public void publish(List<EventLoss> losses, Publisher results) {
        CsvResult events = new CsvResult("EventId,Loss");
        Map<Integer, Double> byEvent = new HashMap<>();
        for (EventLoss loss : losses) {
            events.whole(loss.eventId()).sixPlaces(loss.mean()).endRow();
            byEvent.put(loss.event(), loss.mean());
        }
        results.publish(kind + "_elt.csv", events.bytes());

        double[] largest = new double[timeline.periods()];
        double[] totals = new double[timeline.periods()];
        for (Timeline.Occurrence occurrence : timeline.occurrences()) {
            double loss = byEvent.getOrDefault(occurrence.event(), 0.0);
            largest[occurrence.period() - 1] = Math.max(largest[occurrence.period() - 1], loss);
            totals[occurrence.period() - 1] += loss;
        }
        Observations years = new Observations(totals, totals.length);
        CsvResult average = new CsvResult("MeanLoss,SDLoss");
        average.sixPlaces(years.mean()).sixPlaces(years.deviation()).endRow();
        results.publish(kind + "_aal.csv", average.bytes());

        CsvResult exceedance = new CsvResult("EPType,ReturnPeriod,Loss");
        write(exceedance, 1, new Observations(largest, largest.length).at(returnPeriods));
        write(exceedance, 3, years.at(returnPeriods));
        results.publish(kind + "_ept.csv", exceedance.bytes());
    }

    /** Writes the losses as {@code type}, and then the tail means as the next. */
    private static void write(CsvResult table, int type, List<Observations.Point> curve) {
        for (Observations.Point point : curve) {
            table.whole(type)
                    .sixPlaces(point.returnPeriod())
                    .sixPlaces(point.loss())
                    .endRow();
        }
        for (Observations.Point point : curve) {
            table.whole(type + 1)
                    .sixPlaces(point.returnPeriod())
                    .sixPlaces(point.tailMean())
                    .endRow();
        }
    }
}
