package idem.corpus;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.text.DecimalFormat;
import java.text.NumberFormat;
import java.time.LocalDate;
import java.time.Month;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.TextStyle;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Constant tables read through streams, and the text that a modeller makes of them. */
final class Reports {
    private Reports() {}

    public static final class NestedLiteral extends Scenario {
        static final Map<String, List<String>> PERILS = Map.of("EU", List.of("wind", "flood"), "US", List.of("quake"));

        @Override
        public Object compute() {
            Map<String, List<String>> by = new TreeMap<>();
            PERILS.forEach((r, ps) -> ps.forEach(
                    p -> by.computeIfAbsent(p, k -> new ArrayList<>()).add(r)));
            return by;
        }
    }

    public static final class MatrixCopiedByStream extends Scenario {
        static final double[][] MATRIX = {{1, 2}, {3, 4}};

        @Override
        public Object compute() {
            double[][] c = Arrays.stream(MATRIX).map(double[]::clone).toArray(double[][]::new);
            c[0][0] = 5;
            return Arrays.deepToString(c);
        }
    }

    public static final class MatrixSummedByStream extends Scenario {
        static final double[][] MATRIX = {{1, 2}, {3, 4}};

        @Override
        public Object compute() {
            double t = Arrays.stream(MATRIX).flatMapToDouble(Arrays::stream).sum();
            double[][] g = new double[2][2];
            g[1][1] = t;
            return Arrays.deepToString(g);
        }
    }

    public static final class KeysOfTable extends Scenario {
        static final Map<String, double[]> CURVES = Map.of("wind", new double[] {1});

        @Override
        public Object compute() {
            double[][] grid = new double[1][1];
            grid[0][0] = CURVES.get(new ArrayList<>(CURVES.keySet()).getFirst())[0];
            return grid[0][0];
        }
    }

    public static final class ConstantIterable extends Scenario {
        record Range(int a, int b) implements Iterable<Integer> {
            static final Range YEARS = new Range(0, 3);

            @Override
            public Iterator<Integer> iterator() {
                return IntStream.range(a, b).iterator();
            }
        }

        @Override
        public Object compute() {
            Map<Integer, List<Integer>> m = new TreeMap<>();
            Range.YEARS.forEach(
                    y -> m.computeIfAbsent(y % 2, k -> new ArrayList<>()).add(y));
            return m;
        }
    }

    public static final class ConstantNumberFormats extends Scenario {
        static final DecimalFormat FORMAT = new DecimalFormat("#,##0.00");

        static final NumberFormat PERCENT = NumberFormat.getPercentInstance(Locale.UK);

        @Override
        public Object compute() {
            return FORMAT.format(1234.5)
                    + FORMAT.format(3)
                    + FORMAT.format(new BigDecimal("2.555"))
                    + PERCENT.format(0.3);
        }
    }

    public static final class DateBesideLong extends Scenario {

        @Override
        public Object compute() {
            return String.format("%tF %,d", LocalDate.of(2020, 1, 2), 1234567L);
        }
    }

    public static final class ParsedWithQuery extends Scenario {

        @Override
        public Object compute() {
            var f = DateTimeFormatter.ofPattern("dd/MM/yyyy");
            return f.parse("01/02/2020", LocalDate::from).with(t -> t.plus(1, ChronoUnit.DAYS)) + " "
                    + LocalDate.from(f.parse("01/02/2020"))
                    + LocalDate.EPOCH.datesUntil(LocalDate.of(1970, 1, 3)).toList()
                    + Month.MAY.getDisplayName(TextStyle.SHORT, Locale.UK)
                    + YearMonth.of(2020, 2).atEndOfMonth().get(IsoFields.QUARTER_OF_YEAR);
        }
    }

    public static final class PrintedCsv extends Scenario {

        @Override
        public Object compute() {
            var text = new StringWriter();
            try (var out = new PrintWriter(text)) {
                out.println("a,b");
                out.printf("%d,%.2f%n", pause(1), 2.0);
                out.println(List.of(1));
            }
            return text.toString().lines().toList();
        }
    }

    public static final class AnnotatedParameters extends Scenario {
        @interface Unit {
            String value();
        }

        static double area(@Unit("m") double width, @Unit("m") double height) {
            return width * height;
        }

        @Override
        public Object compute() {
            return area(2, 3);
        }
    }

    public static final class EmptyListInList extends Scenario {
        @Override
        public Object compute() {
            return List.of(List.of(), List.of(1), List.of(2));
        }
    }

    public static final class ParserOfZoneNames extends Scenario {
        @Override
        public Object compute() {
            var format = DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm zzz", Locale.US);
            var parsed = ZonedDateTime.parse("2020-01-01 10:00 PST", format);
            pause(1);
            return ZonedDateTime.parse(format.format(parsed), format);
        }
    }

    public static final class ConstantZone extends Scenario {
        static final ZoneId PARIS = ZoneId.of("Europe/Paris");

        static final int[] YEARS = {2061, 2070};

        @Override
        public Object compute() {
            String first = LocalDate.of(YEARS[0], 1, 1).atStartOfDay(PARIS).toString();
            ZonedDateTime held = LocalDate.of(YEARS[1], 1, 1).atStartOfDay(PARIS);
            pause(1);
            return first + held.plusMonths(6);
        }
    }
}
