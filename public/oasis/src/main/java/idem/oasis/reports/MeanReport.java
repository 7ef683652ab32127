package idem.oasis.reports;

import idem.api.Publisher;
import idem.oasis.model.Losses;
import idem.oasis.model.Timeline;
import java.util.List;

/** The three tables of a run without samples: {@code KIND_elt.csv}, {@code KIND_aal.csv} and {@code KIND_ept.csv}. */
public record MeanReport(String kind, Timeline timeline, double[] returnPeriods) implements Report {
    @Override
    public void publish(List<EventLoss> losses, Publisher results) {
        Table events = new Table("EventId,Loss");
        for (EventLoss loss : losses) {
            if (loss.mean() > 0) {
                events.whole(loss.eventId()).sixPlaces(loss.mean()).endRow();
            }
        }
        results.publish(kind + "_elt.csv", events.bytes());

        PeriodLosses years = PeriodLosses.of(losses, PeriodLosses.byEvent(timeline), timeline.periods());
        Observations totals = years.observe(true, Losses.MEAN, 1);
        Table average = new Table("MeanLoss,SDLoss");
        average.sixPlaces(totals.mean()).sixPlaces(totals.deviation()).endRow();
        results.publish(kind + "_aal.csv", average.bytes());

        Table exceedance = new Table("EPType,ReturnPeriod,Loss");
        if (returnPeriods.length > 0) {
            for (boolean aggregate : new boolean[] {false, true}) {
                List<Observations.Point> curve =
                        years.observe(aggregate, Losses.MEAN, 1).exceedance(returnPeriods);
                for (Observations.Point point : curve) {
                    exceedance
                            .whole(aggregate ? 3 : 1)
                            .sixPlaces(point.returnPeriod())
                            .sixPlaces(point.loss())
                            .endRow();
                }
                for (Observations.Point point : curve) {
                    exceedance
                            .whole(aggregate ? 4 : 2)
                            .sixPlaces(point.returnPeriod())
                            .sixPlaces(point.tailMean())
                            .endRow();
                }
            }
        }
        results.publish(kind + "_ept.csv", exceedance.bytes());
    }
}
