package idem.corpus;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.util.AbstractMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sets and maps that must find and place keys after a journey as they did before it, or be refused. */
final class TravellingOrders {
    private static final List<String> WORDS = List.of("USD", "chf", "Yen", "euro");
    private static final List<String> OTHER_WORDS = List.of("usd", "CHF", "dkk", "A", "euro");

    private TravellingOrders() {}

    enum Peril {
        WIND,
        HAIL {},
        FLOOD
    }

    enum ByLength implements Comparator<String> {
        SHORTEST_FIRST {
            @Override
            public int compare(String left, String right) {
                return Integer.compare(left.length(), right.length());
            }
        }
    }

    record ByLetter(int place) implements Comparator<String> {
        @Override
        public int compare(String left, String right) {
            return Character.compare(left.charAt(place % left.length()), right.charAt(place % right.length()));
        }
    }

    record Period(int years) implements Comparable<Period> {
        @Override
        public int compareTo(Period other) {
            return Integer.compare(years, other.years);
        }
    }

    /** A table, and the keys to try on it. */
    record OfMap<K extends Comparable<K>>(Map<K, Integer> map, List<K> keys, boolean writable) {
        String outcome() {
            StringBuilder text = new StringBuilder(map.toString());
            for (K key : keys) {
                text.append(map.get(key)).append(map.keySet());
                if (writable) {
                    text.append(map.put(key, -1)).append(map);
                }
            }
            return text + (writable ? " " + (map instanceof SortedMap) + map.remove(keys.getFirst()) + map : "");
        }
    }

    record OfSet<K extends Comparable<K>>(Set<K> set, List<K> keys, boolean writable) {
        String outcome() {
            StringBuilder text = new StringBuilder(set.toString());
            for (K key : keys) {
                text.append(set.contains(key));
                if (writable) {
                    text.append(set.add(key)).append(set);
                }
            }
            return text + (writable ? " " + set.remove(keys.getFirst()) + set : "");
        }
    }

    record Trials<K extends Comparable<K>>(List<OfMap<K>> maps, List<OfSet<K>> sets) {
        /** Tries a new map of each kind by itself, and through each of the views that any map has. */
        static <K extends Comparable<K>> Trials<K> of(
                List<Supplier<Map<K, Integer>>> kinds, List<K> held, List<K> tried) {
            Trials<K> trials = new Trials<>(new ArrayList<>(), new ArrayList<>());
            for (Supplier<Map<K, Integer>> kind : kinds) {
                trials.add(filled(kind.get(), held), tried, true);
                trials.add(kind.get(), tried, true);
                trials.add(Collections.unmodifiableMap(filled(kind.get(), held)), tried, false);
                trials.add(filled(kind.get(), held).keySet(), tried, false);
                trials.add(Collections.unmodifiableMap(filled(kind.get(), held)).keySet(), tried, false);
                trials.add(setIn(kind.get(), held), tried, true);
                if (filled(kind.get(), held) instanceof SequencedMap<K, Integer> map) {
                    trials.add(map.sequencedKeySet().reversed(), tried, false);
                    trials.add(((SequencedMap<K, Integer>) filled(kind.get(), held)).reversed(), tried, true);
                }
            }
            return trials;
        }

        void add(Map<K, Integer> map, List<K> keys, boolean writable) {
            maps.add(new OfMap<>(map, keys, writable));
        }

        void add(Set<K> set, List<K> keys, boolean writable) {
            sets.add(new OfSet<>(set, keys, writable));
        }

        List<String> outcomes() {
            List<String> outcomes = new ArrayList<>();
            maps.forEach(trial -> outcomes.add(trial.outcome()));
            sets.forEach(trial -> outcomes.add(trial.outcome()));
            return outcomes;
        }
    }

    record Cargo(
            Trials<String> words,
            Trials<BigDecimal> amounts,
            Trials<Peril> perils,
            Trials<DayOfWeek> days,
            Trials<Period> periods,
            Set<String> recent,
            List<Optional<Double>> numbers) {
        static Cargo loaded() {
            Trials<Peril> perils = Trials.of(
                    List.of(() -> new EnumMap<>(Peril.class), TreeMap::new),
                    List.of(Peril.FLOOD),
                    List.of(Peril.HAIL, Peril.WIND));
            perils.add(EnumSet.of(Peril.HAIL), List.of(Peril.FLOOD, Peril.WIND), true);
            Trials<DayOfWeek> days = Trials.of(
                    List.of(() -> new EnumMap<>(DayOfWeek.class)),
                    List.of(),
                    List.of(DayOfWeek.FRIDAY, DayOfWeek.MONDAY));
            days.add(EnumSet.noneOf(DayOfWeek.class), List.of(DayOfWeek.FRIDAY, DayOfWeek.MONDAY), true);
            Set<String> recent = Collections.newSequencedSetFromMap(new LinkedHashMap<>(4, 0.75f, true));
            recent.addAll(WORDS);
            return new Cargo(
                    wordTrials(),
                    Trials.of(
                            List.of(TreeMap::new, LinkedHashMap::new),
                            List.of(new BigDecimal("1.0"), new BigDecimal("1E+3")),
                            List.of(new BigDecimal("1.00"), new BigDecimal("1000"))),
                    perils,
                    days,
                    Trials.of(List.of(TreeMap::new), List.of(new Period(100), new Period(10)), List.of(new Period(50))),
                    recent,
                    new LinkedList<>(Arrays.asList(
                            Optional.of(-0.0),
                            Optional.of(Double.longBitsToDouble(0xfff8_0000_0000_0123L)),
                            Optional.empty())));
        }

        private static Trials<String> wordTrials() {
            Trials<String> words = Trials.of(
                    List.of(
                            TreeMap::new,
                            () -> new TreeMap<>(String.CASE_INSENSITIVE_ORDER),
                            () -> new TreeMap<>(Comparator.<String>naturalOrder()),
                            () -> new TreeMap<>(new ByLetter(1)),
                            () -> new TreeMap<>(ByLength.SHORTEST_FIRST),
                            LinkedHashMap::new,
                            () -> new LinkedHashMap<>(4, 0.75f, true)),
                    WORDS,
                    OTHER_WORDS);
            List<String> withNull = Arrays.asList("usd", null, "A");
            words.add(new TreeMap<>(Comparator.nullsFirst(String.CASE_INSENSITIVE_ORDER)), withNull, true);
            words.add(new TreeSet<>(Comparator.nullsLast(Comparator.<String>reverseOrder())), withNull, true);
            words.add(new LinkedHashSet<>(withNull), withNull, true);
            words.add(new LinkedHashSet<>(WORDS).reversed(), OTHER_WORDS, true);
            words.add(new TreeSet<>(WORDS).descendingSet(), OTHER_WORDS, true);
            words.add(new TreeSet<>(WORDS).headSet("v"), OTHER_WORDS, true);
            var rates = new TreeMap<String, Integer>(String.CASE_INSENSITIVE_ORDER);
            filled(rates, WORDS);
            words.add(rates.headMap("V"), OTHER_WORDS, false);
            words.add(rates.sequencedKeySet(), OTHER_WORDS, false);
            words.add(Collections.unmodifiableNavigableMap(rates).descendingKeySet(), OTHER_WORDS, false);
            words.add(Collections.unmodifiableSequencedSet(rates.navigableKeySet()), OTHER_WORDS, false);
            words.add(Collections.unmodifiableSequencedMap(rates).sequencedKeySet(), OTHER_WORDS, false);
            words.add(Collections.unmodifiableSortedMap(rates).reversed().keySet(), OTHER_WORDS, false);
            words.add(filled(new Bounded(), WORDS).keySet(), OTHER_WORDS, false);
            return words;
        }

        List<String> outcomes() {
            List<String> outcomes = new ArrayList<>();
            List.of(words, amounts, perils, days, periods).forEach(trials -> outcomes.addAll(trials.outcomes()));
            outcomes.add(((SequencedSet<String>) recent).getFirst());
            numbers.forEach(number -> outcomes.add(
                    number.map(Double::doubleToRawLongBits) + " " + number.map(sign -> Math.copySign(1, sign))));
            return outcomes;
        }

        /** {@return how this cargo's tables differ from those of one that has not travelled} */
        String differences() {
            List<String> here = outcomes();
            List<String> home = loaded().outcomes();
            for (int i = 0; i < home.size(); i++) {
                if (!home.get(i).equals(here.get(i))) {
                    return "trial " + i + " gives " + here.get(i) + " for " + home.get(i);
                }
            }
            return "alike";
        }
    }

    @SuppressWarnings("serial")
    static final class Bounded extends LinkedHashMap<String, Integer> {
        @Override
        protected boolean removeEldestEntry(Map.Entry<String, Integer> eldest) {
            return size() > 2;
        }
    }

    static final class AnyCase extends AbstractMap<String, Integer> {
        @Override
        public boolean containsKey(@Nullable Object key) {
            return "usd".equalsIgnoreCase((String) key);
        }

        @Override
        public Set<Entry<String, Integer>> entrySet() {
            return Map.of("USD", 1).entrySet();
        }
    }

    static <K> Map<K, Integer> filled(Map<K, Integer> map, List<K> keys) {
        keys.forEach(key -> map.put(key, map.size()));
        return map;
    }

    @SuppressWarnings({"unchecked", "rawtypes"})
    static <K> Set<K> setIn(Map<K, Integer> empty, List<K> keys) {
        Set<K> set = Collections.newSetFromMap((Map) empty);
        set.addAll(keys);
        return set;
    }

    interface Port {
        Future<String> inspect(Cargo cargo);

        Future<Cargo> load();

        Future<Set<String>> tally(Set<String> words);

        Future<Set<String>> byLambda();
    }

    static final class Harbour implements Port {
        private final @Nullable Cargo stored;

        Harbour(@Nullable Cargo stored) {
            this.stored = stored;
        }

        @Override
        public Future<String> inspect(Cargo cargo) {
            return Future.of((stored == null ? cargo : stored).differences());
        }

        @Override
        public Future<Cargo> load() {
            return Future.of(Cargo.loaded());
        }

        @Override
        public Future<Set<String>> tally(Set<String> words) {
            return Future.of(words);
        }

        @Override
        public Future<Set<String>> byLambda() {
            return Future.of(sortedByLambda());
        }
    }

    static Set<String> sortedByLambda() {
        return new TreeSet<>(Comparator.comparing(String::length));
    }

    abstract static class Voyage implements Program {
        void prepare(Port port) {}

        abstract Object make(Port port);

        @Override
        public final void wire(Wiring wiring) {
            Port port = wiring.create("port", Port.class, new Harbour(null));
            Publisher results = wiring.publisher("log");
            prepare(port);
            wiring.create("ship", Runnable.class, () -> results.publish("log", String.valueOf(make(port))))
                    .run();
        }
    }

    @Ends("log = alike")
    public static final class InARequest extends Voyage {
        @Override
        Object make(Port port) {
            return port.inspect(Cargo.loaded()).get();
        }
    }

    /** The cargo waits in the object, where a checkpoint may find it, and then travels on. */
    @Ends("log = alike alike")
    public static final class InAReply extends Voyage {
        @Override
        Object make(Port port) {
            Cargo cargo = port.load().get();
            return port.inspect(cargo).get() + " " + cargo.differences();
        }
    }

    @Ends("log = alike alike")
    public static final class InATask extends Voyage {
        @Override
        Object make(Port port) {
            Future<String> there = Idem.task(Cargo::differences, Cargo.loaded());
            Future<Cargo> back = Idem.task((Integer _) -> Cargo.loaded(), 0);
            return there.get() + " " + back.get().differences();
        }
    }

    @Ends("log = alike")
    public static final class ToAChild extends Voyage {
        @Override
        Object make(Port port) {
            Port child = Idem.spawn(Port.class, Harbour::new, Cargo.loaded());
            return child.inspect(Cargo.loaded()).get();
        }
    }

    @Ends("log = alike")
    public static final class FromTheWiring extends Voyage {
        private Future<String> verdict = Future.of("not sent");

        @Override
        void prepare(Port port) {
            verdict = port.inspect(Cargo.loaded());
        }

        @Override
        Object make(Port port) {
            return verdict.get();
        }
    }

    @Ends("refused: not-a-value")
    public static final class LambdaFromTheWiring extends Voyage {
        @Override
        void prepare(Port port) {
            var _ = port.tally(Collections.unmodifiableSet(sortedByLambda()));
        }

        @Override
        Object make(Port port) {
            return "sent";
        }
    }

    @Ends("refused: not-a-value")
    public static final class LambdaInPlainSight extends Voyage {
        @Override
        Object make(Port port) {
            return port.tally(new TreeSet<>(Comparator.comparing(String::length).reversed()));
        }
    }

    @Ends("refused: not-a-value")
    public static final class LambdaForATask extends Voyage {
        @Override
        Object make(Port port) {
            Set<String> words = new TreeSet<>(String::compareToIgnoreCase);
            return Idem.task((Set<String> sent) -> sent.size(), words);
        }
    }

    @Ends("refused: not-a-value")
    public static final class LambdaInAReply extends Voyage {
        interface Sorter {
            Future<Map<String, Integer>> sort();
        }

        static final class ByLengths implements Sorter {
            @Override
            public Future<Map<String, Integer>> sort() {
                Map<String, Integer> sorted = new TreeMap<>(Comparator.comparingInt(String::length));
                sorted.put("USD", 1);
                return Future.of(sorted);
            }
        }

        @Override
        Object make(Port port) {
            return Idem.spawn(Sorter.class, (Integer _) -> new ByLengths(), 0).sort();
        }
    }

    @Ends("log = [USD, euro]")
    public static final class LambdaThatStaysHome extends Voyage {
        @Override
        Object make(Port port) {
            Set<String> words = new TreeSet<>(Comparator.comparing(String::length));
            words.addAll(WORDS);
            return port.tally(new LinkedHashSet<>(Future.of(words).get())).get();
        }
    }

    @Ends("log = [comparator, comparator, comparator, comparator, class, class, class, values, values, values]")
    @SuppressWarnings({"unchecked", "rawtypes"})
    public static final class WhatCannotTravel extends Voyage {
        private final List<String> causes = new ArrayList<>();

        record Holding(Comparator<String> order) implements Comparator<String> {
            @Override
            public int compare(String left, String right) {
                return order.compare(left, right);
            }
        }

        @Override
        Object make(Port port) {
            try {
                port.byLambda().get();
            } catch (RuntimeException e) {
                note(e);
            }
            send(port, sortedByLambda());
            send(port, Collections.unmodifiableSet(sortedByLambda()));
            send(port, new TreeMap<String, Integer>(Comparator.nullsFirst(String::compareTo)).keySet());
            send(port, new AnyCase().keySet());
            send(port, Collections.unmodifiableMap(new AnyCase()).keySet());
            send(port, setIn(new Bounded(), WORDS));
            send(port, new TreeSet<>(new Holding(String::compareTo)));
            send(port, (Set) Set.of(new ArrayDeque<>(WORDS)));
            send(port, (Set) Set.of(new PriorityQueue<>(WORDS)));
            return causes;
        }

        private void send(Port port, Set<String> words) {
            try {
                causes.add(port.tally(words).get().toString());
            } catch (IllegalArgumentException e) {
                note(e);
            }
        }

        private void note(RuntimeException failure) {
            for (String cause : List.of("comparator", "class", "values")) {
                if (String.valueOf(failure.getMessage()).contains(cause)) {
                    causes.add(cause);
                }
            }
        }
    }
}
