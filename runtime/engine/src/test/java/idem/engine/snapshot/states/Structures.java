package idem.engine.snapshot.states;

import idem.verifier.runtime.Hashes;
import idem.verifier.runtime.Identified;
import idem.verifier.runtime.Ordered;
import idem.verifier.runtime.StableMap;
import idem.verifier.runtime.StableSet;
import java.math.MathContext;
import java.time.Month;
import java.time.chrono.IsoChronology;
import java.util.*;
import java.util.stream.*;

/** Aliasing, collections and their views. */
public final class Structures {
    public enum Peril {
        WIND,
        FLOOD {
            @Override
            public String toString() {
                return "water";
            }
        },
        FIRE
    }

    public static final class Primitives extends State {
        boolean flag = true;
        byte small = -7;
        short medium = Short.MIN_VALUE;
        char letter = '\uFFFE';
        long large = Long.MIN_VALUE;
        float single = Float.intBitsToFloat(0x7FC00123);
        double[] doubles = {-0.0, Double.longBitsToDouble(0x7FF8000000000456L)};
        boolean[] flags = new boolean[70_000];
        Object[] boxes = {true, (byte) -1, (short) -2, '\u9000', -3, 4L << 40, -0.0f, 1e300, "é\uD800", "", null};

        public Primitives() {
            flags[69_999] = true;
        }

        @Override
        List<?> observe() {
            return List.of(
                    flag,
                    small,
                    medium,
                    (int) letter,
                    large,
                    Float.floatToRawIntBits(single),
                    Arrays.stream(doubles)
                            .mapToLong(Double::doubleToRawLongBits)
                            .boxed()
                            .toList(),
                    Arrays.hashCode(flags),
                    Arrays.hashCode(boxes),
                    boxes[0] == Boolean.TRUE);
        }
    }

    public static final class Aliases extends State {
        record Pair(Object left, Object right) {}

        static class Base {
            int shadowed = 1;
        }

        static final class Derived extends Base {
            int shadowed = 2;
        }

        int[] shared = new int[5000];
        int[] twin = new int[5000];
        Object[] cycle = new Object[2];
        Pair pair = new Pair(shared, cycle);
        Derived derived = new Derived();
        Class<?>[] classes = {int.class, void.class, Pair.class, Pair[][].class};

        public Aliases() {
            cycle[0] = pair;
            cycle[1] = this;
        }

        @Override
        List<?> observe() {
            shared[3]++;
            return List.of(
                    ((int[]) pair.left())[3],
                    twin[3],
                    cycle[0] == pair,
                    cycle[1] == this,
                    pair.right() == cycle,
                    derived.shadowed,
                    ((Base) derived).shadowed,
                    classes[2] == Pair.class,
                    List.of(classes));
        }
    }

    public static final class LiveViews extends State {
        List<Integer> list = new ArrayList<>(List.of(1, 2, 3, 4, 5));
        Iterator<Integer> stale = list.iterator();
        boolean added = list.add(6);
        List<Integer> middle = list.subList(1, 4);
        TreeMap<String, Integer> sorted = new TreeMap<>(Comparator.reverseOrder());
        SortedMap<String, Integer> head = sorted.headMap("m");
        PriorityQueue<String> ties = new PriorityQueue<>(String.CASE_INSENSITIVE_ORDER);
        ArrayDeque<Integer> ring = new ArrayDeque<>(4);
        Map<Integer, Integer> recent = new StableMap<>(4, 0.75f, true);
        Map<String, Integer> plain = new HashMap<>(1024);
        Iterator<Map.Entry<String, Integer>> halfway;

        public LiveViews() {
            for (String word : "b A z a B q Z aa b".split(" ")) {
                sorted.put(word, word.length());
                ties.add(word);
                plain.put(word, 0);
                ring.addFirst(ties.size());
                recent.put(ties.size() % 5, 0);
            }
            halfway = plain.entrySet().iterator();
            halfway.next();
        }

        @Override
        List<?> observe() {
            middle.clear();
            head.put("x", 9);
            halfway.remove();
            halfway.next().setValue(7);
            recent.get(2);
            return List.of(
                    outcome(stale::next),
                    list,
                    sorted,
                    drain(halfway),
                    plain,
                    ring,
                    recent,
                    ties.toString(),
                    Stream.generate(ties::poll).limit(9).toList());
        }
    }

    public static final class Sentinels extends State {
        private static final List<int[]> TABLE = List.of(new int[] {1}, new int[] {2});
        private static final Map<Object, Object> MARKERS = new StableMap<>();

        static {
            Stream.of(Peril.values()).forEach(peril -> MARKERS.put(peril, new Object()));
            Stream.of(Month.values()).forEach(month -> MARKERS.put(month, new Object()));
        }

        Set<String> set = new HashSet<>(Set.of("a"));
        Set<String> sorted = new TreeSet<>(set);
        List<String> one = List.of("only");
        Set<String> single = Set.of("only");
        Map<Peril, String> nulls = new EnumMap<>(Peril.class);
        Set<Peril> some = EnumSet.of(Peril.FLOOD);
        Object[] shared = {Collections.emptyList(), List.of(), Optional.empty(), Locale.ROOT, Comparator.naturalOrder()
        };
        int[] row = TABLE.get(1);
        List<Object> markers = new ArrayList<>(MARKERS.values());

        public Sentinels() {
            nulls.put(Peril.FLOOD, null);
        }

        @Override
        List<?> observe() {
            some.addAll(EnumSet.of(Peril.WIND));
            return List.of(
                    set.remove("a"),
                    sorted.remove("a"),
                    one.size(),
                    single.size(),
                    nulls,
                    some,
                    shared[0] == Collections.EMPTY_LIST,
                    shared[1] == List.of(),
                    shared[2] == Optional.empty(),
                    shared[3] == Locale.ROOT,
                    shared[4] == Comparator.naturalOrder(),
                    row == TABLE.get(1),
                    markers.equals(new ArrayList<>(MARKERS.values())));
        }
    }

    public static final class IdentityKeys extends State {
        record Key(Peril peril, int year) {}

        /** All of these collide, so that their bucket is sorted. */
        record Colliding(Peril peril, int number) implements Identified {
            @Override
            public int hashCode() {
                return Hashes.of(peril);
            }
        }

        List<Object> keys = new ArrayList<>(List.of(
                Peril.WIND,
                Peril.FLOOD,
                String.class,
                new Object(),
                new int[0],
                new Key(Peril.FIRE, 1),
                List.of(1, List.of(Peril.FIRE)),
                Optional.of(Month.MAY),
                "plain",
                MathContext.DECIMAL32,
                IsoChronology.INSTANCE,
                Map.entry(1, Peril.WIND),
                new StableSet<>(List.of(Peril.WIND, Peril.FIRE))));
        Map<Object, Integer> linked = new StableMap<>();
        Set<Object> frozenSet;
        Map<Object, Object> frozenMap;
        Iterator<Map.Entry<Object, Integer>> halfway;
        Map.Entry<Object, Integer> held;

        public IdentityKeys() {
            IntStream.range(0, 40).forEach(i -> keys.add(new Colliding(Peril.FIRE, i)));
            keys.forEach(key -> linked.put(key, linked.size()));
            frozenSet = Ordered.copyOf(keys);
            frozenMap = Ordered.copyOf(linked);
            halfway = linked.entrySet().iterator();
            IntStream.range(0, 20).forEach(_ -> held = halfway.next());
        }

        @Override
        List<?> observe() {
            held.setValue(-1);
            halfway.remove();
            List<Integer> rest =
                    drain(halfway).stream().map(Map.Entry::getValue).toList();
            List<Integer> found = keys.stream().map(linked::get).toList();
            IntStream.range(0, 200).forEach(i -> linked.merge(new Colliding(Peril.FIRE, i), 1, Integer::sum));
            return List.of(
                    rest,
                    found,
                    linked.values(),
                    frozenSet.containsAll(keys),
                    keys.stream().map(frozenMap::get).toList());
        }
    }

    /** Tables such as those that the JDK keeps inside a formatter. */
    public static final class TablesOfTheJdk extends State {
        List<Object> keys = new ArrayList<>(List.of(Peril.FLOOD, String.class, new Object(), "plain"));
        Map<Object, Integer> table = new HashMap<>();
        Set<Object> frozenSet;
        Map<Object, Integer> frozenMap;

        public TablesOfTheJdk() {
            keys.addAll(List.of(Month.values()));
            // These collide, so that their bucket becomes a tree.
            LongStream.range(0, 40).forEach(i -> keys.add(i << 32 | i));
            keys.forEach(key -> table.put(key, table.size()));
            frozenSet = Set.copyOf(keys);
            frozenMap = Map.copyOf(table);
        }

        @Override
        List<?> observe() {
            return List.of(
                    keys.stream().map(table::remove).toList(),
                    frozenSet.containsAll(keys),
                    keys.stream().map(frozenMap::get).toList());
        }
    }

    public static final class ChangedKey extends State {
        List<Object> key = new ArrayList<>(List.of("a", Peril.FIRE));
        Set<Object> set = new StableSet<>(List.of(key, Peril.WIND));
        boolean changed = key.add("b");

        @Override
        List<?> observe() {
            return List.of(set.contains(key), key.remove("b"), set.contains(key), set.contains(Peril.WIND));
        }
    }

    public static final class LongChain extends State {
        LinkedList<Integer> links =
                IntStream.range(0, 1_000_000).boxed().collect(Collectors.toCollection(LinkedList::new));

        @Override
        List<?> observe() {
            return List.of(links.hashCode(), links.reversed().hashCode());
        }
    }
}
