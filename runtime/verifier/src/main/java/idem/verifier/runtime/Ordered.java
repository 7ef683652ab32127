package idem.verifier.runtime;

import java.time.format.DateTimeFormatter;
import java.time.temporal.TemporalField;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Replacements for the members of the JDK, other than collectors, that would put a program's objects in its own tables. */
public final class Ordered {
    private record NotSeen<T>(Set<T> seen) implements Predicate<T> {
        @Override
        public boolean test(T element) {
            return seen.add(element);
        }
    }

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
        Set<Object> set = new StableSet<>();
        for (Object element : elements) {
            set.add(Objects.requireNonNull(element));
        }
        return set.isEmpty() ? Set.of() : Collections.unmodifiableSet(set);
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
        Map<Object, Object> map = new StableMap<>();
        for (Map.Entry<?, ?> entry : entries) {
            if (map.put(Objects.requireNonNull(entry.getKey()), Objects.requireNonNull(entry.getValue())) != null) {
                throw new IllegalArgumentException("duplicate key: " + Texts.of(entry.getKey()));
            }
        }
        return map.isEmpty() ? Map.of() : Collections.unmodifiableMap(map);
    }

    /** Replaces {@code Stream.distinct}. */
    public static <T> Stream<T> distinct(Stream<T> stream) {
        return stream.filter(new NotSeen<>(new StableSet<>()));
    }

    /** Replaces {@code DateTimeFormatter.withResolverFields}, which would hash whatever an unchecked cast put in the set. */
    public static DateTimeFormatter withResolverFields(
            DateTimeFormatter formatter, @Nullable Set<TemporalField> fields) {
        return formatter.withResolverFields(
                fields == null ? null : new ArrayList<>(fields).toArray(new TemporalField[0]));
    }
}
