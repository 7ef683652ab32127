package idem.corpus;

import java.time.format.DateTimeFormatter;
import java.time.temporal.TemporalField;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Keys and comparators that break their contracts, and so see how a collection is arranged inside. */
@SuppressWarnings({"ArrayRecordComponent", "CollectionUndefinedEquality"})
final class BrokenKeys {
    private BrokenKeys() {}

    enum Cover {
        HAIL,
        QUAKE,
        SURGE
    }

    /** Equal by number but ordered by grade, and all in one bucket. */
    record Graded(int number, int grade) implements Comparable<Graded> {
        @Override
        public int hashCode() {
            return 7;
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Graded that && that.number == number;
        }

        @Override
        public int compareTo(Graded other) {
            return Integer.compare(grade, other.grade);
        }
    }

    /** Folds every call of its methods into a trace that all its kind share. They are all in one bucket. */
    record Spy(int number, long[] trace) {
        static List<Spy> many(int count, long[] trace) {
            return IntStream.range(0, count).mapToObj(i -> new Spy(i, trace)).toList();
        }

        @Override
        public int hashCode() {
            trace[0] = trace[0] * 31 - number;
            return 7;
        }

        @Override
        public boolean equals(Object other) {
            trace[0] = trace[0] * 31 + (other instanceof Spy that ? that.number : -1);
            return other instanceof Spy that && that.number == number;
        }
    }

    @Ends("found ")
    public static final class OrderUnlikeEquality extends Scenario {
        @Override
        public Object compute() {
            Set<Graded> set = new HashSet<>();
            IntStream.range(0, 150).forEach(i -> set.add(new Graded(i, i % 3)));
            pause(0);
            return "found "
                    + IntStream.range(0, 150)
                            .filter(i -> set.contains(new Graded(i, i % 2)))
                            .boxed()
                            .toList();
        }
    }

    @Ends("trace ")
    public static final class EqualsKeepsCount extends Ensemble {
        @Override
        public Object compute(int member) {
            long[] trace = {member};
            Set<Spy> set = new HashSet<>(Spy.many(80, trace));
            pause(0);
            Spy.many(120, trace).reversed().forEach(set::remove);
            return "trace " + trace[0];
        }
    }

    @Ends("result.txt = false true")
    public static final class ChangedWhileInside extends Scenario {
        @Override
        public Object compute() {
            List<Cover> covers = new ArrayList<>(List.of(Cover.HAIL));
            Set<List<Cover>> set = new HashSet<>(List.of(covers));
            covers.add(Cover.SURGE);
            pause(0);
            boolean whileChanged = set.contains(covers);
            covers.removeLast();
            pause(0);
            return whileChanged + " " + set.contains(covers);
        }
    }

    @Ends("result.txt = true")
    public static final class RestoreAsksNothing extends Scenario {
        @Override
        public Object compute() {
            long[] trace = {1};
            Map<Object, Integer> map = new HashMap<>();
            for (Spy spy : Spy.many(20, trace)) {
                map.put(List.of(Cover.QUAKE, spy), 1);
                map.put(Map.entry(spy, Optional.of(Cover.HAIL)), 2);
            }
            long before = trace[0];
            pause(0);
            return trace[0] == before && map.size() == 40;
        }
    }

    @Ends("traces [")
    public static final class TablesThatTheJdkFills extends Scenario {
        private static long traceOf(Function<List<Spy>, Object> filling) {
            long[] trace = {1};
            var _ = filling.apply(Spy.many(60, trace));
            return trace[0];
        }

        @Override
        public Object compute() {
            return "traces "
                    + List.of(
                            traceOf(spies -> spies.stream().distinct().count()),
                            traceOf(spies -> spies.stream().collect(Collectors.toSet())),
                            traceOf(spies -> spies.stream().collect(Collectors.toUnmodifiableSet())),
                            traceOf(spies -> spies.stream().collect(Collectors.toMap(spy -> spy, Spy::number))),
                            traceOf(spies -> spies.stream().collect(Collectors.groupingBy(spy -> spy))),
                            traceOf(spies -> spies.stream().collect(Collectors.toCollection(LinkedHashSet::new))),
                            traceOf(spies -> Set.copyOf(spies).containsAll(spies)),
                            traceOf(spies -> Set.of(spies.toArray()).size()),
                            traceOf(spies -> new HashSet<>(spies).clone()),
                            traceOf(spies -> HashSet.newHashSet(3).addAll(spies)),
                            traceOf(spies -> LinkedHashSet.newLinkedHashSet(3).addAll(spies)),
                            traceOf(spies -> Collections.newSetFromMap(LinkedHashMap.newLinkedHashMap(3))
                                    .addAll(spies)));
        }
    }

    @Ends("trace ")
    public static final class HalfwayThroughDistinct extends Scenario {
        @Override
        public Object compute() {
            long[] trace = {1};
            Iterator<List<Object>> distinct = Spy.many(40, trace).stream()
                    .map(spy -> List.<Object>of(Cover.values()[spy.number() % 3], spy))
                    .distinct()
                    .iterator();
            while (distinct.hasNext()) {
                pause(distinct.next().size());
            }
            return "trace " + trace[0];
        }
    }

    @Ends("result.txt = rejected, untouched: true")
    public static final class SmuggledIntoAFormatter extends Scenario {
        @Override
        @SuppressWarnings("unchecked")
        public Object compute() {
            long[] trace = {1};
            Set<?> spies = new HashSet<>(Spy.many(40, trace));
            long before = trace[0];
            try {
                return DateTimeFormatter.ISO_DATE.withResolverFields((Set<TemporalField>) spies) + " " + trace[0];
            } catch (ArrayStoreException _) {
                return "rejected, untouched: " + (trace[0] == before);
            }
        }
    }

    @Ends("trace ")
    public static final class SubclassAndItsClone extends Scenario {
        @SuppressWarnings("serial")
        static final class Recent extends LinkedHashMap<Spy, Integer> {
            Recent() {
                super(4, 0.5f, true);
            }

            @Override
            protected boolean removeEldestEntry(Map.Entry<Spy, Integer> eldest) {
                return size() > 30;
            }
        }

        @Override
        public Object compute() {
            long[] trace = {1};
            Recent recent = new Recent();
            IntStream.range(0, 200).forEach(i -> recent.merge(new Spy(i * i % 71, trace), 1, Integer::sum));
            pause(0);
            return ((Recent) recent.clone()).values() + " trace " + trace[0];
        }
    }

    @Ends("result.txt = 200 true")
    public static final class EntriesHeldWhileTheMapGrows extends Scenario {
        @Override
        public Object compute() {
            Map<Object, Integer> map = new HashMap<>();
            List<Map.Entry<Object, Integer>> held = new ArrayList<>();
            for (int i = 0; i < 200; i++) {
                map.put(i % 2 == 0 ? new int[0] : List.of(Cover.SURGE, new long[0]), 0);
                map.entrySet().stream().skip(i).forEach(held::add);
            }
            pause(0);
            held.forEach(entry -> entry.setValue(1));
            return map.values().stream().mapToInt(value -> value).sum() + " "
                    + held.stream().allMatch(entry -> map.containsKey(entry.getKey()));
        }
    }

    @Ends("trace ")
    public static final class AmongKeysWithOnlyAnAddress extends Scenario {
        @Override
        public Object compute() {
            long[] trace = {1};
            List<Object> keys = new ArrayList<>();
            for (Spy spy : Spy.many(30, trace)) {
                keys.addAll(List.of(spy, new int[1], new StringBuilder(), echo, Cover.HAIL, String.class, 1, 7));
            }
            Set<Object> set = new HashSet<>(keys);
            pause(0);
            return keys.stream().filter(set::remove).count() + " " + set + " trace " + trace[0];
        }
    }

    @Ends("result-5 = 2 true null")
    public static final class ArraysAsKeysOfAConstant extends Ensemble {
        private static final List<int[]> ROWS = List.of(new int[1], new int[1], new int[1]);
        private static final Map<int[], Integer> PLACES = Map.of(ROWS.get(0), 0, ROWS.get(1), 1, ROWS.get(2), 2);

        @Override
        public Object compute(int member) {
            int[] row = ROWS.get(member % 3);
            Integer place = PLACES.get(row);
            pause(0);
            return place + " " + PLACES.containsKey(row) + " " + PLACES.get(row.clone());
        }
    }

    @Ends("size ")
    public static final class EqualsChangesTheTable extends Scenario {
        record Meddler(int number, Collection<Object> table) {
            @Override
            public int hashCode() {
                return 7;
            }

            @Override
            public boolean equals(Object other) {
                if (other instanceof Meddler that && (number + that.number) % 5 == 0) {
                    table.add(number * 100 + that.number);
                    table.removeIf(element -> element == other && number % 3 == 0);
                }
                return other instanceof Meddler that && that.number == number;
            }
        }

        @Override
        public Object compute() {
            Set<Object> table = new HashSet<>();
            int found = 0;
            for (int i = 0; i < 60; i++) {
                Meddler meddler = new Meddler(pause(i % 40), table);
                found += table.add(meddler) || table.remove(meddler) ? 1 : 0;
            }
            return found + " size " + table.size();
        }
    }

    @Ends("failures ")
    public static final class CompareToThrows extends Scenario {
        record Touchy(int number) implements Comparable<Touchy> {
            @Override
            public int hashCode() {
                return 7;
            }

            @Override
            public int compareTo(Touchy other) {
                return 100 / ((number - other.number) % 17);
            }
        }

        @Override
        public Object compute() {
            Set<Touchy> set = new HashSet<>();
            List<Integer> failures = new ArrayList<>();
            for (int i = 0; i < 60; i++) {
                try {
                    set.add(new Touchy(pause(i)));
                } catch (ArithmeticException _) {
                    failures.add(i);
                }
            }
            return set.size() + " failures " + failures;
        }
    }

    @Ends("calls ")
    public static final class FickleComparators extends Scenario {
        @Override
        public Object compute() {
            int[] calls = {0};
            Comparator<Object> fickle = (left, right) -> (calls[0]++ + left.hashCode() - right.hashCode()) % 3;
            Set<Object> tree = new TreeSet<>(fickle);
            Queue<Object> heap = new PriorityQueue<>(fickle);
            for (int i = 0; i < 40; i++) {
                List<Object> element = List.of(Cover.values()[pause(i % 3)], i);
                tree.add(element);
                heap.add(element);
            }
            List<Object> drained = new ArrayList<>();
            while (!heap.isEmpty()) {
                drained.add(tree.remove(heap.remove()) ? pause(1) : 0);
            }
            return tree + " " + drained + " calls " + calls[0];
        }
    }
}
