package idem.api.data;

import idem.api.Future;
import idem.api.spi.Columns;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Some functions, with a numbered slot in place of each {@link Deferred} that they capture. A task's argument may hold no future,
 * so it holds {@code code} and the futures' values, and the task puts them together.
 */
record Closure(Object code, List<Future<?>> futures) {
    /** No value may be nested deeper, so sending the closure refuses whatever is left unvisited. */
    private static final int MOST_LEVELS = 500;

    record Awaited<T>(Future<T> future) implements Deferred<T> {}

    record Slot<T>(int index) implements Deferred<T> {
        @Override
        public Future<T> future() {
            throw new IllegalStateException("a slot is always filled before a function runs");
        }
    }

    record Present<T>(T get) implements Deferred<T> {
        @Override
        public Future<T> future() {
            return Future.of(get);
        }
    }

    private interface Replacement {
        Deferred<?> of(Deferred<?> captured);
    }

    static Closure of(Object code) {
        List<Future<?>> futures = new ArrayList<>();
        return new Closure(
                replace(code, captured -> {
                    if (!futures.contains(captured.future())) {
                        futures.add(captured.future());
                    }
                    return new Slot<>(futures.indexOf(captured.future()));
                }),
                futures);
    }

    static Object fill(Object code, List<Object> values) {
        return values.isEmpty() ? code : replace(code, slot -> new Present<>(values.get(((Slot<?>) slot).index)));
    }

    /** Waits for the values, and returns the functions with private copies of them. */
    Object open() {
        List<Object> values = new ArrayList<>();
        for (Future<?> future : futures) {
            values.add(future.get());
        }
        return fill(code, values);
    }

    /** Opens the closure of an {@code Optional} with a reducer. */
    @SuppressWarnings("unchecked") // See Action.reducerOf.
    Fn.@Nullable Binary<Object, Object, Object> openReducer() {
        return ((Optional<Fn.Binary<Object, Object, Object>>) open()).orElse(null);
    }

    private static Object replace(Object code, Replacement replacement) {
        Object replaced = replace(code, replacement, 0);
        return replaced == null ? code : replaced;
    }

    /** Returns a copy with the replacements, or null if there is nothing to replace. */
    private static @Nullable Object replace(@Nullable Object value, Replacement replacement, int level) {
        if (level > MOST_LEVELS) {
            throw new IllegalArgumentException(
                    "a function captures a value that is cyclic, or nested more than " + MOST_LEVELS + " deep");
        } else if (value == null) {
            return null;
        } else if (value instanceof Deferred<?> captured) {
            return replacement.of(captured);
        }
        @Nullable
        Object[] parts = switch (value) {
            case Record record -> Columns.components(record);
            case Object[] array -> array.clone();
            case List<?> list -> list.toArray();
            case Map<?, ?> map -> map.values().toArray();
            case Optional<?> optional -> new Object[] {optional.orElse(null)};
            default -> new Object[0];
        };
        boolean changed = false;
        for (int at = 0; at < parts.length; at++) {
            Object part = replace(parts[at], replacement, level + 1);
            if (part != null) {
                parts[at] = part;
                changed = true;
            }
        }
        return changed ? rebuild(value, parts) : null;
    }

    private static Object rebuild(Object value, @Nullable Object[] parts) {
        if (value instanceof Map<?, ?> map) {
            Map<@Nullable Object, @Nullable Object> copy = new LinkedHashMap<>();
            for (Object key : map.keySet()) {
                copy.put(key, parts[copy.size()]);
            }
            return copy;
        }
        return switch (value) {
            case Record record -> Columns.withComponents(record, parts);
            case List<?> _ -> new ArrayList<>(Arrays.asList(parts));
            case Optional<?> _ -> Optional.ofNullable(parts[0]);
            default -> parts;
        };
    }
}
