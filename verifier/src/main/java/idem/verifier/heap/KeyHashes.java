package idem.verifier.heap;

import idem.verifier.runtime.Identified;
import java.math.MathContext;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells which keys hash differently after a copy or a restore. The others must keep the hash that their table stored: asking
 * again would run the program's code, and would bring back a key that was changed after it was put in.
 */
final class KeyHashes {
    private enum Source {
        /** The key's value, or the program's own method, which the check has made stable. */
        VALUE,
        IDENTITY,
        PARTS
    }

    private static final ClassValue<Source> SOURCES = new ClassValue<>() {
        @Override
        protected Source computeValue(Class<?> type) {
            Class<?> owner;
            try {
                owner = type.getMethod("hashCode").getDeclaringClass();
            } catch (NoSuchMethodException e) {
                throw new IllegalStateException(type + " has no hashCode", e);
            }
            if (Identified.class.isAssignableFrom(owner)) {
                return Source.VALUE;
            }
            if (owner == Object.class || owner == Enum.class || hashesAnAddress(type)) {
                return Source.IDENTITY;
            }
            boolean container = Collection.class.isAssignableFrom(type)
                    || Map.class.isAssignableFrom(type)
                    || Map.Entry.class.isAssignableFrom(type)
                    || type == Optional.class;
            return type.isRecord() || (container && owner.getClassLoader() == null) ? Source.PARTS : Source.VALUE;
        }
    };

    private KeyHashes() {}

    static boolean dependsOnJvm(@Nullable Object key) {
        Source source = sourceOf(key);
        if (key == null || source != Source.PARTS) {
            return source == Source.IDENTITY;
        }
        Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>(2));
        ArrayDeque<Object> open = new ArrayDeque<>(2);
        for (Object whole = key; whole != null; whole = open.poll()) {
            for (Object part : partsOf(whole)) {
                Source partSource = sourceOf(part);
                if (partSource == Source.IDENTITY) {
                    return true;
                }
                if (partSource == Source.PARTS && seen.add(part)) {
                    open.add(part);
                }
            }
        }
        return false;
    }

    /** These immutable values mix in the hash of an enum, or of a chronology's class. */
    private static boolean hashesAnAddress(Class<?> type) {
        return type == MathContext.class || type.getPackageName().equals("java.time.chrono");
    }

    private static Source sourceOf(@Nullable Object key) {
        return key == null ? Source.VALUE : SOURCES.get(key.getClass());
    }

    private static @Nullable Object[] partsOf(Object whole) {
        return switch (whole) {
            case Record record -> componentsOf(record);
            case Collection<?> collection -> collection.toArray();
            case Map<?, ?> map -> map.entrySet().toArray();
            case Map.Entry<?, ?> entry -> new Object[] {entry.getKey(), entry.getValue()};
            default -> new Object[] {((Optional<?>) whole).orElse(null)};
        };
    }

    private static @Nullable Object[] componentsOf(Record record) {
        Layout.Slot[] slots = Layout.of(record.getClass()).references();
        @Nullable Object[] components = new Object[slots.length];
        for (int i = 0; i < slots.length; i++) {
            components[i] = RawFields.getReference(record, slots[i].offset());
        }
        return components;
    }
}
