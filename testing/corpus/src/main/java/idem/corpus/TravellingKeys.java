package idem.corpus;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.corpus.BrokenKeys.Cover;
import idem.corpus.BrokenKeys.Graded;
import idem.corpus.BrokenKeys.Spy;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Broken keys in tables that are copied: out of the wiring, into requests and children, and back in replies. */
@SuppressWarnings({"ArrayRecordComponent", "CollectionUndefinedEquality"})
final class TravellingKeys {
    private TravellingKeys() {}

    /** Takes the next identity of whichever object hashes it, and can't be hashed once its fuse is negative. */
    record Greedy(int number, int[] fuse) {
        private static final class Token {}

        @Override
        public int hashCode() {
            if (fuse[0] < 0) {
                throw new IllegalStateException("blown");
            }
            return new Token().hashCode() % 3;
        }
    }

    record Cargo(Set<Spy> spies, Map<Graded, Integer> grades, Set<Greedy> greedy, Set<List<Cover>> merged) {
        static Cargo loaded() {
            Map<Graded, Integer> grades = new HashMap<>();
            IntStream.range(0, 90).forEach(i -> grades.put(new Graded(i % 60, i % 7), i));
            Set<Greedy> greedy = new HashSet<>();
            IntStream.range(0, 50).forEach(i -> greedy.add(new Greedy(i, new int[1])));
            List<Cover> changing = new ArrayList<>();
            Set<List<Cover>> merged = new HashSet<>(List.of(List.of(Cover.HAIL), changing));
            changing.add(Cover.HAIL);
            return new Cargo(new HashSet<>(Spy.many(50, new long[1])), grades, greedy, merged);
        }

        String manifest() {
            return spies.stream().map(spy -> spy.trace()[0]).toList()
                    + " " + grades.values()
                    + " " + greedy.stream().filter(greedy::contains).count()
                    + " " + new Greedy.Token().hashCode()
                    + " merged " + merged.size();
        }
    }

    interface Port {
        Future<Cargo> turnAround(Cargo cargo);

        Future<String> inspect(Cargo cargo);
    }

    static class Harbour implements Port {
        @Override
        public Future<Cargo> turnAround(Cargo cargo) {
            return Future.of(cargo);
        }

        @Override
        public Future<String> inspect(Cargo cargo) {
            return Future.of(cargo.manifest());
        }
    }

    /** A voyage is prepared in the wiring, and made by an object that holds a copy of it. */
    abstract static class Voyage implements Program {
        void prepare(Port port) {}

        abstract Object make(Port port);

        @Override
        public final void wire(Wiring wiring) {
            Port port = wiring.create("port", Port.class, new Harbour());
            Publisher results = wiring.publisher("log");
            prepare(port);
            wiring.create("ship", Runnable.class, () -> results.publish("log", String.valueOf(make(port))))
                    .run();
        }
    }

    @Ends("merged 1")
    public static final class InARequest extends Voyage {
        @Override
        Object make(Port port) {
            return port.inspect(Cargo.loaded()).get();
        }
    }

    @Ends("merged 1")
    public static final class InAReplyThatIsReadTwice extends Voyage {
        @Override
        Object make(Port port) {
            Future<Cargo> back = port.turnAround(Cargo.loaded());
            return back.get().manifest() + "\n" + back.get().manifest();
        }
    }

    @Ends("merged 1")
    public static final class InARequestOfTheWiring extends Voyage {
        private final List<Future<String>> asked = new ArrayList<>();

        @Override
        void prepare(Port port) {
            asked.add(port.inspect(Cargo.loaded()));
        }

        @Override
        Object make(Port port) {
            return asked.getFirst().get();
        }
    }

    @Ends("untouched: true, found: false, merged 2")
    public static final class InTheWiringsCopy extends Voyage {
        private final long[] trace = {1};
        private final List<Object> changing = new ArrayList<>(List.of(Cover.QUAKE, new Spy(1, trace)));
        private final Set<Object> set = new HashSet<>(List.of(changing));
        private final Cargo cargo = Cargo.loaded();
        private long traceWhenWired;

        @Override
        void prepare(Port port) {
            changing.add(Cover.SURGE);
            traceWhenWired = trace[0];
        }

        @Override
        Object make(Port port) {
            return cargo.manifest() + " untouched: " + (trace[0] == traceWhenWired) + ", found: "
                    + set.contains(changing) + ", merged " + cargo.merged().size();
        }
    }

    @Ends("merged 1")
    public static final class InAChildsArgument extends Voyage {
        interface Store {
            Future<String> manifest();
        }

        record Hold(Cargo cargo) implements Store {
            @Override
            public Future<String> manifest() {
                return Future.of(cargo.manifest());
            }
        }

        @Override
        Object make(Port port) {
            return Idem.spawn(Store.class, Hold::new, Cargo.loaded()).manifest().get();
        }
    }

    @Ends("blown")
    public static final class UnhashableOnArrival extends Voyage {
        @Override
        Object make(Port port) {
            Cargo cargo = Cargo.loaded();
            cargo.greedy().stream().skip(20).limit(1).forEach(key -> key.fuse()[0] = -1);
            Future<String> failed = port.inspect(cargo);
            String afterwards = port.inspect(Cargo.loaded()).get();
            try {
                return failed.get();
            } catch (RuntimeException e) {
                return e.getMessage() + " " + afterwards;
            }
        }
    }

    @Ends("log = [class java.util.LinkedHashSet, class java.util.LinkedHashMap, class java.util.ArrayList] true")
    public static final class ClassesOnArrival extends Voyage {
        private final Set<Object> routes = new HashSet<>();

        @Override
        void prepare(Port port) {
            routes.add(List.of(port, Cover.HAIL));
        }

        @Override
        Object make(Port port) {
            Cargo sent = new Cargo(Set.of(), Map.of(), Set.of(), Set.of(List.of()));
            Cargo back = port.turnAround(sent).get();
            return Stream.of(
                                    back.spies(),
                                    back.grades(),
                                    back.merged().iterator().next())
                            .map(Object::getClass)
                            .toList()
                    + " " + routes.contains(List.of(port, Cover.HAIL)) + " " + routes.hashCode();
        }
    }

    /** Unlike a tree, it arrives as a hash table. */
    @Ends("merged 3")
    public static final class OutOfAViewThatHoldsRepeats extends Voyage {
        @Override
        Object make(Port port) {
            List<List<Cover>> repeats = IntStream.range(0, 30)
                    .mapToObj(i -> List.of(Cover.values()[i % 3]))
                    .toList();
            Set<List<Cover>> view = Collections.unmodifiableSet(new AbstractSet<>() {
                @Override
                public int size() {
                    return repeats.size();
                }

                @Override
                public Iterator<List<Cover>> iterator() {
                    return repeats.iterator();
                }
            });
            return port.inspect(new Cargo(Set.of(), Map.of(), Set.of(), view)).get();
        }
    }

    record NeverEqual() implements Comparator<Object> {
        @Override
        public int compare(Object left, Object right) {
            return 1;
        }
    }

    @Ends("merged 30")
    public static final class OutOfATreeThatHoldsRepeats extends Voyage {
        @Override
        Object make(Port port) {
            Set<List<Cover>> repeats = new TreeSet<>(new NeverEqual());
            IntStream.range(0, 30).forEach(i -> repeats.add(List.of(Cover.values()[i % 3])));
            return port.inspect(new Cargo(Set.of(), Map.of(), Set.of(), repeats))
                    .get();
        }
    }
}
