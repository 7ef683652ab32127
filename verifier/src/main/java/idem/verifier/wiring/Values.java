package idem.verifier.wiring;

import idem.api.spi.Misuse;
import idem.verifier.graph.ValueTypes;
import idem.verifier.heap.Layout;
import idem.verifier.heap.RawFields;
import idem.verifier.program.WiringFuture;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Inspects what the wiring sends, since an unchecked cast can put anything behind a value's type. */
final class Values {
    private Values() {}

    /**
     * Returns the first part of {@code arguments} that is not a value, or null.
     *
     * @throws IllegalArgumentException if one is cyclic or too deep, as a call between objects would
     */
    static @Nullable Object firstNonValue(@Nullable Object[] arguments) {
        return firstNonValue(Arrays.asList(arguments), 1);
    }

    private static @Nullable Object firstNonValue(Iterable<?> values, int depth) {
        for (Object value : values) {
            if (depth > Misuse.MAX_VALUE_DEPTH) {
                throw Misuse.nestedTooDeep();
            }
            if (value != null && !isLeaf(value)) {
                Iterable<?> parts = partsOf(value);
                Object stranger = parts == null ? value : firstNonValue(parts, depth + 1);
                if (stranger != null) {
                    return stranger;
                }
            }
        }
        return null;
    }

    private static boolean isLeaf(Object value) {
        Class<?> type = value.getClass();
        return ValueTypes.isScalar(type)
                || value instanceof WiringFuture
                || (type.isArray() && type.getComponentType().isPrimitive());
    }

    private static @Nullable Iterable<?> partsOf(Object value) {
        List<@Nullable Object> parts = new ArrayList<>();
        switch (value) {
            case Object[] elements -> {
                return Arrays.asList(elements);
            }
            case Record _ -> {
                for (Layout.Slot slot : Layout.of(value.getClass()).references()) {
                    parts.add(RawFields.getReference(value, slot.offset()));
                }
            }
            case List<?> _, Set<?> _ -> {
                return (Iterable<?>) value;
            }
            case Map<?, ?> map -> {
                parts.addAll(map.keySet());
                parts.addAll(map.values());
            }
            case Optional<?> optional -> optional.ifPresent(parts::add);
            default -> {
                return null;
            }
        }
        return parts;
    }
}
