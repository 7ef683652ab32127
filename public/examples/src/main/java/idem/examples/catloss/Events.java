package idem.examples.catloss;

import idem.api.Csv;
import idem.api.Input;

/** The columns of {@code events.csv}, by event. There are millions of rows, so they are not an object each. */
record Events(int[] years, int[] perils, double[] positions, double[] radii, double[] severities) {
    static Events read(Input input, Settings settings) {
        Csv rows = Csv.open(input, "events.csv", "event", "year", "peril", "position", "radius", "severity");
        int count = rows.remainingRows();
        Events events =
                new Events(new int[count], new int[count], new double[count], new double[count], new double[count]);
        for (int event = 0; rows.next(); event++) {
            events.readRow(rows, event, settings);
        }
        return events;
    }

    private void readRow(Csv rows, int event, Settings settings) {
        rows.integer("event", event, event);
        years[event] = rows.integer("year", 0, settings.years() - 1);
        if (event > 0 && years[event] < years[event - 1]) {
            throw rows.mustBe("year", "at least the previous event's " + years[event - 1]);
        }
        perils[event] = rows.integer("peril", 0, settings.perils() - 1);
        positions[event] = rows.unsigned("position", Settings.MAX_NUMBER);
        radii[event] = Settings.positive(rows, "radius", Settings.MAX_NUMBER);
        severities[event] = rows.unsigned("severity", Settings.MAX_NUMBER);
    }
}
