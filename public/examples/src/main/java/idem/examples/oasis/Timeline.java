package idem.examples.oasis;

import idem.api.Csv;
import idem.api.Input;
import java.util.ArrayList;
import java.util.List;

/**
 * When the events occur, and how rare the years are that a report should describe.
 *
 * @param eventIds by event number
 */
record Timeline(long[] eventIds, int years, List<Occurrence> occurrences, List<Double> returnPeriods) {
    /** An event's number and a year, both from 0. An event may occur many times, or never. */
    record Occurrence(int event, int year) {}

    static Timeline read(Input input, Model model, int years) {
        List<Occurrence> occurrences = new ArrayList<>();
        Csv rows = Tables.openFilled(input, "model/occurrence.csv");
        while (rows.next()) {
            int year = rows.integer("period_no", 1, Integer.MAX_VALUE);
            if (year > years) {
                throw rows.mustBe("period_no", "at most " + years + " (for more, set years in settings.csv)");
            }
            if (model.event(rows) >= 0) {
                occurrences.add(new Occurrence(model.event(rows), year - 1));
            }
        }
        List<Double> returnPeriods = new ArrayList<>();
        Csv periods = Csv.open(input, "model/returnperiods.csv");
        while (periods.next()) {
            double period = periods.number("return_period");
            if (period < 1) {
                throw periods.mustBe("return_period", "at least 1");
            }
            if (period <= years) {
                returnPeriods.add(period);
            }
        }
        return new Timeline(model.eventIds(), years, occurrences, returnPeriods);
    }
}
