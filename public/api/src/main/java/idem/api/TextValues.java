package idem.api;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads dates, times and truth values from a field's text. The year comes first, since 01/02/2027 has two readings. */
final class TextValues {
    private static final String DATE = "(\\d{4})[-/](\\d\\d?)[-/](\\d\\d?)";
    private static final Pattern DAY = Pattern.compile(DATE + "(?:[T ]00:00(?::00(?:\\.0+)?)?Z?)?");
    private static final Pattern MOMENT =
            Pattern.compile(DATE + "(?:[T ](\\d\\d:\\d\\d(?::\\d\\d(?:\\.\\d{1,9})?)?) ?(Z|[-+][\\d:]+)?)?");

    private TextValues() {}

    static boolean isDate(String text) {
        return MOMENT.matcher(text).matches();
    }

    static LocalDate date(Table rows, String column) {
        try {
            return day(parts(DAY, rows.trimmed(column)));
        } catch (DateTimeException _) {
            throw rows.mustBe(column, "a date with its year first, such as 2027-01-31");
        }
    }

    static Instant instant(Table rows, String column) {
        try {
            Matcher parts = parts(MOMENT, rows.trimmed(column));
            return day(parts)
                    .atTime(parts.group(4) == null ? LocalTime.MIDNIGHT : LocalTime.parse(parts.group(4)))
                    .toInstant(parts.group(5) == null ? ZoneOffset.UTC : ZoneOffset.of(parts.group(5)));
        } catch (DateTimeException _) {
            throw rows.mustBe(column, "a date and a time, such as 2027-01-31 18:30:00");
        }
    }

    static boolean bool(Table rows, String column) {
        return switch (rows.trimmed(column).toLowerCase(Locale.ROOT)) {
            case "true", "1" -> true;
            case "false", "0" -> false;
            default -> throw rows.mustBe(column, "true or false");
        };
    }

    private static Matcher parts(Pattern form, String text) {
        Matcher parts = form.matcher(text);
        if (!parts.matches()) {
            throw new DateTimeException(text);
        }
        return parts;
    }

    private static LocalDate day(Matcher parts) {
        return LocalDate.of(
                Integer.parseInt(parts.group(1)), Integer.parseInt(parts.group(2)), Integer.parseInt(parts.group(3)));
    }
}
