package idem.verifier.runtime;

import idem.verifier.heap.Layout;
import idem.verifier.heap.RawFields;
import java.util.AbstractMap;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SortedSet;
import java.util.Spliterator;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Replaces {@link TreeSet}. It is the JDK's, with a {@link StableTreeMap}, or a range of one, as the map behind it. */
@SuppressWarnings("this-escape") // As in the JDK, a constructor calls addAll.
public class StableTreeSet<E> extends TreeSet<E> {
    private static final long serialVersionUID = 1;
    private static final long MAP = Layout.of(TreeSet.class).offsetOf("m");

    /** The value that the JDK's set gives each key of its map. */
    private static final Object PRESENT =
            Objects.requireNonNull(new StableTreeSet<>(List.of(0)).map().get(0));

    public StableTreeSet() {
        this(new StableTreeMap<E, Object>());
    }

    public StableTreeSet(@Nullable Comparator<? super E> order) {
        this(new StableTreeMap<E, Object>(order));
    }

    public StableTreeSet(Collection<? extends E> elements) {
        this();
        addAll(elements);
    }

    public StableTreeSet(SortedSet<E> elements) {
        this(elements.comparator());
        addAll(elements);
    }

    private StableTreeSet(NavigableMap<E, Object> map) {
        RawFields.putReference(this, MAP, map);
    }

    /** Makes a tree of elements that are in order already, and compares none of them. */
    static StableTreeSet<Object> ofSorted(@Nullable Comparator<Object> order, List<?> elements) {
        var entries = elements.stream()
                .map(element -> new AbstractMap.SimpleImmutableEntry<>(element, PRESENT))
                .toList();
        return new StableTreeSet<>(StableTreeMap.ofSorted(order, entries));
    }

    @Override
    public NavigableSet<E> descendingSet() {
        return new StableTreeSet<>(map().descendingMap());
    }

    @Override
    public NavigableSet<E> subSet(E from, boolean fromInclusive, E to, boolean toInclusive) {
        return new StableTreeSet<>(map().subMap(from, fromInclusive, to, toInclusive));
    }

    @Override
    public NavigableSet<E> headSet(E to, boolean inclusive) {
        return new StableTreeSet<>(map().headMap(to, inclusive));
    }

    @Override
    public NavigableSet<E> tailSet(E from, boolean inclusive) {
        return new StableTreeSet<>(map().tailMap(from, inclusive));
    }

    @Override
    public Spliterator<E> spliterator() {
        return map().navigableKeySet().spliterator();
    }

    @Override
    public Object clone() {
        StableTreeSet<?> copy = (StableTreeSet<?>) super.clone();
        RawFields.putReference(copy, MAP, new StableTreeMap<>(copy.map()));
        return copy;
    }

    @SuppressWarnings("unchecked")
    private NavigableMap<E, Object> map() {
        return (NavigableMap<E, Object>) Objects.requireNonNull(RawFields.getReference(this, MAP));
    }
}
