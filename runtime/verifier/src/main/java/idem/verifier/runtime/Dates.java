package idem.verifier.runtime;

import idem.verifier.heap.RawFields;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.TemporalQuery;
import java.util.Objects;

/** Replaces the {@code parse} methods of the values in {@code java.time}, so that they go through {@link DateParsing}. */
public final class Dates {
    private static final DateTimeFormatter YEAR = usualFormatter(Year.class);
    private static final DateTimeFormatter YEAR_MONTH = usualFormatter(YearMonth.class);
    private static final DateTimeFormatter MONTH_DAY = usualFormatter(MonthDay.class);

    private Dates() {}

    public static Instant instant(CharSequence text) {
        return parse(DateTimeFormatter.ISO_INSTANT, text, Instant::from);
    }

    public static LocalDate localDate(CharSequence text) {
        return localDate(text, DateTimeFormatter.ISO_LOCAL_DATE);
    }

    public static LocalDate localDate(CharSequence text, DateTimeFormatter formatter) {
        return parse(formatter, text, LocalDate::from);
    }

    public static LocalTime localTime(CharSequence text) {
        return localTime(text, DateTimeFormatter.ISO_LOCAL_TIME);
    }

    public static LocalTime localTime(CharSequence text, DateTimeFormatter formatter) {
        return parse(formatter, text, LocalTime::from);
    }

    public static LocalDateTime localDateTime(CharSequence text) {
        return localDateTime(text, DateTimeFormatter.ISO_LOCAL_DATE_TIME);
    }

    public static LocalDateTime localDateTime(CharSequence text, DateTimeFormatter formatter) {
        return parse(formatter, text, LocalDateTime::from);
    }

    public static OffsetTime offsetTime(CharSequence text) {
        return offsetTime(text, DateTimeFormatter.ISO_OFFSET_TIME);
    }

    public static OffsetTime offsetTime(CharSequence text, DateTimeFormatter formatter) {
        return parse(formatter, text, OffsetTime::from);
    }

    public static OffsetDateTime offsetDateTime(CharSequence text) {
        return offsetDateTime(text, DateTimeFormatter.ISO_OFFSET_DATE_TIME);
    }

    public static OffsetDateTime offsetDateTime(CharSequence text, DateTimeFormatter formatter) {
        return parse(formatter, text, OffsetDateTime::from);
    }

    public static ZonedDateTime zonedDateTime(CharSequence text) {
        return zonedDateTime(text, DateTimeFormatter.ISO_ZONED_DATE_TIME);
    }

    public static ZonedDateTime zonedDateTime(CharSequence text, DateTimeFormatter formatter) {
        return parse(formatter, text, ZonedDateTime::from);
    }

    public static Year year(CharSequence text) {
        return year(text, YEAR);
    }

    public static Year year(CharSequence text, DateTimeFormatter formatter) {
        return parse(formatter, text, Year::from);
    }

    public static YearMonth yearMonth(CharSequence text) {
        return yearMonth(text, YEAR_MONTH);
    }

    public static YearMonth yearMonth(CharSequence text, DateTimeFormatter formatter) {
        return parse(formatter, text, YearMonth::from);
    }

    public static MonthDay monthDay(CharSequence text) {
        return monthDay(text, MONTH_DAY);
    }

    public static MonthDay monthDay(CharSequence text, DateTimeFormatter formatter) {
        return parse(formatter, text, MonthDay::from);
    }

    private static <T> T parse(DateTimeFormatter formatter, CharSequence text, TemporalQuery<T> query) {
        return DateParsing.parse(Objects.requireNonNull(formatter, "formatter"), text, query);
    }

    private static DateTimeFormatter usualFormatter(Class<?> type) {
        try {
            return (DateTimeFormatter) RawFields.trustedLookup()
                    .findStaticVarHandle(type, "PARSER", DateTimeFormatter.class)
                    .get();
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this JDK's " + type + " is not that of Java 25", e);
        }
    }
}
