package idem.api.data;

import idem.api.Future;
import idem.api.spi.Columns;
import java.util.ArrayList;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Some functions, with a numbered slot in place of each {@link Deferred} that they capture. A task's argument may hold no future,
 * so it holds {@code code} and the futures' values, and the task puts them together.
 *
 * <p>All of this works on a copy that has just arrived in a request or a task, and changes that copy's collections in place. So
 * they keep their classes, orders and comparators.
 */
record Closure(Object code, List<Future<?>> futures) {
    record Awaited<T>(Future<T> future, Future<SharedParts> shared) implements Deferred<T> {}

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
        return of(code, new ArrayList<>());
    }

    /**
     * Opens the functions that have just arrived. Among some of their {@code parts}, it puts each future's value in its place. It lists
     * the parts of those values that were {@code shared}.
     */
    static Object open(Object code, List<Object> parts, List<Object> shared) {
        List<Deferred<?>> slots = new ArrayList<>();
        Closure closure = of(code, slots);
        List<Object> values = closure.values();
        for (int slot = 0; slot < values.size(); slot++) {
            if (slots.get(slot) instanceof Awaited<?> awaited) {
                shared.addAll(awaited.shared.get().in(values.get(slot)));
            }
        }
        for (int at = 0; at < parts.size(); at++) {
            if (parts.get(at) instanceof Future<?> future && closure.futures.contains(future)) {
                parts.set(at, values.get(closure.futures.indexOf(future)));
            }
        }
        return fill(closure.code, values);
    }

    private static Closure of(Object code, List<Deferred<?>> slots) {
        List<Future<?>> futures = new ArrayList<>();
        return new Closure(
                replaceIn(code, captured -> {
                    // Two ready futures are equal if their values are, though those may differ in order or otherwise.
                    Future<?> future = captured.future();
                    int slot = isReady(future) ? -1 : futures.indexOf(future);
                    if (slot < 0) {
                        slot = futures.size();
                        futures.add(future);
                        slots.add(captured);
                    }
                    return new Slot<>(slot);
                }),
                futures);
    }

    /** Returns the weight of the ready futures' values that equal an earlier one. They don't count when a stage is cut into tasks. */
    long repeatedBytes() {
        long bytes = 0;
        for (int slot = 0; slot < futures.size(); slot++) {
            if (isReady(futures.get(slot)) && futures.indexOf(futures.get(slot)) < slot) {
                bytes += Columns.weight(futures.get(slot).get());
            }
        }
        return bytes;
    }

    private static boolean isReady(Future<?> future) {
        return future instanceof Record;
    }

    /** Returns the closure of a part of the code, which needs no other part's values. */
    Closure part(Object part) {
        return of(replaceIn(Columns.copy(part), slot -> Deferred.of(futures.get(((Slot<?>) slot).index))));
    }

    static Object fill(Object code, List<Object> values) {
        return values.isEmpty() ? code : replaceIn(code, slot -> new Present<>(values.get(((Slot<?>) slot).index)));
    }

    /** Waits for the values, and returns the functions with private copies of them. It uses up the closure. */
    Object open() {
        return fill(code, values());
    }

    private List<Object> values() {
        List<Object> values = new ArrayList<>();
        for (Future<?> future : futures) {
            values.add(future.get());
        }
        return values;
    }

    /** Opens a copy of the closure of a reducer. */
    @SuppressWarnings("unchecked") // The caller knows what it is the closure of.
    Fn.Binary<Object, Object, Object> newReducer() {
        return (Fn.Binary<Object, Object, Object>) openCopy();
    }

    Object openCopy() {
        return new Closure(Columns.copy(code), futures).open();
    }

    private static Object replaceIn(Object code, Replacement replacement) {
        Object replaced = replace(code, replacement);
        return replaced == null ? code : replaced;
    }

    /** Returns what must take the value's place, or null if it can stay. */
    @SuppressWarnings("unchecked") // A part is replaced only by one of its own type.
    private static @Nullable Object replace(@Nullable Object value, Replacement replacement) {
        switch (value) {
            case Deferred<?> captured -> {
                return replacement.of(captured);
            }
            case Record record -> {
                @Nullable Object[] parts = Columns.components(record);
                return replaceAll(parts, replacement) ? Columns.withComponents(record, parts) : null;
            }
            case Optional<?> optional -> {
                Object part = replace(optional.orElse(null), replacement);
                return part == null ? null : Optional.of(part);
            }
            case Object[] array -> replaceAll(array, replacement);
            case List<?> list -> {
                for (ListIterator<Object> parts = ((List<Object>) list).listIterator(); parts.hasNext(); ) {
                    Object part = replace(parts.next(), replacement);
                    if (part != null) {
                        parts.set(part);
                    }
                }
            }
            case Map<?, ?> map -> {
                refuseAmong(map.keySet());
                for (Map.Entry<?, Object> entry : ((Map<?, Object>) map).entrySet()) {
                    Object part = replace(entry.getValue(), replacement);
                    if (part != null) {
                        entry.setValue(part);
                    }
                }
            }
            case Set<?> set -> refuseAmong(set);
            case null, default -> {}
        }
        return null;
    }

    private static boolean replaceAll(@Nullable Object[] parts, Replacement replacement) {
        boolean changed = false;
        for (int at = 0; at < parts.length; at++) {
            Object part = replace(parts[at], replacement);
            if (part != null) {
                parts[at] = part;
                changed = true;
            }
        }
        return changed;
    }

    /** A key would equal other keys, or cease to, once it had its value. */
    private static void refuseAmong(Set<?> keys) {
        for (Object key : keys) {
            var _ = replace(key, _ -> {
                throw new IllegalArgumentException(
                        "a function captures a Deferred in a set or as a map's key; keep it in a list, or as a map's value");
            });
        }
    }
}
