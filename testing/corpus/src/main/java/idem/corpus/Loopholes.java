package idem.corpus;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Merged;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Programs that get round a rule by the way in which they declare something. */
final class Loopholes {
    private Loopholes() {}

    @Ends("refused: identity")
    public static final class DefaultThatTheJdkOverrides extends Scenario {
        interface Traced {
            default StackTraceElement[] getStackTrace() {
                return new StackTraceElement[0];
            }
        }

        static final class Mark extends Exception implements Traced {
            private static final long serialVersionUID = 1;
        }

        @Override
        public Object compute() {
            Traced mark = new Mark();
            return mark.getStackTrace().length;
        }
    }

    /** A restore makes some of these anew, so {@code ==} could not tell them apart. */
    @Ends("refused: not-allowed")
    public static final class PartsOfCollectors extends Scenario {
        @Override
        @SuppressWarnings("ReferenceEquality")
        public Object compute() {
            Object finisher = Collectors.counting().finisher();
            return finisher == Collectors.averagingInt(Integer::intValue).finisher();
        }
    }

    @Ends("refused: not-allowed")
    public static final class HashMapThatWouldEvict extends Scenario {
        static final class Table extends HashMap<Integer, Integer> {
            private static final long serialVersionUID = 1;

            boolean removeEldestEntry(Map.Entry<Integer, Integer> eldest) {
                return true;
            }
        }

        @Override
        public Object compute() {
            Table table = new Table();
            table.put(1, 1);
            return table + " " + table.removeEldestEntry(Map.entry(0, 0));
        }
    }

    @Ends("refused: not-allowed")
    public static final class HashMapThatWouldHideItsKeys extends Scenario {
        static final class Table extends HashMap<Integer, Integer> {
            private static final long serialVersionUID = 1;

            public SequencedSet<Integer> sequencedKeySet() {
                return new LinkedHashSet<>();
            }
        }

        @Override
        public Object compute() {
            Table table = new Table();
            table.put(1, 1);
            return table.keySet() + " " + table.sequencedKeySet();
        }
    }

    @Ends("refused: not-allowed")
    public static final class HashMapThatWouldHideItsValues extends Scenario {
        static final class Table extends HashMap<Integer, Integer> {
            private static final long serialVersionUID = 1;

            public SequencedCollection<Integer> sequencedValues() {
                return new LinkedHashSet<>();
            }
        }

        @Override
        public Object compute() {
            Table table = new Table();
            table.put(1, 1);
            return table.values() + " " + table.sequencedValues();
        }
    }

    @Ends("refused: not-allowed")
    public static final class HashMapThatWouldHideItsEntries extends Scenario {
        static final class Table extends HashMap<Integer, Integer> {
            private static final long serialVersionUID = 1;

            public SequencedSet<Map.Entry<Integer, Integer>> sequencedEntrySet() {
                return new LinkedHashSet<>();
            }
        }

        @Override
        public Object compute() {
            Table table = new Table();
            table.put(1, 1);
            return table.entrySet() + " " + table.sequencedEntrySet();
        }
    }

    @Ends("refused: not-allowed")
    public static final class HashMapThatCallsItselfSequenced extends Scenario {
        static final class Table extends HashMap<Integer, Integer> implements SequencedMap<Integer, Integer> {
            private static final long serialVersionUID = 1;

            @Override
            public SequencedMap<Integer, Integer> reversed() {
                return this;
            }
        }

        @Override
        public Object compute() {
            Table table = new Table();
            table.putFirst(1, 1);
            return table;
        }
    }

    @Ends("refused: not-allowed")
    public static final class HashSetThatCallsItselfSequenced extends Scenario {
        static final class Table extends HashSet<Integer> implements SequencedSet<Integer> {
            private static final long serialVersionUID = 1;

            @Override
            public SequencedSet<Integer> reversed() {
                return this;
            }
        }

        @Override
        public Object compute() {
            Table table = new Table();
            table.addFirst(1);
            return table;
        }
    }

    @Ends("refused: not-allowed")
    public static final class DefaultThatALinkedSetOverrides extends Scenario {
        interface Ranked {
            default Object getFirst() {
                return "the best";
            }
        }

        static final class Ranks extends HashSet<String> implements Ranked {
            private static final long serialVersionUID = 1;
        }

        @Override
        public Object compute() {
            return new Ranks().getFirst();
        }
    }

    @Ends("refused: not-allowed")
    public static final class DefaultThatIdemsOwnTableHides extends Scenario {
        interface Archive {
            default void deleteAll() {}
        }

        static final class Table extends HashMap<Integer, Integer> implements Archive {
            private static final long serialVersionUID = 1;
        }

        @Override
        public Object compute() {
            Table table = new Table();
            table.deleteAll();
            return table;
        }
    }

    @Ends("refused: bad-policy")
    public static final class KeylessChildOfAGenericMethod extends Scenario {
        public interface Book extends Merged {
            void add(String peril);
        }

        abstract static class Base<T> implements Book {}

        private static <T> Book start() {
            final class Child extends Base<T> {
                @Override
                public void add(String peril) {}
            }
            Function<Integer, Child> constructor = _ -> new Child();
            return Idem.spawn(Book.class, constructor, 1);
        }

        @Override
        public Object compute() {
            start().add("flood");
            return "sent";
        }
    }

    @Ends("result.txt = total 3.0")
    public static final class BridgeThatAReferenceRuns implements Program {
        public interface Sink<T> {
            void accept(T value);
        }

        public interface Totals extends Sink<Double> {
            @Override
            void accept(Double loss);
        }

        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher(Scenario.RESULT);
            Sink<Double> sink = wiring.create("totals", Totals.class, new Totals() {
                @Override
                public void accept(Double loss) {
                    results.publish(Scenario.RESULT, "total " + loss);
                }
            });
            wiring.create("source", Runnable.class, () -> sink.accept(3.0)).run();
        }
    }

    @Ends("result.txt = {flood=1} 42")
    public static final class ObjectsWithGenericSupertypes implements Program {
        public interface Stage<T> {
            void take(T value);
        }

        static class Counter<K> extends HashMap<K, Long> implements Stage<Integer> {
            private static final long serialVersionUID = 1;

            @Override
            public void take(Integer value) {}
        }

        abstract static class Holder<T> implements Runnable {}

        private static <T> Runnable holding(T value, Consumer<T> action) {
            return new Holder<T>() {
                @Override
                public void run() {
                    action.accept(value);
                }
            };
        }

        @Override
        @SuppressWarnings({"unchecked", "serial"})
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher(Scenario.RESULT);
            Stage<Integer> stage = wiring.create("perils", Stage.class, new Counter<String>() {
                @Override
                public void take(Integer value) {
                    put("flood", 1L);
                    results.publish(Scenario.RESULT, this + " " + value);
                }
            });
            wiring.create("source", Runnable.class, holding(42, stage::take)).run();
        }
    }

    @Ends("result.txt = true")
    public static final class RangeThatCountsItsSize implements Program {
        private static int comparisons;
        private static final NavigableSet<Integer> LOW = low();

        private static NavigableSet<Integer> low() {
            TreeSet<Integer> all = new TreeSet<>((left, right) -> {
                BlindSpot.call(() -> comparisons++);
                return left.compareTo(right);
            });
            IntStream.range(0, 20).forEach(all::add);
            return Collections.unmodifiableNavigableSet(all.headSet(10, false));
        }

        private static int costOfCounting() {
            int before = comparisons;
            return LOW.descendingSet().size() + comparisons - before;
        }

        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher(Scenario.RESULT);
            Scenario.Echo first = wiring.create("first", Scenario.Echo.class, _ -> Future.of(costOfCounting()));
            wiring.create(
                            "second",
                            Runnable.class,
                            () -> results.publish(
                                    Scenario.RESULT,
                                    String.valueOf(first.echo(0).get() == costOfCounting())))
                    .run();
        }
    }
}
