package idem.corpus;

import static java.nio.charset.StandardCharsets.UTF_8;

import idem.api.Csv;
import idem.api.Future;
import idem.api.Idem;
import idem.api.Input;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import java.io.ByteArrayInputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.IOException;
import java.text.DecimalFormat;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Changes to static state that the check does not see. Each object must then find only its own. */
public final class UnseenStatics {
    private UnseenStatics() {}

    /** The API calls back an implementation of its own interface. */
    @Ends("result-5 = 1 2")
    public static final class CountedByAnInput extends Ensemble {
        static int opened;

        static final class Generated implements Input {
            @Override
            public List<String> files() {
                return List.of();
            }

            @Override
            public byte[] bytes(String file) {
                opened++;
                return "column\n".getBytes(UTF_8);
            }
        }

        static int open() {
            Csv.open(new Generated(), "any.csv", "column");
            return opened;
        }

        @Override
        public Object compute(int member) throws Exception {
            return pause(open()) + " " + open();
        }
    }

    /** A primitive iterator calls the overload of a type that it was not handed. */
    @Ends("result-5 = 3 6")
    public static final class CountedByAnotherOverload extends Ensemble {
        static int seen;

        static final class Both implements Consumer<Integer>, IntConsumer {
            @Override
            public void accept(Integer boxed) {}

            @Override
            public void accept(int plain) {
                seen++;
            }
        }

        static int count() {
            Iterator<Integer> three = IntStream.range(0, 3).iterator();
            three.forEachRemaining(new Both());
            return seen;
        }

        @Override
        public Object compute(int member) throws Exception {
            return pause(count()) + " " + count();
        }
    }

    /** A constant list still grows through the sink that filled it. */
    @Ends("result-5 = [5, 7]")
    public static final class SinkOfAFinishedStream extends Ensemble {
        static Consumer<Integer> feed = _ -> {};
        static final List<Integer> FED =
                Stream.of(0).<Integer>mapMulti((_, next) -> feed = next).collect(Collectors.toList());

        @Override
        public Object compute(int member) throws Exception {
            feed.accept(member);
            feed.accept(pause(7));
            return FED;
        }
    }

    /** A cast from one interface to another hides that a constant stream is being used up. */
    @Ends("result-5 = 10 11")
    public static final class ReadBehindTwoInterfaces extends Ensemble {
        static final AutoCloseable BYTES = new DataInputStream(new ByteArrayInputStream(new byte[] {10, 11, 12, 13}));

        static int next() throws IOException {
            DataInput input = (DataInput) BYTES;
            return ((DataInputStream) input).readByte();
        }

        @Override
        public Object compute(int member) throws Exception {
            return pause(next()) + " " + next();
        }
    }

    /** A sorted map remembers its descending view, so asking for that changes it. */
    @Ends("result-5 = true")
    @SuppressWarnings("ReferenceEquality")
    public static final class CachedViewOfAConstant extends Ensemble {
        static final NavigableMap<String, Integer> RANKS = new TreeMap<>(Map.of("low", 1, "high", 2));

        @Override
        public Object compute(int member) throws Exception {
            Object before = RANKS.descendingMap();
            pause(member);
            return before == RANKS.descendingMap();
        }
    }

    /** A frozen map is shared, and its wrapper remembers its views. */
    @Ends("result-5 = true true")
    @SuppressWarnings("ReferenceEquality")
    public static final class CachedViewsOfASharedConstant extends Ensemble {
        static final Map<String, Integer> RANKS = Map.of("low", 1, "high", 2);

        @Override
        public Object compute(int member) throws Exception {
            Object keys = RANKS.keySet();
            Object entries = RANKS.entrySet();
            pause(member);
            return (keys == RANKS.keySet()) + " " + (entries == RANKS.entrySet());
        }
    }

    /** An unchecked cast makes a list of counters look like one of strings. */
    @Ends("result-5 = 1 2")
    public static final class BehindAFalseType extends Ensemble {
        @SuppressWarnings("unchecked")
        static final List<String> NAMES = (List<String>) (List<?>) List.of(new int[1], new int[1]);

        static int count() {
            List<?> counters = NAMES;
            return ++((int[]) counters.getFirst())[0];
        }

        @Override
        public Object compute(int member) throws Exception {
            return pause(count()) + " " + count();
        }
    }

    /** Assigns static fields of each width. */
    @Ends("result-5 = [true 1 b 1 1 1.5 0.5, false 2 c 2 2 3.0 1.0, true 3 d 3 3 4.5 1.5]")
    public static final class EveryPrimitive extends Thrice {
        static boolean flag;
        static byte small;
        static char letter = 'a';
        static short medium;
        static long large;
        static float single;
        static double wide;

        @Override
        Callable<Object> step() {
            return () -> {
                flag = !flag;
                single += 1.5f;
                wide += 0.5;
                return flag + " " + ++small + " " + ++letter + " " + ++medium + " " + ++large + " " + single + " "
                        + wide;
            };
        }
    }

    /** The holder is initialized once in a process, whoever asks first. */
    @Ends("result-5 = [1, 2, 3]")
    public static final class LazyHolder extends Thrice {
        static final class Holder {
            static final AtomicLong NEXT = new AtomicLong();
        }

        @Override
        Callable<Object> step() {
            return () -> Holder.NEXT.incrementAndGet();
        }
    }

    /** A field that is null at first. */
    @Ends("result-5 = [x, xx, xxx]")
    public static final class LazySingleton extends Thrice {
        static StringBuilder log;

        @Override
        Callable<Object> step() {
            return () -> {
                if (log == null) {
                    log = new StringBuilder();
                }
                return log.append('x').toString();
            };
        }
    }

    /** The constants are shared, and their fields are not. */
    @Ends("result-5 = [1 0 [1] 2, 2 0 [1, 2] 4, 3 0 [1, 2, 3] 6]")
    @SuppressWarnings("ImmutableEnumChecker")
    public static final class EnumFields extends Thrice {
        enum Gauge {
            USED {
                int doubled;

                @Override
                int twice() {
                    doubled += 2;
                    return doubled;
                }
            },
            IDLE;
            long reading;
            final List<Long> log = new ArrayList<>();

            int twice() {
                return 0;
            }
        }

        @Override
        Callable<Object> step() {
            return () -> {
                Gauge.USED.log.add(++Gauge.USED.reading);
                return Gauge.USED.reading + " " + Gauge.IDLE.reading + " " + Gauge.USED.log + " " + Gauge.USED.twice();
            };
        }
    }

    /** The field is named through a class that inherits it. */
    @Ends("result-5 = [1, 2, 3]")
    public static final class ConstantOfAnInterface extends Thrice {
        interface Tallies {
            int[] COUNT = {0};
        }

        static final class Heir implements Tallies {}

        @Override
        Callable<Object> step() {
            return () -> ++Heir.COUNT[0];
        }
    }

    /** A table that is only read changes through an alias, as it would in plain Java. */
    @Ends("result-5 = [1, 2, 3]")
    public static final class AliasedTables extends Thrice {
        static final int[][] READ = {{0}};
        static final List<int[]> WRITTEN = List.of(READ[0]);

        @Override
        Callable<Object> step() {
            return () -> {
                WRITTEN.getFirst()[0]++;
                return READ[0][0];
            };
        }
    }

    /** The view is of a map that another field exposes. */
    @Ends("result-5 = [{0=0}, {0=0, 1=1}, {0=0, 1=1, 2=2}]")
    public static final class BehindAnUnmodifiableView extends Thrice {
        static final Map<Integer, Integer> OPEN = new HashMap<>();
        static final Map<Integer, Integer> VIEW = Collections.unmodifiableMap(OPEN);

        @Override
        Callable<Object> step() {
            return () -> {
                OPEN.put(VIEW.size(), VIEW.size());
                return VIEW.toString();
            };
        }
    }

    /** Only the innermost value can change. */
    @Ends("result-5 = [1, 2, 3]")
    public static final class InsideFrozenCollections extends Thrice {
        static final Map<String, List<Optional<AtomicLong>>> DEEP =
                Map.of("only", List.of(Optional.of(new AtomicLong())));

        @Override
        Callable<Object> step() {
            return () -> DEEP.get("only").getFirst().orElseThrow().incrementAndGet();
        }
    }

    /** The list is only iterated over, but the iterator removes. */
    @Ends("result-5 = [1, 2, 3]")
    public static final class RemovedByAnIterator extends Thrice {
        static final List<Integer> LEFT = new ArrayList<>(List.of(1, 2, 3));

        @Override
        Callable<Object> step() {
            return () -> {
                Iterator<Integer> left = LEFT.iterator();
                int first = left.next();
                left.remove();
                return first;
            };
        }
    }

    /** The map is only iterated over, but an entry is set. */
    @Ends("result-5 = [0, 1, 2]")
    public static final class SetThroughAnEntry extends Thrice {
        static final Map<String, Integer> COUNTS = new HashMap<>(Map.of("only", 0));

        @Override
        Callable<Object> step() {
            return () -> {
                Map.Entry<String, Integer> only = COUNTS.entrySet().iterator().next();
                return only.setValue(only.getValue() + 1);
            };
        }
    }

    /** Iterators over shared tables, and a row of one, are held across waits. */
    @Ends("result-5 = a1b2 6")
    public static final class SuspendedInSharedTables extends Ensemble {
        static final Map<String, Integer> RANKS = new HashMap<>(Map.of("a", 1, "b", 2));
        static final int[][] ROWS = {{1, 2}, {3}};

        @Override
        public Object compute(int member) {
            StringBuilder text = new StringBuilder();
            for (Map.Entry<String, Integer> rank : RANKS.entrySet()) {
                text.append(rank.getKey()).append(pause(rank.getValue()));
            }
            int sum = 0;
            for (int[] row : ROWS) {
                for (int cell : row) {
                    sum += pause(cell);
                }
            }
            return text + " " + sum;
        }
    }

    /** The table goes through a method and a field before it is written. */
    @Ends("result-5 = [1, 2, 3]")
    public static final class WrittenByACallee extends Thrice {
        static final long[] TOTAL = {0};

        static final class Pen {
            final long[] paper;

            Pen(long[] paper) {
                this.paper = paper;
            }

            void mark() {
                paper[0]++;
            }
        }

        static Pen penFor(long[] paper) {
            return new Pen(paper);
        }

        @Override
        Callable<Object> step() {
            return () -> {
                penFor(TOTAL).mark();
                return TOTAL[0];
            };
        }
    }

    /** A clone of a table still has its rows. */
    @Ends("result-5 = [1, 2, 3]")
    public static final class RowOfAClone extends Thrice {
        static final int[][] GRID = {{0}};

        @Override
        Callable<Object> step() {
            return () -> ++GRID.clone()[0][0];
        }
    }

    /** A lambda holds a counter. */
    @Ends("result-5 = [1, 2, 3]")
    public static final class CapturedCounter extends Thrice {
        static final IntSupplier NEXT = counting(new int[1]);

        static IntSupplier counting(int[] count) {
            return () -> ++count[0];
        }

        @Override
        Callable<Object> step() {
            return () -> NEXT.getAsInt();
        }
    }

    /** Each object draws the same numbers. */
    @Ends("result-5 = [85, 88, 47]")
    public static final class SeededGenerator extends Thrice {
        static final Random DICE = new Random(1);

        @Override
        Callable<Object> step() {
            return () -> DICE.nextInt(100);
        }
    }

    /** A format's settings change. */
    @Ends("result-5 = [1.0, 1.00, 1.000]")
    public static final class NumberFormat extends Thrice {
        static final DecimalFormat FORMAT = new DecimalFormat("0");
        static int digits;

        @Override
        Callable<Object> step() {
            return () -> {
                FORMAT.setMinimumFractionDigits(++digits);
                return FORMAT.format(1.0);
            };
        }
    }

    /** An exception that is kept for reuse collects others. */
    @Ends("result-5 = [1, 2, 3]")
    public static final class SuppressedExceptions extends Thrice {
        @SuppressWarnings("StaticAssignmentOfThrowable")
        static final RuntimeException FAILURE = new IllegalStateException();

        @Override
        Callable<Object> step() {
            return () -> {
                FAILURE.addSuppressed(new ArithmeticException());
                return FAILURE.getSuppressed().length;
            };
        }
    }

    /** A copied map still finds keys that hash by identity. */
    @Ends("result-5 = [1 1 1, 2 2 2, 3 3 3]")
    public static final class KeysOfAConstantMap extends Thrice {
        enum Side {
            BUY
        }

        record Order(Side side) {}

        static final Object PLAIN = new StringBuilder();
        static final Map<Object, Integer> COUNTS = new HashMap<>(Map.of(Side.BUY, 0, new Order(Side.BUY), 0, PLAIN, 0));

        static int count(Object key) {
            return COUNTS.put(key, COUNTS.get(key) + 1) + 1;
        }

        @Override
        Callable<Object> step() {
            return () -> count(Side.BUY) + " " + count(new Order(Side.BUY)) + " " + count(PLAIN);
        }
    }

    /** Offers a reference to whoever looks in a static field. */
    @Ends("result = nothing was left")
    public static final class ReferenceLeftBehind implements Program {
        static Scenario.Echo left;

        @Override
        public void wire(Wiring wiring) {
            Scenario.Echo secret = wiring.create("secret", Scenario.Echo.class, Future::of);
            BlindSpot.call(() -> left = secret);
            Future<Integer> done = wiring.create("holder", Scenario.Echo.class, value -> {
                        BlindSpot.call(() -> left = secret);
                        return Future.of(value);
                    })
                    .echo(0);
            Publisher results = wiring.publisher("result");
            wiring.create("finder", Scenario.Starter.class, () -> {
                        done.get();
                        results.publish("result", left == null ? "nothing was left" : "a reference was left");
                    })
                    .start();
        }
    }

    /** The wiring hands each object a constant, which must still be the one in the field. */
    @Ends("result-5 = [1, 2, 3]")
    public static final class HandedOverByTheWiring extends Thrice {
        static final int[] COUNT = {0};

        private final int[] handed = COUNT;

        @Override
        Callable<Object> step() {
            return () -> {
                handed[0]++;
                return COUNT[0];
            };
        }
    }

    /** A child starts from what the initializers left, whatever its parent has done. */
    @Ends("result-5 = 6 1 2")
    public static final class CountedByAChild extends Ensemble {
        static int count;

        record Child(int unused) implements Scenario.Echo {
            @Override
            public Future<Integer> echo(int value) {
                return Future.of(add(value));
            }
        }

        static int add(int value) {
            return (Integer) BlindSpot.call(() -> count += value);
        }

        @Override
        public Object compute(int member) {
            add(member + 1);
            Scenario.Echo child = Idem.spawn(Scenario.Echo.class, Child::new, 0);
            int first = child.echo(1).get();
            int second = child.echo(1).get();
            return count + " " + first + " " + second;
        }
    }
}
