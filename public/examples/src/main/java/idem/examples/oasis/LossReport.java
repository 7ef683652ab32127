package idem.examples.oasis;

import idem.api.Future;
import idem.api.Publisher;
import java.util.Arrays;

/** Publishes the event loss table, the average annual loss, and the exceedance probability table. */
final class LossReport implements Report {
    private final String kind;
    private final Publisher results;
    private final Timeline timeline;
    private final double[] lossByEvent;

    LossReport(String kind, Publisher results, Timeline timeline) {
        this.kind = kind;
        this.results = results;
        this.timeline = timeline;
        lossByEvent = new double[Batch.count(timeline.eventIds().length) * Batch.EVENTS];
    }

    @Override
    public void add(int batch, double[] losses) {
        for (int event = 0; event < losses.length; event++) {
            lossByEvent[batch * Batch.EVENTS + event] += losses[event];
        }
    }

    @Override
    public Future<Integer> reach(int batch) {
        return Future.of(batch);
    }

    @Override
    public void publish(int lastBatch) {
        double[] largest = new double[timeline.years()];
        double[] totals = new double[timeline.years()];
        for (Timeline.Occurrence occurrence : timeline.occurrences()) {
            double loss = lossByEvent[occurrence.event()];
            largest[occurrence.year()] = Math.max(largest[occurrence.year()], loss);
            totals[occurrence.year()] += loss;
        }
        results.publish(kind + "_elt.csv", eventLosses());
        results.publish(kind + "_aal.csv", average(totals));
        results.publish(
                kind + "_ept.csv", "EPType,ReturnPeriod,Loss\n" + exceedance(1, largest) + exceedance(3, totals));
    }

    private String eventLosses() {
        StringBuilder table = new StringBuilder("EventId,Loss\n");
        for (int event = 0; event < timeline.eventIds().length; event++) {
            if (lossByEvent[event] > 0) {
                table.append(String.format("%d,%.6f\n", timeline.eventIds()[event], lossByEvent[event]));
            }
        }
        return table.toString();
    }

    private static String average(double[] totals) {
        double mean = sumFrom(0, totals) / totals.length;
        double squares = 0;
        for (double total : totals) {
            squares += (total - mean) * (total - mean);
        }
        return String.format("MeanLoss,SDLoss\n%.6f,%.6f\n", mean, Math.sqrt(squares / (totals.length - 1)));
    }

    /** Gives the rows of {@code type}, the loss at each return period, and then of the next type, the mean from there up. */
    private String exceedance(int type, double[] byYear) {
        double[] ascending = byYear.clone();
        Arrays.sort(ascending);
        double years = ascending.length;
        StringBuilder losses = new StringBuilder();
        StringBuilder tailMeans = new StringBuilder();
        for (double period : timeline.returnPeriods()) {
            int rank = (int) Math.ceil(years / period);
            int index = ascending.length - rank;
            double loss = ascending[index];
            if (rank > 1) {
                double fraction = (period - years / rank) / (years / (rank - 1) - years / rank);
                loss += fraction * (ascending[index + 1] - loss);
            }
            losses.append(row(type, period, loss));
            tailMeans.append(row(type + 1, period, (sumFrom(index + 1, ascending) + loss) / rank));
        }
        return losses.toString() + tailMeans;
    }

    private static String row(int type, double period, double loss) {
        return String.format("%d,%.6f,%.6f\n", type, period, loss);
    }

    private static double sumFrom(int first, double[] amounts) {
        double sum = 0;
        for (int i = first; i < amounts.length; i++) {
            sum += amounts[i];
        }
        return sum;
    }
}
