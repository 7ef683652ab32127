package idem.examples.catloss;

import idem.api.InputFile;
import idem.api.Table;

/** A cursor over {@code events.csv}, which checks each row. There are millions, so nobody keeps them. */
final class Events {
    private final Table rows;
    private final Settings settings;

    int year;
    int peril;
    double position;
    double radius;
    double severity;

    Events(InputFile file, Settings settings) {
        this.rows = Table.open(file, "event", "year", "peril", "position", "radius", "severity");
        this.settings = settings;
    }

    /** Reads every event, since even the last may be invalid, and must be refused before any result. */
    static void check(InputFile file, Settings settings) {
        var events = new Events(file, settings);
        while (events.next()) {}
    }

    /** Moves to the next event, or returns false if there is none. */
    boolean next() {
        if (!rows.next()) {
            return false;
        }
        int id = (int) rows.row();
        int previousYear = year;
        rows.integer("event", id, id);
        year = rows.integer("year", 0, settings.years() - 1);
        if (year < previousYear) {
            throw rows.mustBe("year", "at least the previous event's " + previousYear);
        }
        peril = rows.integer("peril", 0, settings.perils() - 1);
        position = rows.unsigned("position", Settings.MAX_NUMBER);
        radius = Settings.positive(rows, "radius", Settings.MAX_NUMBER);
        severity = rows.unsigned("severity", Settings.MAX_NUMBER);
        return true;
    }
}
