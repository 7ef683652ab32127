package idem.verifier.runtime;

import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Replaces {@link TreeMap}. It is the JDK's tree, but each range of it is a {@link TreeRange}. */
public class StableTreeMap<K, V> extends TreeMap<K, V> {
    private static final long serialVersionUID = 1;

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

    @Override
    public NavigableSet<K> navigableKeySet() {
        return new TreeKeys<>(this, super.navigableKeySet());
    }

    @Override
    public NavigableMap<K, V> descendingMap() {
        return new TreeRange<>(this, super.descendingMap());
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
}
