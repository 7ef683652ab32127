package idem.corpus;

import idem.api.Future;
import idem.api.Idem;
import java.io.ByteArrayOutputStream;
import java.io.PrintWriter;
import java.io.Serializable;
import java.io.StringWriter;
import java.text.MessageFormat;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.TemporalAdjusters;
import java.time.temporal.WeekFields;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.IntStream;

/** Places where the JDK or an executor once showed through. */
final class Corners {
    private Corners() {}

    @Gives("[/ by zero, or overflow]")
    public static final class HotOverflow extends Scenario {

        @Override
        public Object compute() {
            Set<String> messages = new TreeSet<>();
            for (int i = 0; i < 20_000; i++) {
                try {
                    Math.addExact(i % 2 * Integer.MAX_VALUE, i);
                } catch (ArithmeticException e) {
                    messages.add(e.getMessage());
                }
            }
            return messages;
        }
    }

    public static final class FieldsOfFailedParse extends Scenario {

        @Override
        public Object compute() {
            try {
                return LocalDateTime.parse("2020-01 5", DateTimeFormatter.ofPattern("yyyy-MM m"));
            } catch (DateTimeException e) {
                return e.getMessage() + e.getCause();
            }
        }
    }

    @Gives("Text '2020-01-01' could not be parsed: java.lang.ClassCastException: ")
    public static final class BadCastInAQuery extends Scenario {

        @Override
        public Object compute() {
            Object notText = this;
            try {
                return DateTimeFormatter.ISO_DATE.parse("2020-01-01", _ -> (String) notText);
            } catch (DateTimeException e) {
                return e.getMessage() + e.getCause();
            }
        }
    }

    public static final class BadPattern extends Scenario {

        @Override
        public Object compute() {
            try {
                return Pattern.compile("(a");
            } catch (IllegalArgumentException e) {
                return e.getMessage();
            }
        }
    }

    public static final class BadPatternOfTheProgramsOwn extends Scenario {

        @Override
        public Object compute() {
            return new PatternSyntaxException("no digit", "a+", 1).getMessage();
        }
    }

    public static final class IndexedLineBreak extends Scenario {

        @Override
        public Object compute() {
            return String.format("a%1$nb", 1);
        }
    }

    public static final class PrintedAddresses extends Scenario {

        @Override
        public Object compute() {
            var text = new StringWriter();
            try (var out = new PrintWriter(text)) {
                out.println(new int[0]);
            }
            return text + MessageFormat.format("{0} {1,time,HH}", new int[0], 0);
        }
    }

    public static final class BytesAsText extends Scenario {

        @Override
        public Object compute() throws Exception {
            var b = new ByteArrayOutputStream();
            b.write("é".getBytes());
            return "" + b;
        }
    }

    public static final class AddressesInJavaTime extends Scenario {

        @Override
        public Object compute() {
            return TemporalAdjusters.firstDayOfMonth() + " "
                    + WeekFields.ISO.dayOfWeek().hashCode() + new DateTimeException("late").hashCode();
        }
    }

    @Gives("true")
    public static final class MarkerOfReference extends Scenario {

        @Override
        public Object compute() {
            Object reference = echo;
            return reference instanceof Serializable;
        }
    }

    @Gives("[true, true]")
    public static final class ViewOfConstant extends Scenario {
        static final Map<String, Integer> LIMITS = Map.of("wind", 1);

        @Override
        public Object compute() {
            Object keys = LIMITS.keySet();
            Object identity = Function.identity();
            pause(1);
            return List.of(keys == LIMITS.keySet(), identity.equals(Function.identity()));
        }
    }

    @Gives("6")
    public static final class DefaultMethodOfReference extends Scenario {
        interface Pricer extends IntUnaryOperator {
            Future<Integer> price(int risk);

            @Override
            default int applyAsInt(int risk) {
                return 2 * risk;
            }
        }

        record Flat(int fee) implements Pricer {
            @Override
            public Future<Integer> price(int risk) {
                return Future.of(fee);
            }

            @Override
            public int applyAsInt(int risk) {
                return fee;
            }
        }

        @Override
        public Object compute() {
            return IntStream.range(0, 3)
                    .map(Idem.spawn(Pricer.class, Flat::new, 1))
                    .sum();
        }
    }
}
