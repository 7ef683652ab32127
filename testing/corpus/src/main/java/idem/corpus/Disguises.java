package idem.corpus;

import idem.api.Future;
import idem.api.Idem;
import java.time.LocalDate;
import java.time.temporal.Temporal;
import java.time.temporal.TemporalAdjuster;
import java.time.temporal.TemporalAdjusters;
import java.util.AbstractCollection;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.RandomAccess;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collector;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Changes to static state, and waits, that go by way of the JDK or behind a misleading type. */
final class Disguises {
    private Disguises() {}

    @Refused("static-state")
    public static final class CounterInAdjuster extends Scenario {
        static int n;

        static final TemporalAdjuster LATER = TemporalAdjusters.ofDateAdjuster(d -> d.plusDays(n++));

        @Override
        public Object compute() {
            return LocalDate.EPOCH.with(LATER);
        }
    }

    @Refused("static-state")
    public static final class CastThroughMarker extends Scenario {
        static final List<Integer> SHARED = new ArrayList<>();

        @Override
        public Object compute() {
            RandomAccess r = (RandomAccess) SHARED;
            ((List<Integer>) r).add(1);
            return SHARED;
        }
    }

    @Refused("static-state")
    public static final class CastSideways extends Scenario {
        static final CharSequence SHARED = new StringBuilder();

        @Override
        public Object compute() throws Exception {
            ((Appendable) SHARED).append("x");
            return SHARED;
        }
    }

    @Refused("static-state")
    public static final class CauseOfConstant extends Scenario {
        static class Counted extends RuntimeException {
            int n;
        }

        static final RuntimeException FAILURE = new RuntimeException(new Counted());

        @Override
        public Object compute() {
            return ++((Counted) FAILURE.getCause()).n;
        }
    }

    @Refused("static-state")
    public static final class ComparatorOfConstant extends Scenario {
        static class Order implements Comparator<String> {
            int n;

            @Override
            public int compare(String a, String b) {
                return a.compareTo(b);
            }
        }

        static final TreeSet<String> SORTED = new TreeSet<>(new Order());

        @Override
        public Object compute() {
            return ++((Order) SORTED.comparator()).n;
        }
    }

    @Refused("static-state")
    public static final class IdentityOfCollector extends Scenario {
        static final Collector<int[], ?, int[]> SUM = Collectors.reducing(new int[1], (a, b) -> {
            a[0] += b[0];
            return a;
        });

        @Override
        public Object compute() {
            return Stream.of(new int[] {1}, new int[] {2}).collect(SUM)[0];
        }
    }

    @Refused("static-state")
    public static final class PrefilledGroups extends Scenario {
        static final List<String> SHARED = new ArrayList<>();

        @Override
        public Object compute() {
            Map<Integer, List<String>> m = new HashMap<>();
            m.put(1, SHARED);
            Stream.of("a").collect(Collectors.groupingBy(String::length, () -> m, Collectors.toList()));
            return SHARED;
        }
    }

    @Refused("static-state")
    public static final class OptionalFromCallback extends Scenario {
        static final Optional<int[]> MAYBE = Optional.of(new int[1]);

        @Override
        public Object compute() {
            return Optional.of(1).flatMap(x -> MAYBE).get()[0]++;
        }
    }

    @Refused("static-state")
    public static final class NestedOptional extends Scenario {
        static final Optional<int[]> MAYBE = Optional.of(new int[1]);

        @Override
        public Object compute() {
            return Optional.of(MAYBE).flatMap(Function.identity()).get()[0]++;
        }
    }

    @Refused("static-state")
    public static final class ConstantEntry extends Scenario {
        static final Map.Entry<String, int[]> ENTRY = Map.entry("a", new int[1]);

        @Override
        public Object compute() {
            return Map.ofEntries(ENTRY).get("a")[0]++;
        }
    }

    @Refused("static-state")
    public static final class ElementOfOwnView extends Scenario {
        static final int[][] TABLE = {{0}};

        static class View extends AbstractCollection<int[]> {

            @Override
            public Iterator<int[]> iterator() {
                return Arrays.asList(TABLE).iterator();
            }

            @Override
            public int size() {
                return 1;
            }
        }

        @Override
        public Object compute() {
            return new ArrayList<>(new View()).get(0)[0]++;
        }
    }

    @Refused("static-state")
    public static final class InheritedClear extends Scenario {
        static final List<Integer> TABLE = new ArrayList<>(List.of(1, 2));

        static class View extends AbstractCollection<Integer> {

            @Override
            public Iterator<Integer> iterator() {
                return TABLE.iterator();
            }

            @Override
            public int size() {
                return 1;
            }
        }

        @Override
        public Object compute() {
            new View().clear();
            return TABLE;
        }
    }

    @Refused("static-state")
    public static final class ShallowClone extends Scenario {
        static class Bag extends ArrayList<Integer> {
            int[] c = {0};
        }

        static final Bag BAG = new Bag();

        @Override
        public Object compute() {
            return ((Bag) BAG.clone()).c[0]++;
        }
    }

    @Refused("static-state")
    public static final class InheritedField extends Scenario {
        static final class Zeros extends AbstractList<Integer> {

            @Override
            public Integer get(int i) {
                return modCount++;
            }

            @Override
            public int size() {
                return 1;
            }
        }

        static final List<Integer> ZEROS = new Zeros();

        @Override
        public Object compute() {
            return ZEROS.get(0);
        }
    }

    @Refused("static-state")
    public static final class ComposedVisitor extends Scenario {
        static final List<int[]> SHARED = List.of(new int[1], new int[1]);

        @Override
        public Object compute() {
            Consumer<int[]> c = a -> a[0]++;
            SHARED.forEach(c.andThen(a -> {}));
            return 1;
        }
    }

    @Refused("static-state")
    public static final class NarrowedStream extends Scenario {
        static final List<List<Integer>> SHARED = List.of(new ArrayList<>(), new ArrayList<>());

        @Override
        public Object compute() {
            SHARED.stream().skip(1).limit(1).forEach(List::clear);
            return 1;
        }
    }

    @Refused("static-state")
    public static final class ArrayInLiteral extends Scenario {
        static final int[] TABLE = {0};

        static final List<List<int[]>> SHARED = List.of(List.of(TABLE));

        @Override
        public Object compute() {
            SHARED.forEach(l -> l.stream().filter(a -> true).forEach(a -> a[0]++));
            return 1;
        }
    }

    @Refused("static-state")
    public static final class KeyShownToComparator extends Scenario {
        static final int[] KEY = {0};

        @Override
        public Object compute() {
            var map = new TreeMap<int[], Integer>((left, _) -> left[0]++);
            return map.get(KEY);
        }
    }

    @Refused("static-state")
    public static final class OwnAdjuster extends Scenario {
        static final class Counting implements TemporalAdjuster {
            int uses;

            @Override
            public Temporal adjustInto(Temporal time) {
                return time;
            }
        }

        static final TemporalAdjuster ADJUSTER = new Counting();

        @Override
        public Object compute() {
            return ((Counting) ADJUSTER).uses++;
        }
    }

    @Refused("cannot-wait")
    public static final class ReferenceAsFunction extends Scenario {
        interface Service extends IntUnaryOperator {
            Future<Integer> echo(int v);

            @Override
            default int applyAsInt(int v) {
                return echo(v).get();
            }
        }

        record Worker(int k) implements Service {

            @Override
            public Future<Integer> echo(int v) {
                return Future.of(v + k);
            }

            @Override
            public int applyAsInt(int v) {
                return 0;
            }
        }

        @Override
        public Object compute() {
            Service s = Idem.spawn(Service.class, Worker::new, 1);
            return IntStream.range(0, 3).map(s).sum();
        }
    }

    @Refused("cannot-wait")
    public static final class ReferenceAsComparator extends Scenario {
        interface Service extends Comparator<Integer> {
            Future<Integer> echo(int v);

            @Override
            default int compare(Integer a, Integer b) {
                return echo(a).get() - b;
            }
        }

        static class Worker implements Service {
            Worker(int k) {}

            @Override
            public Future<Integer> echo(int v) {
                return Future.of(v);
            }

            @Override
            public int compare(Integer a, Integer b) {
                return 0;
            }
        }

        @Override
        public Object compute() {
            Service s = Idem.spawn(Service.class, Worker::new, 1);
            return Stream.of(3, 1, 2).sorted(s).toList();
        }
    }
}
