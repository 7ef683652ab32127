package idem.verifier.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** With a comparator that keeps its contract, the same random steps show the same of Idem's classes as of the JDK's. */
class SortedCollectionsTest {
    private static final int SEEDS = 300;
    private static final int STEPS = 120;

    @Test
    void aTreeMapAndItsRanges() {
        compare(seed -> exercise(new StableTreeMap<>(), seed), seed -> exercise(new TreeMap<>(), seed));
    }

    @Test
    void aTreeSetAndItsRanges() {
        compare(seed -> exercise(new StableTreeSet<>(), seed), seed -> exercise(new TreeSet<>(), seed));
    }

    @Test
    @SuppressWarnings("unchecked")
    void aCloneHasViewsOfItsOwn() {
        var tree = new StableTreeMap<Integer, Integer>();
        List<Object> views = List.of(tree.keySet(), tree.descendingMap());
        var copy = (StableTreeMap<Integer, Integer>) tree.clone();
        copy.put(1, 2);

        assertThat(views + " " + copy.keySet() + copy.descendingMap()).isEqualTo("[[], {}] [1]{1=2}");
    }

    @Test
    void aPriorityQueue() {
        compare(seed -> exercise(new StableQueue<>(), seed), seed -> exercise(new PriorityQueue<>(), seed));
    }

    private static void compare(Function<Random, List<String>> ours, Function<Random, List<String>> jdks) {
        for (int seed = 0; seed < SEEDS; seed++) {
            assertThat(ours.apply(new Random(seed))).as("seed %d", seed).isEqualTo(jdks.apply(new Random(seed)));
        }
    }

    private static List<String> exercise(NavigableMap<Integer, Integer> tree, Random random) {
        List<String> log = new ArrayList<>();
        List<NavigableMap<Integer, Integer>> views = new ArrayList<>(List.of(tree));
        for (int step = 0; step < STEPS; step++) {
            tree.put(key(random), step);
            var view = views.get(random.nextInt(views.size()));
            int key = key(random);
            log.add(attempt(() -> switch (random.nextInt(10)) {
                case 0 -> views.add(view.headMap(key, random.nextBoolean()));
                case 1 -> views.add(view.tailMap(key, random.nextBoolean()));
                case 2 -> views.add(view.subMap(key, true, key(random), random.nextBoolean()));
                case 3 -> views.add(view.reversed());
                case 4 -> view.merge(key, 1, Integer::sum) + " " + view.remove(key + 1);
                case 5 -> view.pollLastEntry() + " " + view.floorEntry(key) + view.higherKey(key) + view.firstKey();
                case 6 -> removeSome(view.entrySet().iterator(), random);
                case 7 -> view.subMap(key, key + 9) + " " + view.tailMap(key).values() + view.headMap(key);
                case 8 -> look(view.descendingKeySet(), random);
                default -> look(view.navigableKeySet(), random);
            }));
            log.add(view + " " + view.size() + view.isEmpty() + view.containsKey(key) + view.get(key));
        }
        return log;
    }

    private static List<String> exercise(NavigableSet<Integer> tree, Random random) {
        List<String> log = new ArrayList<>();
        for (int step = 0; step < STEPS; step++) {
            tree.add(key(random));
            log.add(attempt(() -> look(random.nextBoolean() ? tree : tree.reversed(), random)) + tree);
        }
        return log;
    }

    private static List<String> exercise(PriorityQueue<Integer> queue, Random random) {
        List<String> log = new ArrayList<>();
        for (int step = 0; step < STEPS; step++) {
            // Small boxes are cached, so the JDK's queue also takes equal ones for the same.
            random.ints(6, 0, 100).forEach(queue::add);
            log.add(queue.remove(random.nextInt(100)) + removeSome(queue.iterator(), random) + queue);
        }
        return log;
    }

    private static String look(NavigableSet<Integer> keys, Random random) {
        int key = key(random);
        NavigableSet<Integer> range = switch (random.nextInt(3)) {
            case 0 -> keys.headSet(key, random.nextBoolean());
            case 1 -> keys.tailSet(key, random.nextBoolean());
            default -> keys.subSet(key, random.nextBoolean(), key(random), true);
        };
        return range.stream().sorted().toList() + " " + range.size() + range.lower(key) + range.ceiling(key)
                + keys.headSet(key) + keys.tailSet(key) + removeSome(range.descendingIterator(), random)
                + range.remove(key) + range.contains(key + 1) + range.pollFirst() + range.last();
    }

    private static String removeSome(Iterator<?> elements, Random random) {
        StringBuilder met = new StringBuilder();
        while (elements.hasNext()) {
            met.append(elements.next()).append(' ');
            if (random.nextInt(8) == 0) {
                elements.remove();
            }
        }
        return met + attempt(elements::next);
    }

    private static int key(Random random) {
        return 1000 + random.nextInt(60);
    }

    private static String attempt(Supplier<?> step) {
        try {
            return String.valueOf(step.get());
        } catch (RuntimeException e) {
            return e.toString();
        }
    }
}
