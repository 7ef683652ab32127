package idem.corpus;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.text.NumberFormat;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.chrono.ChronoLocalDate;
import java.time.format.DateTimeFormatter;
import java.time.temporal.TemporalField;
import java.time.temporal.WeekFields;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Programs that look for an address, a shared object or a setting of the JVM, where only the JDK's own code uses it. */
final class JdkInsides {
    private JdkInsides() {}

    static ChronoLocalDate dateIn(String calendar, String text) {
        Locale locale = Locale.forLanguageTag("en-u-ca-" + calendar);
        return DateTimeFormatter.ofPattern("uuuu/M/d").localizedBy(locale).parse(text, ChronoLocalDate::from);
    }

    static String failureOf(Runnable action) {
        try {
            action.run();
            return "none";
        } catch (RuntimeException e) {
            return e.getMessage();
        }
    }

    @Ends("result.txt = [")
    public static final class HashOfBuddhistPeriod extends Scenario {
        @Override
        public Object compute() {
            Object term = dateIn("buddhist", "2560/3/1").until(dateIn("buddhist", "2570/9/15"));
            return List.of(term.hashCode(), List.of(term).hashCode(), "%h".formatted(term));
        }
    }

    @Ends("Invalid value for DayOfWeek[WeekFields[SATURDAY,1]]")
    public static final class TwoBadFields extends Scenario {
        @Override
        public Object compute() {
            List<String> failures = new ArrayList<>();
            for (String country : List.of("US", "FR", "EG", "PT", "MV", "IR", "CN")) {
                var weekdayAndJulianDay = DateTimeFormatter.ofPattern("e/g", Locale.of("en", country));
                failures.add(failureOf(() -> LocalDate.parse("8/888888888888", weekdayAndJulianDay)));
            }
            failures.add(failureOf(() -> LocalTime.parse("77 88", DateTimeFormatter.ofPattern("HH ss"))));
            return failures;
        }
    }

    @Ends("{MonthOfYear=13, Year=2031}")
    public static final class FieldsListedByName extends Scenario {
        @Override
        public Object compute() {
            try {
                return YearMonth.parse("2031-13");
            } catch (DateTimeException e) {
                return e.getMessage();
            }
        }
    }

    @Ends("result.txt = [52, 7]")
    public static final class WeekFieldsAsKeys extends Scenario {
        @Override
        public Object compute() {
            Map<TemporalField, Integer> limits = new HashMap<>();
            limits.put(WeekFields.ISO.weekOfYear(), 52);
            limits.put(WeekFields.of(DayOfWeek.THURSDAY, 6).dayOfWeek(), 7);
            pause(0);
            return List.of(
                    limits.getOrDefault(WeekFields.ISO.weekOfYear(), 0),
                    limits.getOrDefault(WeekFields.of(DayOfWeek.THURSDAY, 6).dayOfWeek(), 0));
        }
    }

    @Ends("result.txt = [")
    public static final class SortWithATolerance extends Scenario {
        @Override
        public Object compute() {
            Comparator<Integer> roughly = (left, right) -> (left - right) / 3;
            List<Integer> sizes = new ArrayList<>(
                    IntStream.range(0, 29).map(i -> i * 11 % 29).boxed().toList());
            sizes.sort(roughly);
            return sizes;
        }
    }

    @Ends("result.txt = id yi")
    public static final class RenamedLanguages extends Scenario {
        @Override
        public Object compute() {
            return Locale.of("in") + " " + Locale.forLanguageTag("yi").getLanguage();
        }
    }

    @Ends("result.txt = [java.lang.ArrayIndexOutOfBoundsException: Index 0 out of bounds for length 0]")
    public static final class BadIndexQuotedWhenHot extends Scenario {
        static final class Shelf extends AbstractList<Integer> {
            private final int[] items = {};

            @Override
            public Integer get(int index) {
                return items[index];
            }

            @Override
            public int size() {
                return items.length;
            }
        }

        @Override
        public Object compute() {
            Set<String> wordings = new TreeSet<>();
            Shelf empty = new Shelf();
            for (int i = 0; i < 20_000; i++) {
                try {
                    empty.iterator().next();
                } catch (NoSuchElementException e) {
                    wordings.add(e.getMessage());
                }
            }
            return wordings;
        }
    }

    @Ends("result.txt = Aqtau Time, Aktau Time")
    public static final class ZoneNamedAfterItsParentLocale extends Scenario {
        @Override
        public Object compute() {
            var noon = ZonedDateTime.of(2031, 1, 9, 12, 0, 0, 0, ZoneId.of("Asia/Aqtau"));
            var name = DateTimeFormatter.ofPattern("vvvv");
            return noon.format(name.withLocale(Locale.ENGLISH)) + ", " + noon.format(name.withLocale(Locale.UK));
        }
    }

    @Ends("result-5 = [1’234.5]")
    public static final class RegionsOverriddenTogether extends Ensemble {
        @Override
        public Object compute(int member) {
            Locale locale = Locale.forLanguageTag(member % 2 == 0 ? "fr-u-rg-cazzzz" : "de-u-rg-chzzzz");
            Set<String> texts = new TreeSet<>();
            for (int i = 0; i < 2_000; i++) {
                texts.add(NumberFormat.getInstance(locale).format(1234.5));
            }
            return texts;
        }
    }

    @Ends("result-5 = ")
    public static final class FirstTemplatesTogether extends Ensemble {
        @Override
        public Object compute(int member) {
            var template =
                    DateTimeFormatter.ofLocalizedPattern("yM" + "M".repeat(member % 3) + (member < 3 ? "j" : "C"));
            return template.format(LocalDate.of(2031, 1, 9).atTime(15, 0));
        }
    }

    @Ends("result.txt = [true, true, true, true]")
    public static final class SharedObjectsAcrossAWait extends Scenario {
        private static List<Object> shared() {
            return List.of(
                    ByteBuffer.allocate(1).order(),
                    dateIn("japanese", "2031/1/9").getEra(),
                    OffsetDateTime.timeLineOrder(),
                    NumberFormat.getCurrencyInstance(Locale.UK));
        }

        @Override
        public Object compute() {
            List<Object> before = shared();
            pause(0);
            List<Object> after = shared();
            return IntStream.range(0, before.size())
                    .mapToObj(i -> before.get(i).equals(after.get(i)))
                    .toList();
        }
    }

    @Ends("result.txt = \uFFFDb")
    public static final class BadByteReadAfterAWait extends Scenario {
        @Override
        public Object compute() throws IOException {
            var reader = new InputStreamReader(new ByteArrayInputStream(new byte[] {-1, 'b'}));
            pause(0);
            return reader.readAllAsString();
        }
    }

    @Ends("result.txt = true")
    public static final class ParallelSortOfComparables extends Scenario {
        record Size(int value, int[] comparisons) implements Comparable<Size> {
            @Override
            public int compareTo(Size other) {
                comparisons[0]++;
                return Integer.compare(value, other.value);
            }
        }

        private static Size[] sizes() {
            int[] comparisons = {0};
            return IntStream.range(0, 10_000)
                    .mapToObj(i -> new Size(i * 7919 % 10_000, comparisons))
                    .toArray(Size[]::new);
        }

        @Override
        public Object compute() {
            Size[] parallel = sizes();
            Arrays.parallelSort(parallel);
            int comparisons = parallel[0].comparisons[0];
            Size[] sequential = sizes();
            Arrays.sort(sequential);
            return comparisons == sequential[0].comparisons[0];
        }
    }
}
