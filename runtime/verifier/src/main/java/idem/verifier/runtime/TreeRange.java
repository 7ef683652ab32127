package idem.verifier.runtime;

import idem.verifier.heap.Layout;
import idem.verifier.heap.RawFields;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Comparator;
import java.util.Iterator;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A range of a {@link StableTreeMap}, in either direction. The JDK's own range does the searching, and whatever must find
 * the range's end goes through a {@link RangeIterator}.
 */
final class TreeRange<K, V> extends AbstractMap<K, V> implements NavigableMap<K, V> {
    private static final long CHANGES = Layout.of(TreeMap.class).offsetOf("modCount");

    private final class Entries extends AbstractSet<Entry<K, V>> {
        @Override
        public Iterator<Entry<K, V>> iterator() {
            return new RangeIterator<>(inner.entrySet().iterator());
        }

        @Override
        public int size() {
            return TreeRange.this.size();
        }

        @Override
        public boolean isEmpty() {
            return inner.isEmpty();
        }

        @Override
        public boolean contains(Object entry) {
            return inner.entrySet().contains(entry);
        }

        @Override
        public boolean remove(Object entry) {
            return inner.entrySet().remove(entry);
        }
    }

    private final StableTreeMap<K, V> tree;
    private final NavigableMap<K, V> inner;

    private final Set<Entry<K, V>> entries = new Entries();
    private @Nullable NavigableSet<K> keys;
    private @Nullable NavigableMap<K, V> descending;

    /** The size when it was last counted, and how often the tree had changed by then. An empty range is counted again. */
    private int size;

    private int changesAtCount;

    TreeRange(StableTreeMap<K, V> tree, NavigableMap<K, V> inner) {
        this.tree = tree;
        this.inner = inner;
    }

    StableTreeMap<K, V> tree() {
        return tree;
    }

    @Override
    public int size() {
        int changes = RawFields.getInt(Objects.requireNonNull(tree), CHANGES);
        if (size == 0 || changes != changesAtCount) {
            int count = 0;
            for (Iterator<?> each = entries.iterator(); each.hasNext(); each.next()) {
                count++;
            }
            size = count;
            changesAtCount = changes;
        }
        return size;
    }

    @Override
    public boolean isEmpty() {
        return inner.isEmpty();
    }

    @Override
    public boolean containsKey(Object key) {
        return inner.containsKey(key);
    }

    @Override
    public @Nullable V get(Object key) {
        return inner.get(key);
    }

    @Override
    public @Nullable V put(K key, V value) {
        return inner.put(key, value);
    }

    @Override
    public @Nullable V putIfAbsent(K key, V value) {
        return inner.putIfAbsent(key, value);
    }

    @Override
    public @Nullable V computeIfAbsent(K key, Function<? super K, ? extends V> function) {
        return inner.computeIfAbsent(key, function);
    }

    @Override
    public @Nullable V computeIfPresent(K key, BiFunction<? super K, ? super V, ? extends V> function) {
        return inner.computeIfPresent(key, function);
    }

    @Override
    public @Nullable V compute(K key, BiFunction<? super K, ? super V, ? extends V> function) {
        return inner.compute(key, function);
    }

    @Override
    public @Nullable V merge(K key, V value, BiFunction<? super V, ? super V, ? extends V> function) {
        return inner.merge(key, value, function);
    }

    @Override
    public @Nullable V remove(Object key) {
        return inner.remove(key);
    }

    @Override
    public @Nullable Comparator<? super K> comparator() {
        return inner.comparator();
    }

    @Override
    public K firstKey() {
        return inner.firstKey();
    }

    @Override
    public K lastKey() {
        return inner.lastKey();
    }

    @Override
    public @Nullable Entry<K, V> firstEntry() {
        return inner.firstEntry();
    }

    @Override
    public @Nullable Entry<K, V> lastEntry() {
        return inner.lastEntry();
    }

    @Override
    public @Nullable Entry<K, V> pollFirstEntry() {
        return inner.pollFirstEntry();
    }

    @Override
    public @Nullable Entry<K, V> pollLastEntry() {
        return inner.pollLastEntry();
    }

    @Override
    public @Nullable Entry<K, V> lowerEntry(K key) {
        return inner.lowerEntry(key);
    }

    @Override
    public @Nullable K lowerKey(K key) {
        return inner.lowerKey(key);
    }

    @Override
    public @Nullable Entry<K, V> floorEntry(K key) {
        return inner.floorEntry(key);
    }

    @Override
    public @Nullable K floorKey(K key) {
        return inner.floorKey(key);
    }

    @Override
    public @Nullable Entry<K, V> ceilingEntry(K key) {
        return inner.ceilingEntry(key);
    }

    @Override
    public @Nullable K ceilingKey(K key) {
        return inner.ceilingKey(key);
    }

    @Override
    public @Nullable Entry<K, V> higherEntry(K key) {
        return inner.higherEntry(key);
    }

    @Override
    public @Nullable K higherKey(K key) {
        return inner.higherKey(key);
    }

    @Override
    public Set<Entry<K, V>> entrySet() {
        return entries;
    }

    @Override
    public Set<K> keySet() {
        return navigableKeySet();
    }

    @Override
    public NavigableSet<K> navigableKeySet() {
        if (keys == null) {
            keys = new TreeKeys<>(this, inner.navigableKeySet());
        }
        return keys;
    }

    @Override
    public NavigableSet<K> descendingKeySet() {
        return descendingMap().navigableKeySet();
    }

    @Override
    public NavigableMap<K, V> descendingMap() {
        if (descending == null) {
            descending = new TreeRange<>(tree, inner.descendingMap());
        }
        return descending;
    }

    @Override
    public NavigableMap<K, V> subMap(K from, boolean fromInclusive, K to, boolean toInclusive) {
        return new TreeRange<>(tree, inner.subMap(from, fromInclusive, to, toInclusive));
    }

    @Override
    public SortedMap<K, V> subMap(K from, K to) {
        return subMap(from, true, to, false);
    }

    @Override
    public NavigableMap<K, V> headMap(K to, boolean inclusive) {
        return new TreeRange<>(tree, inner.headMap(to, inclusive));
    }

    @Override
    public SortedMap<K, V> headMap(K to) {
        return headMap(to, false);
    }

    @Override
    public NavigableMap<K, V> tailMap(K from, boolean inclusive) {
        return new TreeRange<>(tree, inner.tailMap(from, inclusive));
    }

    @Override
    public SortedMap<K, V> tailMap(K from) {
        return tailMap(from, true);
    }
}
