package idem.verifier.runtime;

import idem.verifier.heap.Layout;
import idem.verifier.heap.RawFields;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.ConcurrentModificationException;
import java.util.Iterator;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The iterators of the loops that take the place of {@code forEach}. There is one only where it does exactly what that would,
 * even if the loop changes the collection. Otherwise it is null, and {@code forEach} itself is called.
 */
public final class Walks {
    /** Their {@code forEach} goes through their iterator, or through elements that are fixed in number. */
    private static final Set<Class<?>> ITERATED = Set.of(
            List.of().getClass(),
            List.of(0).getClass(),
            Arrays.asList().getClass(),
            LinkedList.class,
            StableSet.class,
            StableTreeSet.class,
            TreeKeys.class);

    /** Their {@code forEach} is that of what they wrap. */
    private static final Set<Class<?>> WRAPPERS = Set.of(
            Collections.unmodifiableCollection(new ArrayList<>()).getClass(),
            Collections.unmodifiableList(new ArrayList<>()).getClass(),
            Collections.unmodifiableSet(new StableSet<>()).getClass());

    private static final Class<?> MAP_WRAPPER =
            Collections.unmodifiableMap(new StableMap<>()).getClass();

    private static final long LIST_CHANGES = Layout.of(ArrayList.class).offsetOf("modCount");
    private static final long TREE_CHANGES = Layout.of(TreeMap.class).offsetOf("modCount");

    private Walks() {}

    public static @Nullable Iterator<?> ofElements(@Nullable Object source) {
        if (source instanceof MapView<?, ?, ?> view) {
            return view.walk();
        } else if (!(source instanceof Collection<?> elements)) {
            return null;
        } else if (source.getClass() == ArrayList.class) {
            return new Watchful(source, elements.iterator());
        } else if (WRAPPERS.contains(source.getClass())) {
            return ofElements(field(source, "c"));
        } else {
            return ITERATED.contains(source.getClass()) ? elements.iterator() : null;
        }
    }

    public static @Nullable Iterator<?> ofEntries(@Nullable Object source) {
        if (!(source instanceof Map<?, ?> map)) {
            return null;
        } else if (map.getClass() == StableMap.class) {
            return ofElements(map.entrySet());
        } else if (map.getClass() == StableTreeMap.class) {
            return new Watchful(map, map.entrySet().iterator());
        } else if (map.getClass() == MAP_WRAPPER) {
            return ofEntries(field(map, "m"));
        }
        return map instanceof TreeRange ? map.entrySet().iterator() : null;
    }

    private static @Nullable Object field(Object wrapper, String name) {
        return RawFields.getReference(wrapper, Layout.of(wrapper.getClass()).offsetOf(name));
    }

    /** The {@code forEach} of a list or a tree also notices a change after which its iterator would just end. */
    private static final class Watchful implements Iterator<Object> {
        private final Object source;
        private final Iterator<?> rest;
        private final int seen;

        Watchful(Object source, Iterator<?> rest) {
            this.source = source;
            this.rest = rest;
            seen = changes();
        }

        @Override
        public boolean hasNext() {
            if (changes() != seen) {
                throw new ConcurrentModificationException();
            }
            return rest.hasNext();
        }

        @Override
        public Object next() {
            return rest.next();
        }

        private int changes() {
            return source instanceof ArrayList
                    ? RawFields.getInt(source, LIST_CHANGES)
                    : RawFields.getInt(TreeMap.class.cast(Objects.requireNonNull(source)), TREE_CHANGES);
        }
    }
}
