package idem.verifier.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With keys that keep their contracts, a program's tables do just what the JDK's linked ones do. */
@SuppressWarnings({"NullAway", "serial", "CollectionUndefinedEquality"})
class StableTablesTest {
    private static final int STEPS = 30_000;

    record Ranked(int number) implements Comparable<Ranked>, Identified {
        @Override
        public int hashCode() {
            return number % 2;
        }

        @Override
        public int compareTo(Ranked other) {
            return Integer.compare(number / 4, other.number / 4);
        }
    }

    /** Makes keys that spread well, that share a bucket or a whole hash, that compare or not, and that have no hash. */
    private static List<Object> keys(int seed) {
        List<Object> keys = new ArrayList<>(Arrays.asList(null, Thread.State.NEW, "text"));
        for (int i = 0; i < 80; i++) {
            keys.addAll(
                    switch (seed % 4) {
                        case 0 -> List.of(new Ranked(i), i + 2);
                        case 1 -> List.of((long) i << 32 | i, i << 6);
                        case 2 -> List.of(List.of(i, -31 * i), new Ranked(i), new int[0]);
                        default -> List.of(i, new StringBuilder());
                    });
        }
        return keys;
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
    void aMapDoesWhatTheJdksDoes(int seed) {
        boolean inAccessOrder = seed / 4 == 1;
        int limit = seed / 4 == 2 ? 40 : Integer.MAX_VALUE;
        LinkedHashMap<Object, Integer> expected = new LinkedHashMap<>(seed, 0.75f, inAccessOrder) {
            @Override
            protected boolean removeEldestEntry(Map.Entry<Object, Integer> eldest) {
                return size() > limit;
            }
        };
        LinkedHashMap<Object, Integer> actual = new StableMap<>(seed, 0.75f, inAccessOrder) {
            @Override
            protected boolean removeEldestEntry(Map.Entry<Object, Integer> eldest) {
                return size() > limit;
            }
        };
        List<Object> keys = keys(seed);
        Random forExpected = new Random(seed);
        Random forActual = new Random(seed);
        for (int i = 0; i < STEPS; i++) {
            assertThat(outcome(() -> step(actual, keys, forActual)))
                    .as("step %d of seed %d", i, seed)
                    .isEqualTo(outcome(() -> step(expected, keys, forExpected)));
            assertThat(List.copyOf(actual.entrySet()).equals(List.copyOf(expected.entrySet())))
                    .as("the entries after step %d of seed %d", i, seed)
                    .isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void aSetDoesWhatTheJdksDoes(int seed) {
        LinkedHashSet<Object> expected = new LinkedHashSet<>();
        LinkedHashSet<Object> actual = new StableSet<>();
        List<Object> keys = keys(seed);
        Random forExpected = new Random(seed);
        Random forActual = new Random(seed);
        for (int i = 0; i < STEPS; i++) {
            assertThat(outcome(() -> step(actual, keys, forActual)))
                    .as("step %d of seed %d", i, seed)
                    .isEqualTo(outcome(() -> step(expected, keys, forExpected)));
            assertThat(actual.toArray()).isEqualTo(expected.toArray());
        }
    }

    /** One that a new JDK adds would work on the inherited fields, which are empty. */
    @Test
    void noMethodOfTheJdksMapsIsInherited() {
        for (Method method : StableMap.class.getMethods()) {
            if (!Modifier.isStatic(method.getModifiers())) {
                assertThat(method.getDeclaringClass()).as("%s", method).isNotIn(HashMap.class, LinkedHashMap.class);
            }
        }
    }

    @Test
    @Timeout(20)
    void keysThatCollideAreNotSearchedOneByOne() {
        int count = 300_000;
        List<Object> arrays =
                Stream.<Object>generate(() -> new int[0]).limit(count).toList();
        List<Long> oneHash =
                IntStream.range(0, count).mapToObj(i -> (long) i << 32 | i).toList();

        assertThat(new StableSet<>(arrays).containsAll(arrays)).isTrue();
        assertThat(new StableSet<>(oneHash).containsAll(oneHash)).isTrue();
    }

    @Test
    void aViewIsTheSameEachTimeAndEqualTablesAreNot() {
        Map<String, Integer> map = new StableMap<>(Map.of("a", 1));
        Map<String, Integer> twin = new StableMap<>(map);

        assertThat(Identities.same(map.values(), map.values())).isTrue();
        assertThat(Identities.same(map.keySet(), twin.keySet())).isFalse();
        assertThat(Identities.same(map, twin)).isFalse();
        assertThat(Identities.same(map.entrySet().toArray()[0], twin.entrySet().toArray()[0]))
                .isFalse();
    }

    private static @Nullable Object outcome(Supplier<Object> step) {
        try {
            return step.get();
        } catch (RuntimeException e) {
            return e.getClass();
        }
    }

    private static Object step(LinkedHashMap<Object, Integer> whole, List<Object> keys, Random random) {
        SequencedMap<Object, Integer> map = random.nextInt(4) == 0 ? whole.reversed() : whole;
        Object key = keys.get(random.nextInt(keys.size()));
        Object other = keys.get(random.nextInt(keys.size()));
        Integer value = random.nextInt(5) == 0 ? null : random.nextInt(3);
        return switch (random.nextInt(30)) {
            case 0 -> map.get(key);
            case 1 -> map.getOrDefault(key, -1);
            case 2 -> List.of(map.containsKey(key), map.containsValue(value), map.size(), map.isEmpty());
            case 3 -> map.putIfAbsent(key, value);
            case 4 -> map.putFirst(key, value);
            case 5 -> map.putLast(key, value);
            case 6 -> map.remove(key);
            case 7 -> map.remove(key, value);
            case 8 -> map.replace(key, value);
            case 9 -> map.replace(key, value, 2);
            case 10 -> map.computeIfAbsent(key, _ -> value);
            case 11 -> map.computeIfPresent(key, (_, _) -> value);
            case 12 -> map.compute(key, (_, old) -> old == null ? value : null);
            case 13 -> map.merge(key, value, (old, given) -> old.equals(given) ? null : given);
            case 14 -> map.computeIfAbsent(key, _ -> map.put(other, value));
            case 15 -> Arrays.asList(map.firstEntry(), map.lastEntry(), value == null ? map.pollLastEntry() : null);
            case 16 -> step(map.sequencedKeySet(), key, random);
            case 17 -> step(map.sequencedValues(), value, random);
            case 18 -> step(map.sequencedEntrySet(), new AbstractMap.SimpleEntry<>(key, value), random);
            case 19 -> List.of(whole.clone().equals(map), new ArrayList<>(((Map<?, ?>) whole.clone()).keySet()));
            case 20 -> {
                map.replaceAll((_, old) -> old == null ? value : old);
                map.putAll(new LinkedHashMap<>(Map.of(other == null ? "none" : other, 1)));
                List<Object> seen = new ArrayList<>();
                map.forEach((each, _) -> seen.add(each));
                yield seen;
            }
            case 21 -> {
                Iterator<Object> stale = map.keySet().iterator();
                map.put(key, value);
                yield stale.next();
            }
            default -> map.put(key, value);
        };
    }

    private static Object step(LinkedHashSet<Object> whole, List<Object> keys, Random random) {
        SequencedSet<Object> set = random.nextInt(4) == 0 ? whole.reversed() : whole;
        Object key = keys.get(random.nextInt(keys.size()));
        switch (random.nextInt(6)) {
            case 0 -> set.addFirst(key);
            case 1 -> set.addLast(key);
            case 2 -> {
                return new ArrayList<>((Collection<?>) whole.clone());
            }
            default -> {
                return step(set, key, random);
            }
        }
        return set.size();
    }

    private static <E> Object step(SequencedCollection<E> whole, E element, Random random) {
        SequencedCollection<E> view = random.nextBoolean() ? whole.reversed() : whole;
        return switch (random.nextInt(9)) {
            case 0 -> view.contains(element);
            case 1 -> view.remove(element);
            case 2 -> view.add(element);
            case 3 -> Arrays.asList(view.getFirst(), view.removeLast());
            case 4 -> Arrays.asList(view.toArray(new Object[0]));
            case 5 -> view.stream().skip(2).toList();
            case 6 -> view.removeAll(Arrays.asList(element, null));
            case 7 -> view.removeIf(_ -> random.nextInt(50) == 0);
            default -> {
                if (random.nextInt(40) == 0) {
                    view.clear();
                }
                yield view.equals(new LinkedHashSet<>(view));
            }
        };
    }
}
