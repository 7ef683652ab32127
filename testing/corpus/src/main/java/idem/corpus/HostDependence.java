package idem.corpus;

import java.nio.ByteBuffer;
import java.text.DecimalFormat;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Ways to observe the processor, the JIT, the JVM's flags or the host's settings. */
final class HostDependence {
    private HostDependence() {}

    public static final class Transcendentals extends Scenario {

        @Override
        public Object compute() {
            long bits = 0;
            for (int i = 1; i < 20_000; i++) {
                double x = i / 997.0;
                bits = bits * 31
                        + Double.doubleToLongBits(Math.exp(x)
                                + Math.pow(x, 1.7) * Math.sin(x)
                                + Math.log(x)
                                + Math.tanh(x)
                                + Math.cbrt(x));
            }
            return bits;
        }
    }

    @Gives("7ff8000000000000 1.0 7ff8000000000000")
    public static final class NanBits extends Scenario {

        @Override
        public Object compute() {
            double zero = pause(0);
            double nan = zero / zero;
            return Long.toHexString(Double.doubleToRawLongBits(nan)) + " " + Math.copySign(1.0, nan) + " "
                    + Long.toHexString(ByteBuffer.allocate(8).putDouble(-nan).getLong(0));
        }
    }

    public static final class ZigguratGaussians extends Scenario {

        @Override
        public Object compute() {
            SplittableRandom random = new SplittableRandom(1);
            return random.nextGaussian() + " " + random.nextGaussian(1, 2) + " " + random.nextExponential();
        }
    }

    @Gives("TITLE 1,234.50 1,234.5 March")
    public static final class DefaultLocale extends Scenario {

        @Override
        public Object compute() {
            return "title".toUpperCase()
                    + String.format(" %,.2f ", 1234.5)
                    + new DecimalFormat("#,##0.0").format(1234.5)
                    + LocalDate.of(2020, 3, 1).format(DateTimeFormatter.ofPattern(" MMMM"));
        }
    }

    @Gives("2 1")
    public static final class DefaultCharset extends Scenario {

        @Override
        public Object compute() {
            return "\u00e9".getBytes().length + " " + new String(new byte[] {-61, -87}).length();
        }
    }

    @Gives("[10, 10]")
    public static final class LineSeparator extends Scenario {

        @Override
        public Object compute() {
            return Arrays.toString(
                    ("%n".formatted() + System.lineSeparator()).chars().toArray());
        }
    }

    @Gives("00")
    public static final class DefaultTimeZone extends Scenario {

        @Override
        public Object compute() {
            return String.format("%tH", 0L);
        }
    }

    @Gives("true")
    public static final class ParallelStreams extends Scenario {

        @Override
        public Object compute() {
            List<Integer> seen = new ArrayList<>();
            List<Integer> numbers = IntStream.range(0, 2000).parallel().boxed().toList();
            numbers.parallelStream().map(n -> n).parallel().forEach(seen::add);
            return seen.equals(numbers);
        }
    }

    @Gives("4")
    public static final class ImplicitExceptions extends Scenario {
        static int fail(int how, int[] none, Object text) {
            return switch (how) {
                case 0 -> none.length;
                case 1 -> (Integer) text;
                case 2 -> (new int[1])[how];
                default -> 1 / (how - 3);
            };
        }

        @Override
        public Object compute() {
            Set<String> messages = new TreeSet<>();
            for (int i = 0; i < 40_000; i++) {
                try {
                    fail(i % 4, null, "text");
                } catch (RuntimeException e) {
                    messages.add(e.toString());
                }
            }
            return messages.size();
        }
    }

    @Gives("checked")
    public static final class Assertions extends Scenario {

        @Override
        public Object compute() {
            try {
                assert pause(1) == 2 : "checked";
                return "skipped";
            } catch (AssertionError e) {
                return e.getMessage();
            }
        }
    }

    @Gives("1 2")
    public static final class CyclicInitializers extends Scenario {
        static final class First {
            static final Integer VALUE = Second.next();
        }

        static final class Second {
            static final Integer VALUE = First.VALUE == null ? 1 : First.VALUE + 1;

            static Integer next() {
                return VALUE == null ? 1 : VALUE + 1;
            }
        }

        @Override
        public Object compute() {
            return Second.VALUE + " " + First.VALUE;
        }
    }
}
