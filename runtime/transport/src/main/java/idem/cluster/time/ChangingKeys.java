package idem.cluster.time;

import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** Sorts by keys that the clock or another thread may change. A comparator would read them many times, and the JDK's sort throws if they differ. */
public final class ChangingKeys {
    private ChangingKeys() {}

    /** Takes each key once. Items with equal keys keep their order. */
    public static <T, K extends Comparable<K>> Stream<T> sort(Stream<T> items, Function<T, K> keyOf) {
        return items.map(item -> Map.entry(keyOf.apply(item), item))
                .sorted(Map.Entry.comparingByKey())
                .map(Map.Entry::getValue);
    }
}
