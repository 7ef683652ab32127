package idem.verifier.runtime;

import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.BitSet;
import java.util.Currency;
import java.util.List;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One of the JDK's less common values, as it travels. These share a tag, and {@code docs/receipt.md} lists their kinds.
 *
 * @param name of a zone or a currency, and otherwise empty
 */
@SuppressWarnings("ArrayRecordComponent")
public record JdkValue(int kind, long[] numbers, String name) {
    /** In the order of their kinds. An offset is a zone too. */
    public static final List<Class<?>> TYPES = List.of(
            LocalTime.class,
            LocalDateTime.class,
            OffsetTime.class,
            OffsetDateTime.class,
            ZonedDateTime.class,
            Year.class,
            YearMonth.class,
            MonthDay.class,
            Duration.class,
            Period.class,
            ZoneId.class,
            Currency.class,
            BitSet.class,
            OptionalInt.class,
            OptionalLong.class,
            OptionalDouble.class);

    /** {@return whether every instance of a class is such a value} */
    public static boolean covers(Class<?> type) {
        return TYPES.contains(type) || ZoneId.class.isAssignableFrom(type);
    }

    /** {@return the parts of a value, or null if it is of another class} */
    public static @Nullable JdkValue of(Object value) {
        return switch (value) {
            case LocalTime time -> of(0, "", time.toNanoOfDay());
            case LocalDateTime time -> of(1, "", dayOf(time), nanoOf(time));
            case OffsetTime time ->
                of(2, "", time.toLocalTime().toNanoOfDay(), time.getOffset().getTotalSeconds());
            case OffsetDateTime time -> of(3, "", time.toLocalDateTime(), time.getOffset());
            case ZonedDateTime time -> of(4, time.getZone().getId(), time.toLocalDateTime(), time.getOffset());
            case Year year -> of(5, "", year.getValue());
            case YearMonth month -> of(6, "", month.getYear(), month.getMonthValue());
            case MonthDay day -> of(7, "", day.getMonthValue(), day.getDayOfMonth());
            case Duration length -> of(8, "", length.toSeconds(), length.toNanosPart());
            case Period length -> of(9, "", length.getYears(), length.getMonths(), length.getDays());
            case ZoneId zone -> of(10, zone.getId());
            case Currency currency -> of(11, currency.getCurrencyCode());
            case BitSet bits -> of(12, "", bits.toLongArray());
            case OptionalInt number -> of(13, "", number.stream().asLongStream().toArray());
            case OptionalLong number -> of(14, "", number.stream().toArray());
            case OptionalDouble number ->
                of(15, "", number.stream().mapToLong(Double::doubleToLongBits).toArray());
            default -> null;
        };
    }

    /** {@return a value that equals the one that was taken apart} */
    public Object build() {
        return switch (kind) {
            case 0 -> LocalTime.ofNanoOfDay(numbers[0]);
            case 1 -> dateTime();
            case 2 -> OffsetTime.of(LocalTime.ofNanoOfDay(numbers[0]), offsetAt(1));
            case 3 -> OffsetDateTime.of(dateTime(), offsetAt(2));
            case 4 -> ZonedDateTime.ofLocal(dateTime(), ZoneId.of(name), offsetAt(2));
            case 5 -> Year.of(intAt(0));
            case 6 -> YearMonth.of(intAt(0), intAt(1));
            case 7 -> MonthDay.of(intAt(0), intAt(1));
            case 8 -> Duration.ofSeconds(numbers[0], numbers[1]);
            case 9 -> Period.of(intAt(0), intAt(1), intAt(2));
            case 10 -> ZoneId.of(name);
            case 11 -> Currency.getInstance(name);
            case 12 -> BitSet.valueOf(numbers);
            case 13 -> numbers.length == 0 ? OptionalInt.empty() : OptionalInt.of(intAt(0));
            case 14 -> numbers.length == 0 ? OptionalLong.empty() : OptionalLong.of(numbers[0]);
            case 15 ->
                numbers.length == 0 ? OptionalDouble.empty() : OptionalDouble.of(Double.longBitsToDouble(numbers[0]));
            default -> throw new IllegalStateException("no value of the JDK's has the kind " + kind);
        };
    }

    private static JdkValue of(int kind, String name, long... numbers) {
        return new JdkValue(kind, numbers, name);
    }

    private static JdkValue of(int kind, String name, LocalDateTime time, ZoneOffset offset) {
        return of(kind, name, dayOf(time), nanoOf(time), offset.getTotalSeconds());
    }

    private static long dayOf(LocalDateTime time) {
        return time.toLocalDate().toEpochDay();
    }

    private static long nanoOf(LocalDateTime time) {
        return time.toLocalTime().toNanoOfDay();
    }

    private LocalDateTime dateTime() {
        return LocalDateTime.of(LocalDate.ofEpochDay(numbers[0]), LocalTime.ofNanoOfDay(numbers[1]));
    }

    private ZoneOffset offsetAt(int index) {
        return ZoneOffset.ofTotalSeconds(intAt(index));
    }

    private int intAt(int index) {
        return (int) numbers[index];
    }
}
