package idem.oasis.model;

import idem.api.InvalidInputException;
import idem.oasis.tables.BinaryRows;
import idem.oasis.tables.Folder;
import idem.oasis.tables.Rows;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * When the events occur. A period is usually a year.
 *
 * @param occurrences an event may occur many times, or never
 */
public record Timeline(int periods, List<Occurrence> occurrences) {
    /**
     * One occurrence.
     *
     * @param event the event's position among those that are run
     * @param period from 1
     */
    public record Occurrence(int event, int period, int year, int month, int day, int hour, int minute) {}

    /** The binary form counts days from this one. */
    private static final LocalDate DAY_ZERO = LocalDate.of(0, 3, 1);

    /**
     * Reads the occurrences of the events that are run.
     *
     * @param periods how many there are, which only the binary form says; 0 if the user has not said either
     * @param dated whether the dates are needed
     */
    public static Timeline read(Folder folder, String table, long[] eventIds, int periods, boolean dated) {
        int count = periods;
        if (folder.takes(table, ".bin")) {
            Rows header = BinaryRows.header(folder.file(table + ".bin"), "date_options:i periods:i");
            if (header.longInteger("date_options") != 1) {
                throw header.mustBe("date_options", "1, for whole days (for hours and minutes, give the table as CSV)");
            }
            count = header.integer("periods", 2, Integer.MAX_VALUE);
            if (periods != 0 && periods != count) {
                throw header.mustBe("periods", periods + ", like years in settings.csv");
            }
        }
        Rows rows = folder.open(table, "event_id", 2 * Integer.BYTES, "event_id:i period_no:i day:i")
                .filled();
        if (count == 0) {
            throw new InvalidInputException(
                    rows.file(), "does not say how many periods there are; set years in settings.csv");
        }
        Map<Long, Integer> events = Items.positions(eventIds);
        List<Occurrence> occurrences = new ArrayList<>();
        while (rows.next()) {
            int period = rows.integer("period_no", 1, Integer.MAX_VALUE);
            if (period > count) {
                throw rows.mustBe("period_no", "at most " + count + " (for more, set years in settings.csv)");
            }
            Integer event = events.get(rows.longInteger("event_id"));
            if (event != null) {
                occurrences.add(dated ? dated(rows, event, period) : new Occurrence(event, period, 0, 0, 0, 0, 0));
            }
        }
        return new Timeline(count, occurrences);
    }

    private static Occurrence dated(Rows row, int event, int period) {
        if (row.has("day")) {
            LocalDate date = DAY_ZERO.plusDays(row.longInteger("day"));
            return new Occurrence(event, period, date.getYear(), date.getMonthValue(), date.getDayOfMonth(), 0, 0);
        }
        return new Occurrence(
                event,
                period,
                row.integer("occ_year", Integer.MIN_VALUE, Integer.MAX_VALUE),
                row.integer("occ_month", 1, 12),
                row.integer("occ_day", 1, 31),
                row.has("occ_hour") ? row.integer("occ_hour", 0, 23) : 0,
                row.has("occ_minute") ? row.integer("occ_minute", 0, 59) : 0);
    }
}
