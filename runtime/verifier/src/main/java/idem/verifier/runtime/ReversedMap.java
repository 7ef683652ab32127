package idem.verifier.runtime;

import java.util.AbstractMap;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A {@link StableMap} seen from its youngest entry. New keys still go to that end. */
@SuppressWarnings("NullAway") // A key or a value may be null, whatever its type.
final class ReversedMap<K, V> extends AbstractMap<K, V> implements SequencedMap<K, V> {
    private final StableMap<K, V> map;

    ReversedMap(StableMap<K, V> map) {
        this.map = map;
    }

    @Override
    public SequencedMap<K, V> reversed() {
        return map;
    }

    @Override
    public Set<K> keySet() {
        return map.sequencedKeySet().reversed();
    }

    @Override
    public Collection<V> values() {
        return map.sequencedValues().reversed();
    }

    @Override
    public Set<Map.Entry<K, V>> entrySet() {
        return map.sequencedEntrySet().reversed();
    }

    @Override
    public boolean containsKey(Object key) {
        return map.containsKey(key);
    }

    @Override
    public V get(Object key) {
        return map.get(key);
    }

    @Override
    public V put(K key, V value) {
        return map.put(key, value);
    }

    @Override
    public V putFirst(K key, V value) {
        return map.putLast(key, value);
    }

    @Override
    public V putLast(K key, V value) {
        return map.putFirst(key, value);
    }

    @Override
    public V remove(Object key) {
        return map.remove(key);
    }

    /** The default would miss a change at the last entry. */
    @Override
    public void forEach(BiConsumer<? super K, ? super V> action) {
        Objects.requireNonNull(action);
        entrySet().forEach(entry -> action.accept(entry.getKey(), entry.getValue()));
    }

    @Override
    public void replaceAll(BiFunction<? super K, ? super V, ? extends V> function) {
        Objects.requireNonNull(function);
        entrySet().forEach(entry -> entry.setValue(function.apply(entry.getKey(), entry.getValue())));
    }

    /** The default would look its own keys up while it iterates, which changes a map in access order. */
    @Override
    public boolean equals(@Nullable Object other) {
        return map.equals(other);
    }

    @Override
    public int hashCode() {
        return map.hashCode();
    }

    // The defaults of these would count a failed match as an access, and would not notice a change during the call.

    @Override
    public boolean remove(Object key, Object value) {
        return map.remove(key, value);
    }

    @Override
    public boolean replace(K key, V expected, V value) {
        return map.replace(key, expected, value);
    }

    @Override
    public V computeIfAbsent(K key, Function<? super K, ? extends V> function) {
        return map.computeIfAbsent(key, function);
    }

    @Override
    public V computeIfPresent(K key, BiFunction<? super K, ? super V, ? extends V> function) {
        return map.computeIfPresent(key, function);
    }

    @Override
    public V compute(K key, BiFunction<? super K, ? super V, ? extends V> function) {
        return map.compute(key, function);
    }

    @Override
    public V merge(K key, V value, BiFunction<? super V, ? super V, ? extends V> function) {
        return map.merge(key, value, function);
    }
}
