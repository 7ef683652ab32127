package idem.verifier.heap;

import idem.verifier.runtime.Identified;
import idem.verifier.runtime.StableMap;
import idem.verifier.runtime.StableSet;
import idem.verifier.runtime.StableTreeMap;
import idem.verifier.runtime.StableTreeSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The JDK's objects that may be shared although their fields don't show it. One that is left out here is copied. */
final class FrozenInJdk {
    private static final Set<Class<?>> UNCHANGED_BY_READING = Set.of(
            ArrayList.class,
            ArrayDeque.class,
            LinkedList.class,
            StableMap.class,
            StableSet.class,
            StableTreeMap.class,
            StableTreeSet.class,
            EnumMap.class);
    private static final long ACCESS_ORDER = Layout.of(StableMap.class).offsetOf("inAccessOrder");
    private static final long TREE = Layout.of(TreeSet.class).offsetOf("m");

    private FrozenInJdk() {}

    /** {@return whether it is documented as immutable, and can hold nothing of the program's} */
    static boolean isValue(Object object) {
        Class<?> type = object.getClass();
        return type == Pattern.class
                || (type.getName().startsWith("java.time.") && !type.isHidden() && !(object instanceof Throwable));
    }

    /** {@return whether {@code List.of} or one of its kind made it} */
    static boolean isImmutableCollection(Object object) {
        return (object instanceof Collection || object instanceof Map)
                && object.getClass().getName().startsWith("java.util.ImmutableCollections$");
    }

    /** {@return whether it is a collection that lookups and iteration leave as it was} */
    static boolean isUnchangedByReading(Object object) {
        return (UNCHANGED_BY_READING.contains(object.getClass()) || object instanceof EnumSet)
                && !(object instanceof StableMap && RawFields.getByte(object, ACCESS_ORDER) != 0)
                // A range keeps its size once it has been counted, which runs the comparator.
                && !(object instanceof StableTreeSet
                        && !(RawFields.getReference(object, TREE) instanceof StableTreeMap));
    }

    /** {@return the collection behind an unmodifiable wrapper, if reading leaves that unchanged, and otherwise null} */
    static @Nullable Object backingOf(Object object) {
        Class<?> type = object.getClass();
        if (!type.getName().startsWith("java.util.Collections$Unmodifiable")
                || !(object instanceof Collection || object instanceof Map)) {
            return null;
        }
        Object backing = RawFields.getReference(object, Layout.of(type).offsetOf(object instanceof Map ? "m" : "c"));
        return backing != null && (isUnchangedByReading(backing) || isImmutableCollection(backing)) ? backing : null;
    }

    /** {@return whether it is a map that makes its views when first asked, and runs no code of the program's for that} */
    static boolean keepsViews(Object object) {
        Object map = object;
        while (map instanceof Map && map.getClass().getName().startsWith("java.util.Collections$Unmodifiable")) {
            map = RawFields.getReference(map, Layout.of(map.getClass()).offsetOf("m"));
        }
        return !(map instanceof Identified)
                && (object.getClass().getClassLoader() == null || object instanceof StableTreeMap);
    }

    /** {@return all that reading one of these collections can give out or call} */
    static List<@Nullable Object> contentsOf(Object collection) {
        List<@Nullable Object> contents = new ArrayList<>();
        if (collection instanceof Map<?, ?> map) {
            map.forEach((key, value) -> {
                contents.add(key);
                contents.add(value);
            });
        } else {
            contents.addAll((Collection<?>) collection);
        }
        if (collection instanceof SortedMap<?, ?> sorted) {
            contents.add(sorted.comparator());
        } else if (collection instanceof SortedSet<?> sorted) {
            contents.add(sorted.comparator());
        }
        return contents;
    }
}
