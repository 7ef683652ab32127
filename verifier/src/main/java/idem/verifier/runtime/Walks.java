package idem.verifier.runtime;

import java.util.ArrayList;
import java.util.Collection;
import java.util.ConcurrentModificationException;
import java.util.Iterator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The iterators of the loops that take the place of {@code forEach}. They are null where a program may have its own. */
public final class Walks {
    private Walks() {}

    public static @Nullable Iterator<?> ofElements(@Nullable Object source) {
        if (!(source instanceof Collection<?> elements) || !isPlatforms(elements)) {
            return null;
        }
        return elements instanceof ArrayList || elements instanceof MapView
                ? new Watchful(elements)
                : elements.iterator();
    }

    public static @Nullable Iterator<?> ofEntries(@Nullable Object source) {
        return source instanceof Map<?, ?> map && isPlatforms(map) ? ofElements(map.entrySet()) : null;
    }

    private static boolean isPlatforms(Object source) {
        String home = source.getClass().getPackageName();
        return home.equals("java.util") || home.equals(Walks.class.getPackageName());
    }

    /** These collections' {@code forEach} also notices a change after which an iterator would just end. */
    private static final class Watchful implements Iterator<Object> {
        private final Collection<?> elements;
        private final Iterator<?> rest;
        private final int size;

        Watchful(Collection<?> elements) {
            this.elements = elements;
            rest = elements.iterator();
            size = elements.size();
        }

        @Override
        public boolean hasNext() {
            if (elements.size() != size) {
                throw new ConcurrentModificationException();
            }
            return rest.hasNext();
        }

        @Override
        public Object next() {
            return rest.next();
        }
    }
}
