package idem.examples.catloss;

import idem.api.InputFile;
import idem.api.Split;
import idem.api.Table;
import java.util.List;

/** A cursor over {@code events.csv}, which checks each row. There are millions, so nobody keeps them. */
final class Events {
    private static final String[] COLUMNS = {"event", "year", "peril", "position", "radius", "severity"};
    private static final int SPLIT_BYTES = 4 << 20;

    private final Table rows;
    private final Settings settings;

    int year;
    int peril;
    double position;
    double radius;
    double severity;

    /** Takes the year of the event that comes before these rows, or 0. */
    Events(Table rows, Settings settings, int previousYear) {
        this.rows = rows;
        this.settings = settings;
        this.year = previousYear;
    }

    static Events open(InputFile file, Settings settings) {
        return new Events(Table.open(file, COLUMNS.clone()), settings, 0);
    }

    static List<Split> splits(InputFile file) {
        return Table.splits(file, SPLIT_BYTES, COLUMNS.clone());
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
