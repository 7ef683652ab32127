package idem.verifier.runtime;

import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The JDK's unmodifiable sets and maps, in insertion order instead of one that changes at each launch. */
public final class Ordered {
    private Ordered() {}

    /** Replaces {@code Set.of}. */
    public static Set<Object> setOf(Object[] elements) {
        Set<Object> set = copyOf(Arrays.asList(elements));
        if (set.size() != elements.length) {
            throw new IllegalArgumentException("duplicate element in " + Texts.ofAll(elements));
        }
        return set;
    }

    /** Replaces {@code Set.copyOf}. */
    public static Set<Object> copyOf(Collection<?> elements) {
        Set<Object> set = new LinkedHashSet<>();
        for (Object element : elements) {
            set.add(Objects.requireNonNull(element));
        }
        return Collections.unmodifiableSet(set);
    }

    /** Replaces {@code Map.of}. */
    public static Map<Object, Object> mapOf(Object[] keysAndValues) {
        Map.Entry<?, ?>[] entries = new Map.Entry<?, ?>[keysAndValues.length / 2];
        Arrays.setAll(entries, i -> Map.entry(keysAndValues[2 * i], keysAndValues[2 * i + 1]));
        return ofEntries(entries);
    }

    /** Replaces {@code Map.copyOf}. */
    public static Map<Object, Object> copyOf(Map<?, ?> map) {
        return ofEntries(map.entrySet().toArray(new Map.Entry<?, ?>[0]));
    }

    /** Replaces {@code Map.ofEntries}. */
    public static Map<Object, Object> ofEntries(Map.Entry<?, ?>[] entries) {
        Map<Object, Object> map = new LinkedHashMap<>();
        for (Map.Entry<?, ?> entry : entries) {
            if (map.put(Objects.requireNonNull(entry.getKey()), Objects.requireNonNull(entry.getValue())) != null) {
                throw new IllegalArgumentException("duplicate key: " + Texts.of(entry.getKey()));
            }
        }
        return Collections.unmodifiableMap(map);
    }
}
