package idem.verifier.runtime;

import java.util.AbstractCollection;
import java.util.AbstractSet;
import java.util.Collection;
import java.util.Iterator;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.SequencedCollection;
import java.util.SequencedSet;
import java.util.Set;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The keys, values or entries of a {@link StableMap}, in either direction. The map does not keep its views, so that
 * asking for one changes nothing. Instead, {@link Identities#same} takes two views of the same thing for one.
 */
abstract sealed class MapView<K, V, E> extends AbstractCollection<E> implements SequencedCollection<E> {
    final StableMap<K, V> map;
    final boolean backwards;

    MapView(StableMap<K, V> map, boolean backwards) {
        this.map = map;
        this.backwards = backwards;
    }

    abstract E elementOf(Node<K, V> node);

    @SuppressWarnings("ReferenceEquality")
    final boolean isSameAs(@Nullable Object other) {
        return other instanceof MapView<?, ?, ?> view
                && view.getClass() == getClass()
                && view.map == map
                && view.backwards == backwards;
    }

    @Override
    public final int size() {
        return map.count;
    }

    @Override
    public final void clear() {
        map.clear();
    }

    @Override
    public final Iterator<E> iterator() {
        return new Cursor();
    }

    @Override
    public final Spliterator<E> spliterator() {
        return Spliterators.spliterator(this, Spliterator.ORDERED | (this instanceof Set ? Spliterator.DISTINCT : 0));
    }

    @Override
    public final void forEach(Consumer<? super E> action) {
        Objects.requireNonNull(action);
        int seen = map.changes;
        for (Node<K, V> node = first(); node != null; node = following(node)) {
            action.accept(elementOf(node));
        }
        map.requireUnchanged(seen);
    }

    /** Returns the steps of {@link #forEach}, for a loop that asks {@code hasNext} once before each {@code next}. */
    final Iterator<E> walk() {
        return new Walk();
    }

    private @Nullable Node<K, V> first() {
        return backwards ? map.youngest : map.eldest;
    }

    private @Nullable Node<K, V> following(Node<K, V> node) {
        return backwards ? node.before : node.after;
    }

    private final class Walk implements Iterator<E> {
        private final int seen = map.changes;
        private @Nullable Node<K, V> node;

        @Override
        public boolean hasNext() {
            node = node == null ? first() : following(node);
            if (node == null) {
                map.requireUnchanged(seen);
            }
            return node != null;
        }

        @Override
        public E next() {
            return elementOf(Objects.requireNonNull(node));
        }
    }

    private final class Cursor implements Iterator<E> {
        private @Nullable Node<K, V> upcoming = first();
        private @Nullable Node<K, V> current;
        private int seen = map.changes;

        @Override
        public boolean hasNext() {
            return upcoming != null;
        }

        @Override
        public E next() {
            map.requireUnchanged(seen);
            Node<K, V> node = upcoming;
            if (node == null) {
                throw new NoSuchElementException();
            }
            current = node;
            upcoming = following(node);
            return elementOf(node);
        }

        @Override
        public void remove() {
            if (current == null) {
                throw new IllegalStateException();
            }
            map.requireUnchanged(seen);
            map.delete(current);
            current = null;
            seen = map.changes;
        }
    }

    /** Adds what {@link AbstractSet} would. */
    abstract static sealed class OfSet<K, V, E> extends MapView<K, V, E> implements SequencedSet<E> {
        OfSet(StableMap<K, V> map, boolean backwards) {
            super(map, backwards);
        }

        abstract @Nullable Node<K, V> nodeOf(@Nullable Object element);

        @Override
        public final boolean remove(@Nullable Object element) {
            return map.delete(nodeOf(element));
        }

        @Override
        public final boolean removeAll(Collection<?> elements) {
            if (size() <= elements.size()) {
                return super.removeAll(elements);
            }
            boolean changed = false;
            for (Object element : elements) {
                changed |= remove(element);
            }
            return changed;
        }

        @Override
        public final boolean equals(@Nullable Object other) {
            try {
                return isSameAs(other) || (other instanceof Set<?> set && set.size() == size() && containsAll(set));
            } catch (ClassCastException | NullPointerException _) {
                return false;
            }
        }

        @Override
        public final int hashCode() {
            return Hashes.byContent(this);
        }
    }

    static final class Keys<K, V> extends OfSet<K, V, K> {
        Keys(StableMap<K, V> map, boolean backwards) {
            super(map, backwards);
        }

        @Override
        K elementOf(Node<K, V> node) {
            return node.key;
        }

        @Override
        @Nullable
        Node<K, V> nodeOf(@Nullable Object key) {
            return map.nodeOf(key);
        }

        @Override
        public boolean contains(@Nullable Object key) {
            return map.containsKey(key);
        }

        @Override
        public SequencedSet<K> reversed() {
            return new Keys<>(map, !backwards);
        }
    }

    static final class Entries<K, V> extends OfSet<K, V, Map.Entry<K, V>> {
        Entries(StableMap<K, V> map, boolean backwards) {
            super(map, backwards);
        }

        @Override
        Map.Entry<K, V> elementOf(Node<K, V> node) {
            return node;
        }

        @Override
        @Nullable
        Node<K, V> nodeOf(@Nullable Object element) {
            if (!(element instanceof Map.Entry<?, ?> entry)) {
                return null;
            }
            Node<K, V> node = map.nodeOf(entry.getKey());
            return node != null && Objects.equals(node.value, entry.getValue()) ? node : null;
        }

        @Override
        public boolean contains(@Nullable Object entry) {
            return nodeOf(entry) != null;
        }

        @Override
        public SequencedSet<Map.Entry<K, V>> reversed() {
            return new Entries<>(map, !backwards);
        }
    }

    static final class Values<K, V> extends MapView<K, V, V> {
        Values(StableMap<K, V> map, boolean backwards) {
            super(map, backwards);
        }

        @Override
        V elementOf(Node<K, V> node) {
            return node.value;
        }

        @Override
        public boolean contains(@Nullable Object value) {
            return map.containsValue(value);
        }

        @Override
        public SequencedCollection<V> reversed() {
            return new Values<>(map, !backwards);
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return isSameAs(other);
        }

        @Override
        public int hashCode() {
            return Hashes.byContent(this);
        }
    }
}
