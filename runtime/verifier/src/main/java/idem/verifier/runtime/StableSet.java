package idem.verifier.runtime;

import idem.verifier.heap.RawFields;
import java.lang.invoke.VarHandle;
import java.util.AbstractSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * What a program gets for a {@code HashSet} or a {@code LinkedHashSet}: the latter, with a {@link StableMap} in place of
 * the map behind it. Only the methods that would read that map's inherited fields are overridden.
 */
@SuppressWarnings({"serial", "this-escape"}) // Nothing is serialized. As in the JDK, a constructor calls addAll.
public class StableSet<E> extends LinkedHashSet<E> {
    private static final VarHandle MAP = mapField();

    public StableSet() {
        keepIn(new StableMap<>());
    }

    public StableSet(int capacity) {
        keepIn(new StableMap<>(capacity));
    }

    public StableSet(int capacity, float loadFactor) {
        keepIn(new StableMap<>(capacity, loadFactor));
    }

    public StableSet(Collection<? extends E> elements) {
        keepIn(StableMap.withRoomFor(Math.max(elements.size(), 0)));
        addAll(elements);
    }

    /** Replaces {@code newHashSet} and {@code newLinkedHashSet}. */
    public static <E> StableSet<E> withRoomFor(int size) {
        if (size < 0) {
            throw new IllegalArgumentException("Negative number of elements: " + size);
        }
        return new StableSet<>(Buckets.lengthFor(size));
    }

    @Override
    public Object[] toArray() {
        return elements().toArray();
    }

    @Override
    public <T> T[] toArray(T[] array) {
        return elements().toArray(array);
    }

    @Override
    public SequencedSet<E> reversed() {
        return new Reversed();
    }

    private void keepIn(StableMap<E, Object> map) {
        MAP.set((HashSet<E>) this, (HashMap<E, Object>) map);
    }

    @SuppressWarnings("unchecked")
    private SequencedSet<E> elements() {
        return ((StableMap<E, Object>) (HashMap<E, Object>) MAP.get((HashSet<E>) this)).sequencedKeySet();
    }

    private static VarHandle mapField() {
        try {
            return RawFields.trustedLookup().findVarHandle(HashSet.class, "map", HashMap.class);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("Idem needs JDK 25", e);
        }
    }

    final class Reversed extends AbstractSet<E> implements SequencedSet<E> {
        @Override
        public SequencedSet<E> reversed() {
            return StableSet.this;
        }

        @Override
        public int size() {
            return StableSet.this.size();
        }

        @Override
        public Iterator<E> iterator() {
            return elements().reversed().iterator();
        }

        @Override
        public boolean contains(@Nullable Object element) {
            return StableSet.this.contains(element);
        }

        @Override
        public boolean remove(@Nullable Object element) {
            return StableSet.this.remove(element);
        }

        @Override
        public boolean add(E element) {
            return StableSet.this.add(element);
        }

        @Override
        public void addFirst(E element) {
            StableSet.this.addLast(element);
        }

        @Override
        public void addLast(E element) {
            StableSet.this.addFirst(element);
        }
    }
}
