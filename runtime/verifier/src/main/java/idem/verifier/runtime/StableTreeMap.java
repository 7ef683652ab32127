package idem.verifier.runtime;

import java.util.AbstractSet;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Replaces {@link TreeMap}. It is the JDK's tree, but each range of it is a {@link TreeRange}. */
public class StableTreeMap<K, V> extends TreeMap<K, V> {
    private static final long serialVersionUID = 1;

    /** As in the JDK, each view is made once. */
    private transient @Nullable NavigableSet<K> keys;

    private transient @Nullable NavigableMap<K, V> descending;

    /** Shows the JDK's copying constructor all that it asks a sorted map for. */
    @SuppressWarnings("serial")
    private static final class Listed extends TreeMap<Object, Object> {
        private final List<? extends Map.Entry<?, ?>> entries;

        Listed(@Nullable Comparator<Object> order, List<? extends Map.Entry<?, ?>> entries) {
            super(order);
            this.entries = entries;
        }

        @Override
        public int size() {
            return entries.size();
        }

        @Override
        public Set<Map.Entry<Object, Object>> entrySet() {
            return new AbstractSet<>() {
                @Override
                public int size() {
                    return entries.size();
                }

                @Override
                @SuppressWarnings("unchecked")
                public Iterator<Map.Entry<Object, Object>> iterator() {
                    return (Iterator<Map.Entry<Object, Object>>) entries.iterator();
                }
            };
        }
    }

    public StableTreeMap() {}

    public StableTreeMap(@Nullable Comparator<? super K> order) {
        super(order);
    }

    public StableTreeMap(Map<? extends K, ? extends V> entries) {
        super(entries);
    }

    public StableTreeMap(SortedMap<K, ? extends V> entries) {
        super(entries);
    }

    /** Makes a tree of entries that are in order already, and compares none of them. */
    static StableTreeMap<Object, Object> ofSorted(
            @Nullable Comparator<Object> order, List<? extends Map.Entry<?, ?>> entries) {
        return new StableTreeMap<>(new Listed(order, entries));
    }

    @Override
    public NavigableSet<K> navigableKeySet() {
        if (keys == null) {
            keys = new TreeKeys<>(this, super.navigableKeySet());
        }
        return keys;
    }

    @Override
    public NavigableMap<K, V> descendingMap() {
        if (descending == null) {
            descending = new TreeRange<>(this, super.descendingMap());
        }
        return descending;
    }

    @Override
    public NavigableMap<K, V> subMap(K from, boolean fromInclusive, K to, boolean toInclusive) {
        return new TreeRange<>(this, super.subMap(from, fromInclusive, to, toInclusive));
    }

    @Override
    public NavigableMap<K, V> headMap(K to, boolean inclusive) {
        return new TreeRange<>(this, super.headMap(to, inclusive));
    }

    @Override
    public NavigableMap<K, V> tailMap(K from, boolean inclusive) {
        return new TreeRange<>(this, super.tailMap(from, inclusive));
    }

    @Override
    public Object clone() {
        StableTreeMap<?, ?> copy = (StableTreeMap<?, ?>) super.clone();
        copy.keys = null;
        copy.descending = null;
        return copy;
    }
}
