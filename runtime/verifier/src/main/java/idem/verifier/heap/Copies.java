package idem.verifier.heap;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The copy of each original, by identity. Most states are a few new objects, and giving an object its first identity hash costs more
 * than copying it, so the first few are only listed.
 */
final class Copies {
    private static final int MOST_LISTED = 16;

    /** Each original, and then its copy. */
    private final Object[] listed = new Object[2 * MOST_LISTED];

    private int end;
    private Map<Object, Object> others = Map.of();

    @SuppressWarnings("ReferenceEquality")
    @Nullable
    Object get(Object original) {
        for (int i = 0; i < end; i += 2) {
            if (listed[i] == original) {
                return listed[i + 1];
            }
        }
        return others.isEmpty() ? null : others.get(original);
    }

    void put(Object original, Object copy) {
        if (end < listed.length) {
            listed[end++] = original;
            listed[end++] = copy;
        } else {
            others = others.isEmpty() ? new IdentityHashMap<>() : others;
            others.put(original, copy);
        }
    }

    void forEach(BiConsumer<Object, Object> action) {
        for (int i = 0; i < end; i += 2) {
            action.accept(listed[i], listed[i + 1]);
        }
        others.forEach(action);
    }

    List<Object> values() {
        List<Object> values = new ArrayList<>();
        forEach((_, copy) -> values.add(copy));
        return values;
    }
}
