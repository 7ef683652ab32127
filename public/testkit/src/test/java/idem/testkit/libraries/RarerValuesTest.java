package idem.testkit.libraries;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.testkit.simulation.Simulation;
import idem.testkit.simulation.Subject;
import java.time.DayOfWeek;
import java.time.Duration;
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
import java.util.Arrays;
import java.util.BitSet;
import java.util.Currency;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import kotlin.Pair;
import kotlin.Triple;
import org.junit.jupiter.api.Test;

class RarerValuesTest {
    public record Times(
            LocalTime time,
            LocalDateTime local,
            OffsetTime offsetTime,
            OffsetDateTime offset,
            List<ZonedDateTime> zoned,
            Year year,
            YearMonth month,
            MonthDay day,
            Duration duration,
            Period period,
            List<ZoneId> zones,
            ZoneOffset shift) {}

    public record All(
            Times times,
            Currency currency,
            BitSet bits,
            EnumMap<DayOfWeek, List<Integer>> byDay,
            EnumSet<DayOfWeek> days,
            OptionalInt count,
            OptionalLong none,
            OptionalDouble zero,
            Pair<String, Triple<Integer, Long, Double>> pair) {
        static All sample() {
            ZoneId paris = ZoneId.of("Europe/Paris");
            ZoneOffset shift = ZoneOffset.ofHoursMinutes(-3, -30);
            LocalDateTime twice = LocalDateTime.of(2027, 10, 31, 2, 30, 0, 7);
            var times = new Times(
                    LocalTime.MAX,
                    LocalDateTime.MIN,
                    OffsetTime.of(LocalTime.NOON, shift),
                    OffsetDateTime.MAX,
                    List.of(twice.atZone(paris), twice.atZone(paris).withLaterOffsetAtOverlap(), twice.atZone(shift)),
                    Year.of(-44),
                    YearMonth.of(2027, 1),
                    MonthDay.of(2, 29),
                    Duration.ofNanos(-1),
                    Period.of(1, -14, 3),
                    List.of(paris, ZoneId.of("UTC"), ZoneOffset.UTC, ZoneId.of("GMT+1")),
                    shift);
            return new All(
                    times,
                    Currency.getInstance("JPY"),
                    BitSet.valueOf(new long[] {5, 0, -1}),
                    new EnumMap<>(Map.of(DayOfWeek.FRIDAY, List.of(1))),
                    EnumSet.noneOf(DayOfWeek.class),
                    OptionalInt.of(-1),
                    OptionalLong.empty(),
                    OptionalDouble.of(-0.0),
                    new Pair<>("a", new Triple<>(1, 2L, 3.0)));
        }
    }

    public interface Desk {
        Future<All> echo(All all, YearMonth[] months, BitSet[] sets);
    }

    public interface Clerk {
        void start(All all);
    }

    public static final class Echoes implements Program {
        @Override
        public void wire(Wiring wiring) {
            Desk desk = wiring.create("desk", Desk.class, (all, months, sets) -> {
                sets[0].set(months[0].getMonthValue());
                return Idem.task(same -> same, all);
            });
            Publisher results = wiring.publisher("all");
            All sent = All.sample();
            wiring.create("clerk", Clerk.class, all -> {
                        Future<All> reply =
                                desk.echo(all, new YearMonth[] {all.times().month()}, new BitSet[] {all.bits()});
                        reply.get().bits().clear();
                        results.publish(
                                "all",
                                Arrays.asList(reply.get(), reply.get().equals(All.sample()))
                                        .toString());
                    })
                    .start(sent);
            sent.bits().clear();
            sent.byDay().clear();
            sent.days().add(DayOfWeek.MONDAY);
        }
    }

    @Test
    void theyArriveAsEqualCopiesOnBothExecutors() {
        assertThat(LibrariesTest.endOf(LibrariesTest.check(Echoes.class)))
                .isEqualTo(List.of(All.sample(), true).toString());
        assertThat(Simulation.runWithRoundTrips(new Subject(() -> LibrariesTest.check(Echoes.class)))
                        .violations())
                .isEmpty();
    }
}
