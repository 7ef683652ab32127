package idem.verifier.runtime;

import java.util.AbstractSet;
import java.util.Comparator;
import java.util.Iterator;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.SortedSet;
import java.util.Spliterator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The keys of a {@link StableTreeMap}, or of a {@link TreeRange}. */
final class TreeKeys<K> extends AbstractSet<K> implements NavigableSet<K> {
    private final NavigableMap<K, ?> map;

    /** The JDK's view of the same keys. */
    private final NavigableSet<K> inner;

    /** Describes itself as the JDK's spliterator of a range does, and like that never splits. */
    private record InRange<K>(Spliterator<K> own, Iterator<K> keys) implements Spliterator<K> {
        @Override
        public boolean tryAdvance(Consumer<? super K> action) {
            boolean more = keys.hasNext();
            if (more) {
                action.accept(keys.next());
            }
            return more;
        }

        @Override
        public @Nullable Spliterator<K> trySplit() {
            return null;
        }

        @Override
        public long estimateSize() {
            return own.estimateSize();
        }

        @Override
        public int characteristics() {
            return own.characteristics();
        }

        @Override
        public Comparator<? super K> getComparator() {
            return own.getComparator();
        }
    }

    TreeKeys(NavigableMap<K, ?> map, NavigableSet<K> inner) {
        this.map = map;
        this.inner = inner;
    }

    NavigableMap<K, ?> map() {
        return map;
    }

    @Override
    public Iterator<K> iterator() {
        return map instanceof TreeRange ? new RangeIterator<>(inner.iterator()) : inner.iterator();
    }

    @Override
    public Spliterator<K> spliterator() {
        // Only a range with an end gives its iterator. A whole tree, in either direction, has no fence to find.
        Spliterator<K> own = inner.spliterator();
        return own instanceof Iterator ? new InRange<>(own, iterator()) : own;
    }

    @Override
    public Iterator<K> descendingIterator() {
        return descendingSet().iterator();
    }

    @Override
    public int size() {
        return map.size();
    }

    @Override
    public boolean isEmpty() {
        return map.isEmpty();
    }

    @Override
    public boolean contains(Object key) {
        return map.containsKey(key);
    }

    @Override
    public boolean remove(Object key) {
        if (!(map instanceof TreeRange)) {
            return inner.remove(key);
        }
        // The JDK's view would count the range, and so look for its end.
        boolean found = map.containsKey(key);
        map.remove(key);
        return found;
    }

    @Override
    public void clear() {
        map.clear();
    }

    @Override
    public @Nullable Comparator<? super K> comparator() {
        return inner.comparator();
    }

    @Override
    public K first() {
        return inner.first();
    }

    @Override
    public K last() {
        return inner.last();
    }

    @Override
    public @Nullable K pollFirst() {
        return inner.pollFirst();
    }

    @Override
    public @Nullable K pollLast() {
        return inner.pollLast();
    }

    @Override
    public @Nullable K lower(K key) {
        return inner.lower(key);
    }

    @Override
    public @Nullable K floor(K key) {
        return inner.floor(key);
    }

    @Override
    public @Nullable K ceiling(K key) {
        return inner.ceiling(key);
    }

    @Override
    public @Nullable K higher(K key) {
        return inner.higher(key);
    }

    @Override
    public NavigableSet<K> descendingSet() {
        return map.descendingMap().navigableKeySet();
    }

    @Override
    public NavigableSet<K> subSet(K from, boolean fromInclusive, K to, boolean toInclusive) {
        return map.subMap(from, fromInclusive, to, toInclusive).navigableKeySet();
    }

    @Override
    public SortedSet<K> subSet(K from, K to) {
        return subSet(from, true, to, false);
    }

    @Override
    public NavigableSet<K> headSet(K to, boolean inclusive) {
        return map.headMap(to, inclusive).navigableKeySet();
    }

    @Override
    public SortedSet<K> headSet(K to) {
        return headSet(to, false);
    }

    @Override
    public NavigableSet<K> tailSet(K from, boolean inclusive) {
        return map.tailMap(from, inclusive).navigableKeySet();
    }

    @Override
    public SortedSet<K> tailSet(K from) {
        return tailSet(from, true);
    }
}
