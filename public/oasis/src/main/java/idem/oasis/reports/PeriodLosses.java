package idem.oasis.reports;

import idem.oasis.model.Timeline;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * One summary's largest loss and total in each period and column. Only the periods in which an event strikes are kept.
 *
 * @param periods how many there are, with those in which nothing happens
 * @param largest by period and column
 * @param totals by period and column
 */
record PeriodLosses(int summaryId, int periods, List<double[]> largest, List<double[]> totals) {
    /** Takes one summary's losses, and the occurrences of each event. */
    static PeriodLosses of(List<EventLoss> losses, Map<Integer, List<Timeline.Occurrence>> occurrences, int periods) {
        Map<Integer, double[]> largest = new TreeMap<>();
        Map<Integer, double[]> totals = new TreeMap<>();
        for (EventLoss loss : losses) {
            double[] columns = loss.columns();
            for (Timeline.Occurrence occurrence : occurrences.getOrDefault(loss.event(), List.of())) {
                double[] most = largest.computeIfAbsent(occurrence.period(), _ -> new double[columns.length]);
                double[] total = totals.computeIfAbsent(occurrence.period(), _ -> new double[columns.length]);
                for (int column = 0; column < columns.length; column++) {
                    most[column] = Math.max(most[column], columns[column]);
                    total[column] += columns[column];
                }
            }
        }
        int summaryId = losses.getFirst().summaryId();
        return new PeriodLosses(
                summaryId, periods, new ArrayList<>(largest.values()), new ArrayList<>(totals.values()));
    }

    static Map<Integer, List<Timeline.Occurrence>> byEvent(Timeline timeline) {
        Map<Integer, List<Timeline.Occurrence>> byEvent = new HashMap<>();
        for (Timeline.Occurrence occurrence : timeline.occurrences()) {
            byEvent.computeIfAbsent(occurrence.event(), _ -> new ArrayList<>()).add(occurrence);
        }
        return byEvent;
    }

    /** {@return the losses in {@code count} columns from {@code first} on, each counted as a period of its own} */
    Observations observe(boolean aggregate, int first, int count) {
        List<double[]> rows = aggregate ? totals : largest;
        double[] losses = new double[Math.multiplyExact(rows.size(), count)];
        for (int row = 0; row < rows.size(); row++) {
            System.arraycopy(rows.get(row), first, losses, row * count, count);
        }
        return new Observations(losses, (long) periods * count);
    }
}
