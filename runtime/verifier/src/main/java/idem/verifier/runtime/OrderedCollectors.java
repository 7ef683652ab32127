package idem.verifier.runtime;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collector;
import java.util.stream.Collectors;

/**
 * Replacements, by the same names, for the {@link Collectors} that would fill a hash table. Their parts are named
 * classes rather than lambdas, so that a snapshot can name them.
 */
public final class OrderedCollectors {
    private record NewSet<T>() implements Supplier<Set<T>> {
        @Override
        public Set<T> get() {
            return new StableSet<>();
        }
    }

    private record NewMap<K, V>() implements Supplier<Map<K, V>> {
        @Override
        public Map<K, V> get() {
            return new StableMap<>();
        }
    }

    private record NoDuplicates<V>() implements BinaryOperator<V> {
        @Override
        public V apply(V first, V second) {
            throw new IllegalStateException(
                    "Duplicate key (attempted merging values " + Texts.of(first) + " and " + Texts.of(second) + ")");
        }
    }

    private record Unmodifiable<C>() implements Function<C, Object> {
        @Override
        public Object apply(C filled) {
            return filled instanceof Map<?, ?> map ? Ordered.copyOf(map) : Ordered.copyOf((Collection<?>) filled);
        }
    }

    private OrderedCollectors() {}

    public static <T> Collector<T, ?, Set<T>> toSet() {
        return Collectors.toCollection(new NewSet<>());
    }

    public static <T> Collector<T, ?, ?> toUnmodifiableSet() {
        return Collectors.collectingAndThen(OrderedCollectors.<T>toSet(), new Unmodifiable<>());
    }

    public static <T, K, V> Collector<T, ?, Map<K, V>> toMap(Function<T, K> key, Function<T, V> value) {
        return toMap(key, value, new NoDuplicates<>());
    }

    public static <T, K, V> Collector<T, ?, Map<K, V>> toMap(
            Function<T, K> key, Function<T, V> value, BinaryOperator<V> merge) {
        return Collectors.toMap(key, value, merge, new NewMap<>());
    }

    public static <T, K, V> Collector<T, ?, ?> toUnmodifiableMap(Function<T, K> key, Function<T, V> value) {
        return toUnmodifiableMap(key, value, new NoDuplicates<>());
    }

    public static <T, K, V> Collector<T, ?, ?> toUnmodifiableMap(
            Function<T, K> key, Function<T, V> value, BinaryOperator<V> merge) {
        return Collectors.collectingAndThen(toMap(key, value, merge), new Unmodifiable<>());
    }

    public static <T, K> Collector<T, ?, Map<K, List<T>>> groupingBy(Function<T, K> key) {
        return groupingBy(key, Collectors.toList());
    }

    public static <T, K, D> Collector<T, ?, Map<K, D>> groupingBy(Function<T, K> key, Collector<T, ?, D> group) {
        return Collectors.groupingBy(key, new NewMap<>(), group);
    }
}
