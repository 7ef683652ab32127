package idem.corpus;

import java.io.BufferedReader;
import java.io.StringReader;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.AbstractList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Scanner;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The everyday parts of the JDK, with their state held across a wait. */
final class Libraries {
    private Libraries() {}

    public static final class LiveIterator extends Scenario {

        @Override
        public Object compute() {
            List<Integer> numbers = new LinkedList<>(List.of(1, 2, 3, 4));
            for (Iterator<Integer> each = numbers.iterator(); each.hasNext(); ) {
                if (pause(each.next()) % 2 == 0) {
                    each.remove();
                }
            }
            return numbers;
        }
    }

    public static final class SortedMapViews extends Scenario {

        @Override
        public Object compute() {
            TreeMap<String, Integer> prices = new TreeMap<>(Comparator.reverseOrder());
            List.of("fig", "apple", "pear").forEach(name -> prices.put(name, name.length()));
            for (Map.Entry<String, Integer> entry : prices.headMap("b").entrySet()) {
                entry.setValue(pause(entry.getValue() * 2));
            }
            return prices;
        }
    }

    public static final class QueueWithTies extends Scenario {
        record Job(int priority, String name) {}

        @Override
        public Object compute() {
            PriorityQueue<Job> jobs = new PriorityQueue<>(Comparator.comparingInt(Job::priority));
            IntStream.range(0, 8).forEach(i -> jobs.add(new Job(i % 2, "j" + i)));
            StringJoiner order = new StringJoiner(",");
            while (!jobs.isEmpty()) {
                order.add(jobs.remove().name() + pause(0));
            }
            return order;
        }
    }

    public static final class LeastRecentlyUsed extends Scenario {

        @Override
        public Object compute() {
            Map<Integer, Integer> cache = new LinkedHashMap<>(4, 0.75f, true) {
                @Override
                protected boolean removeEldestEntry(Map.Entry<Integer, Integer> eldest) {
                    return size() > 2;
                }
            };
            for (int key : new int[] {1, 2, 1, 3}) {
                cache.merge(pause(key), 1, Integer::sum);
            }
            return cache;
        }
    }

    public static final class HalfBuiltStream extends Scenario {

        @Override
        public Object compute() {
            Stream<String> words = Stream.of("b", "a", "cc", "a")
                    .filter(word -> !word.isEmpty())
                    .distinct();
            int repeats = pause(2);
            return words.map(word -> word.repeat(repeats)).sorted().collect(Collectors.joining("+"));
        }
    }

    public static final class StreamIterator extends Scenario {

        @Override
        public Object compute() {
            int total = 0;
            for (Iterator<Integer> squares = Stream.iterate(1, n -> n + 1)
                            .map(n -> n * n)
                            .limit(4)
                            .iterator();
                    squares.hasNext(); ) {
                total += pause(squares.next());
            }
            return total;
        }
    }

    public static final class Windows extends Scenario {

        @Override
        public Object compute() {
            return IntStream.range(0, pause(5))
                    .boxed()
                    .gather(Gatherers.windowSliding(2))
                    .toList();
        }
    }

    public static final class Statistics extends Scenario {

        @Override
        public Object compute() {
            var statistics = IntStream.of(3, 1, 4).asDoubleStream().summaryStatistics();
            statistics.accept(pause(9));
            return statistics.getAverage() + " " + statistics.getMax();
        }
    }

    public static final class Money extends Scenario {

        @Override
        public Object compute() {
            BigDecimal balance = new BigDecimal("100.00");
            for (int year = 0; year < 3; year++) {
                balance = balance.multiply(BigDecimal.valueOf(pause(105), 2)).setScale(2, RoundingMode.HALF_EVEN);
            }
            return balance + " " + balance.sqrt(MathContext.DECIMAL64) + " " + BigInteger.TWO.pow(100);
        }
    }

    public static final class SeededRandom extends Scenario {

        @Override
        public Object compute() {
            Random random = new Random(42);
            SplittableRandom split = new SplittableRandom(7).split();
            List<Integer> deck = new ArrayList<>(List.of(1, 2, 3, 4, 5));
            double first = random.nextGaussian();
            pause(0);
            Collections.shuffle(deck, random);
            return first + " " + random.nextGaussian() + deck + split.nextLong(100);
        }
    }

    public static final class Matching extends Scenario {

        @Override
        public Object compute() {
            Matcher matcher = Pattern.compile("(?<key>[a-z]+)=(\\d+)").matcher("a=1, bb=22");
            StringBuilder found = new StringBuilder();
            while (matcher.find()) {
                found.append(pause(Integer.parseInt(matcher.group(2)))).append(matcher.group("key"));
            }
            return found;
        }
    }

    public static final class Dates extends Scenario {

        @Override
        public Object compute() {
            LocalDate start = LocalDate.parse("2024-02-28");
            DateTimeFormatter format = DateTimeFormatter.ofPattern("dd MMM yyyy", Locale.UK);
            return start.plusDays(pause(2)).format(format)
                    + start.getDayOfWeek()
                    + Instant.EPOCH.plus(Duration.ofHours(5)).atZone(ZoneId.of("Asia/Tokyo"));
        }
    }

    public static final class Formatting extends Scenario {

        @Override
        public Object compute() {
            return String.format(
                    Locale.ROOT,
                    "%05d|%-6s|%.3f|%x|%b|%c|%%n|%s",
                    pause(42),
                    "ab",
                    1.0 / 3,
                    255L,
                    null,
                    'c',
                    List.of(1));
        }
    }

    public static final class Parsing extends Scenario {

        @Override
        public Object compute() throws Exception {
            BufferedReader lines = new BufferedReader(new StringReader("1 2\n3 4\n"));
            int total = 0;
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                Scanner numbers = new Scanner(line);
                total += pause(numbers.nextInt()) * numbers.nextInt();
            }
            return total;
        }
    }

    public static final class Bytes extends Scenario {

        @Override
        public Object compute() {
            ByteBuffer buffer = ByteBuffer.allocate(12).putDouble(1.5);
            buffer.putInt(pause(7));
            return Arrays.toString(buffer.array()) + new String(new byte[] {72, 105}, StandardCharsets.UTF_8);
        }
    }

    public static final class EnumCollections extends Scenario {

        @Override
        public Object compute() {
            Map<DayOfWeek, Integer> hours = new EnumMap<>(DayOfWeek.class);
            for (DayOfWeek day : EnumSet.range(DayOfWeek.MONDAY, DayOfWeek.WEDNESDAY)) {
                hours.put(day, pause(day.getValue()));
            }
            return hours;
        }
    }

    public static final class BitsAndDeques extends Scenario {

        @Override
        public Object compute() {
            BitSet seen = new BitSet();
            Deque<Integer> pending = new ArrayDeque<>(List.of(1));
            AtomicInteger steps = new AtomicInteger();
            while (pending.peek() < 9) {
                seen.set(pending.peek());
                pending.add(pause(pending.remove() * 2));
                steps.incrementAndGet();
            }
            return seen + " " + steps + Optional.of(pending).map(Deque::peek);
        }
    }

    public static final class OwnList extends Scenario {
        static final class Squares extends AbstractList<Integer> {
            @Override
            public Integer get(int index) {
                return index * index;
            }

            @Override
            public int size() {
                return 4;
            }
        }

        @Override
        public Object compute() {
            List<Integer> squares = new Squares();
            return pause(squares.hashCode()) + " " + squares + squares.reversed();
        }
    }
}
