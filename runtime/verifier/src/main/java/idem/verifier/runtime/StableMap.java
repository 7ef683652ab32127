package idem.verifier.runtime;

import idem.verifier.heap.RawFields;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;
import java.util.AbstractMap;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a program gets for a {@code HashMap} or a {@code LinkedHashMap}. It keeps the contract of the latter, whose type
 * it must have, but uses none of its fields.
 *
 * <p>It hashes by {@link Hashes} and settles ties by age, so its whole shape is a function of what the program did to it.
 * Which keys it finds, and which of their methods it calls and how often, is therefore the same in every run, however the
 * keys behave, and a copy of its fields works in any JVM as it is. Reading it writes nothing, unless it is in access order.
 *
 * <p>As in the JDK, {@code putAll} and the like don't go through {@code put}, which a subclass may override.
 */
@SuppressWarnings({"NullAway", "serial"}) // A key or a value may be null, whatever its type. Nothing is serialized.
public class StableMap<K, V> extends LinkedTable<K, V> {
    private static final int FIRST_LENGTH = 16;
    private static final float LOAD_FACTOR = 0.75f;
    private static final MethodHandle SHALLOW_COPY = shallowCopy();

    public StableMap() {
        this(FIRST_LENGTH, LOAD_FACTOR, false);
    }

    public StableMap(int capacity) {
        this(capacity, LOAD_FACTOR, false);
    }

    public StableMap(int capacity, float loadFactor) {
        this(capacity, loadFactor, false);
    }

    public StableMap(int capacity, float loadFactor, boolean inAccessOrder) {
        super(capacity, loadFactor, inAccessOrder);
    }

    @SuppressWarnings("this-escape") // Filling evicts nothing, so it calls no subclass.
    public StableMap(Map<? extends K, ? extends V> entries) {
        this();
        fill(entries);
    }

    /** Replaces {@code newHashMap} and {@code newLinkedHashMap}. */
    public static <K, V> StableMap<K, V> withRoomFor(int size) {
        if (size < 0) {
            throw new IllegalArgumentException("Negative number of mappings: " + size);
        }
        return new StableMap<>(Buckets.lengthFor(size));
    }

    /** Shows a snapshot the entries in order, without running anything that a subclass overrides. */
    public static void forEachNode(StableMap<?, ?> map, Consumer<Object> visitor) {
        Node<?, ?> node = map.eldest;
        // A key that changes the map from within a lookup can leave the links in a loop.
        for (int left = map.count; left > 0 && node != null; left--, node = node.after) {
            visitor.accept(node);
        }
    }

    /** If {@code object} is an entry, shows a snapshot those before it and then those after it, each way until it says no. */
    public static void forEachNeighbour(Object object, Predicate<Object> visitor) {
        if (object instanceof Node<?, ?> start) {
            Node<?, ?> node = start.before;
            while (node != null && visitor.test(node)) {
                node = node.before;
            }
            node = start.after;
            while (node != null && visitor.test(node)) {
                node = node.after;
            }
        }
    }

    @Override
    public int size() {
        return count;
    }

    @Override
    public boolean isEmpty() {
        return count == 0;
    }

    @Override
    public boolean containsKey(@Nullable Object key) {
        return nodeOf(key) != null;
    }

    @Override
    public boolean containsValue(@Nullable Object value) {
        for (Node<K, V> node = eldest; node != null; node = node.after) {
            if (Objects.equals(value, node.value)) {
                return true;
            }
        }
        return false;
    }

    @Override
    public V get(Object key) {
        Node<K, V> node = nodeOf(key);
        return node == null ? null : touch(node).value;
    }

    @Override
    public V getOrDefault(Object key, V absent) {
        Node<K, V> node = nodeOf(key);
        return node == null ? absent : touch(node).value;
    }

    @Override
    public V put(K key, V value) {
        return store(key, value, true);
    }

    @Override
    public V putIfAbsent(K key, V value) {
        int hash = hash(key);
        Node<K, V> node = nodeOf(hash, key);
        if (node == null) {
            insert(new Node<>(hash, key, value), false);
            offerEldest();
            return null;
        }
        return touch(node).value == null ? node.setValue(value) : node.value;
    }

    @Override
    public V putFirst(K key, V value) {
        return putAtEnd(key, value, true);
    }

    @Override
    public V putLast(K key, V value) {
        return putAtEnd(key, value, false);
    }

    @Override
    public void putAll(Map<? extends K, ? extends V> entries) {
        for (Map.Entry<? extends K, ? extends V> entry : entries.entrySet()) {
            store(entry.getKey(), entry.getValue(), true);
        }
    }

    @Override
    public V remove(Object key) {
        Node<K, V> node = nodeOf(key);
        return delete(node) ? node.value : null;
    }

    @Override
    public boolean remove(Object key, Object value) {
        Node<K, V> node = nodeOf(key);
        return node != null && Objects.equals(value, node.value) && delete(node);
    }

    @Override
    public V replace(K key, V value) {
        Node<K, V> node = nodeOf(key);
        return node == null ? null : touch(node).setValue(value);
    }

    @Override
    public boolean replace(K key, V expected, V value) {
        Node<K, V> node = nodeOf(key);
        if (node == null || !Objects.equals(node.value, expected)) {
            return false;
        }
        touch(node).value = value;
        return true;
    }

    @Override
    public V computeIfAbsent(K key, Function<? super K, ? extends V> function) {
        Objects.requireNonNull(function);
        int hash = hash(key);
        Node<K, V> node = nodeOf(hash, key);
        if (node != null && node.value != null) {
            return touch(node).value;
        }
        int seen = changes;
        V value = function.apply(key);
        requireUnchanged(seen);
        return value == null ? null : settle(node, hash, key, value);
    }

    @Override
    public V computeIfPresent(K key, BiFunction<? super K, ? super V, ? extends V> function) {
        Objects.requireNonNull(function);
        Node<K, V> node = nodeOf(key);
        if (node == null || node.value == null) {
            return null;
        }
        int seen = changes;
        V value = function.apply(key, node.value);
        requireUnchanged(seen);
        return settle(node, node.hash, key, value);
    }

    @Override
    public V compute(K key, BiFunction<? super K, ? super V, ? extends V> function) {
        Objects.requireNonNull(function);
        int hash = hash(key);
        Node<K, V> node = nodeOf(hash, key);
        int seen = changes;
        V value = function.apply(key, node == null ? null : node.value);
        requireUnchanged(seen);
        return settle(node, hash, key, value);
    }

    @Override
    public V merge(K key, V value, BiFunction<? super V, ? super V, ? extends V> function) {
        Objects.requireNonNull(value);
        Objects.requireNonNull(function);
        int hash = hash(key);
        Node<K, V> node = nodeOf(hash, key);
        int seen = changes;
        V merged = node == null || node.value == null ? value : function.apply(node.value, value);
        requireUnchanged(seen);
        return settle(node, hash, key, merged);
    }

    @Override
    public void forEach(BiConsumer<? super K, ? super V> action) {
        Objects.requireNonNull(action);
        int seen = changes;
        for (Node<K, V> node = eldest; node != null; node = node.after) {
            action.accept(node.key, node.value);
        }
        requireUnchanged(seen);
    }

    @Override
    public void replaceAll(BiFunction<? super K, ? super V, ? extends V> function) {
        Objects.requireNonNull(function);
        int seen = changes;
        for (Node<K, V> node = eldest; node != null; node = node.after) {
            node.value = function.apply(node.key, node.value);
        }
        requireUnchanged(seen);
    }

    @Override
    public void clear() {
        deleteAll();
    }

    @Override
    @SuppressWarnings("unchecked")
    public Object clone() {
        StableMap<K, V> copy;
        try {
            copy = (StableMap<K, V>) (Object) SHALLOW_COPY.invokeExact((HashMap<K, V>) this);
        } catch (Error e) {
            throw e;
        } catch (Throwable e) {
            throw new IllegalStateException("a cloneable map could not be cloned", e);
        }
        copy.startAfresh();
        copy.fill(this);
        return copy;
    }

    @Override
    public Set<K> keySet() {
        return sequencedKeySet();
    }

    @Override
    public Collection<V> values() {
        return sequencedValues();
    }

    @Override
    public Set<Map.Entry<K, V>> entrySet() {
        return sequencedEntrySet();
    }

    @Override
    public SequencedSet<K> sequencedKeySet() {
        return new MapView.Keys<>(this, false);
    }

    @Override
    public SequencedCollection<V> sequencedValues() {
        return new MapView.Values<>(this, false);
    }

    @Override
    public SequencedSet<Map.Entry<K, V>> sequencedEntrySet() {
        return new MapView.Entries<>(this, false);
    }

    @Override
    public SequencedMap<K, V> reversed() {
        return new ReversedMap<>(this);
    }

    private void fill(Map<? extends K, ? extends V> entries) {
        expect(entries.size());
        for (Map.Entry<? extends K, ? extends V> entry : entries.entrySet()) {
            store(entry.getKey(), entry.getValue(), false);
        }
    }

    private V store(K key, V value, boolean mayEvict) {
        int hash = hash(key);
        Node<K, V> node = nodeOf(hash, key);
        if (node != null) {
            return touch(node).setValue(value);
        }
        insert(new Node<>(hash, key, value), false);
        if (mayEvict) {
            offerEldest();
        }
        return null;
    }

    private V putAtEnd(K key, V value, boolean first) {
        int hash = hash(key);
        Node<K, V> node = nodeOf(hash, key);
        if (node != null) {
            move(node, first);
            return node.setValue(value);
        }
        insert(new Node<>(hash, key, value), first);
        offerEldest();
        return null;
    }

    /** Gives a key the value that was computed for it, or removes it if that is null. */
    private V settle(@Nullable Node<K, V> node, int hash, K key, V value) {
        if (value == null) {
            delete(node);
        } else if (node != null) {
            touch(node).value = value;
        } else {
            insert(new Node<>(hash, key, value), false);
            offerEldest();
        }
        return value;
    }

    private void offerEldest() {
        Node<K, V> offered = eldest;
        if (removeEldestEntry(offered)) {
            // The subclass may have removed it already.
            delete(nodeOf(offered.key));
        }
    }

    /** Goes past {@code HashMap.clone}, which would fill the inherited fields with a table that hashes by address. */
    private static MethodHandle shallowCopy() {
        try {
            return RawFields.trustedLookup()
                    .findSpecial(AbstractMap.class, "clone", MethodType.methodType(Object.class), HashMap.class);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("Idem needs JDK 25", e);
        }
    }
}
