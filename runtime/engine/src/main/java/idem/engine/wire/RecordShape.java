package idem.engine.wire;

import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A record, with or without tags. It is rebuilt by its canonical constructor, whose checks therefore apply. */
final class RecordShape implements Shape {
    private static final int MAX_DEPTH = 100;

    private final Constructor<?> constructor;
    private final boolean tagged;

    /** In the order in which they are written. */
    private final Part[] parts;

    private final long knownBits;

    /**
     * @param place among the constructor's parameters
     * @param bit stands for it in a tagged record's header
     * @param nullWhenAbsent false for primitives, strings, arrays and collections
     */
    private record Part(Method accessor, int place, Slot slot, long bit, boolean nullWhenAbsent) {
        @Nullable
        Object of(Object owner) {
            try {
                return accessor.invoke(owner);
            } catch (ReflectiveOperationException e) {
                throw new IllegalArgumentException("can't read " + accessor, e);
            }
        }

        boolean isLeftOut(@Nullable Object value) {
            if (value == null && !nullWhenAbsent) {
                throw new IllegalArgumentException(accessor + " is null, which would be read back as empty");
            }
            return value == null || (!nullWhenAbsent && slot.shape().isAbsent(value));
        }
    }

    RecordShape(Class<?> type) {
        List<RecordComponent> components = List.of(type.getRecordComponents());
        // A tagged kind that has no fields yet needs the header too, so that it can gain some.
        tagged = Numbering.hasTag(components.isEmpty() ? type : components.getFirst());
        SortedMap<Integer, RecordComponent> numbered = Numbering.of(components, component -> component);
        parts = numbered.entrySet().stream()
                .map(field -> partOf(field.getValue(), components.indexOf(field.getValue()), field.getKey()))
                .toArray(Part[]::new);
        knownBits = Stream.of(parts).mapToLong(Part::bit).sum();
        try {
            constructor = type.getDeclaredConstructor(
                    components.stream().map(RecordComponent::getType).toArray(Class<?>[]::new));
        } catch (NoSuchMethodException e) {
            throw new IllegalArgumentException(type + " has no canonical constructor", e);
        }
        constructor.setAccessible(true);
    }

    @Override
    public void write(Object value, ByteSink out, int depth) {
        if (depth == MAX_DEPTH) {
            throw new IllegalArgumentException("records can't be sent nested more than " + MAX_DEPTH + " deep");
        }
        if (tagged) {
            writeTagged(value, out, depth + 1);
        } else {
            for (Part part : parts) {
                part.slot.write(part.of(value), out, depth + 1);
            }
        }
    }

    @Override
    public Object read(ByteSource in, int depth) {
        if (depth == MAX_DEPTH) {
            throw in.malformed("records are nested more than " + MAX_DEPTH + " deep");
        }
        @Nullable Object[] components = new Object[parts.length];
        if (tagged) {
            readTagged(in, components, depth + 1);
        } else {
            for (Part part : parts) {
                components[part.place] = part.slot.read(in, depth + 1);
            }
        }
        try {
            return constructor.newInstance(components);
        } catch (ReflectiveOperationException e) {
            if (e.getCause() instanceof Error error) {
                throw error;
            }
            throw new MalformedException(constructor.getName() + " refused its components: " + e.getCause(), e);
        }
    }

    private void writeTagged(Object record, ByteSink out, int depth) {
        @Nullable Object[] values = new Object[parts.length];
        long present = 0;
        for (int i = 0; i < parts.length; i++) {
            Object value = parts[i].of(record);
            if (!parts[i].isLeftOut(value)) {
                values[i] = value;
                present |= parts[i].bit;
            }
        }
        out.putUnsigned(present);
        for (int i = 0; i < parts.length; i++) {
            Object value = values[i];
            if (value != null) {
                parts[i].slot.shape().write(value, out, depth);
            }
        }
    }

    private void readTagged(ByteSource in, @Nullable Object[] components, int depth) {
        long present = in.unsigned();
        if ((present & ~knownBits) != 0) {
            throw in.malformed(
                    constructor.getName() + " has no field " + Long.numberOfTrailingZeros(present & ~knownBits));
        }
        for (Part part : parts) {
            if ((present & part.bit) != 0) {
                components[part.place] = part.slot.shape().read(in, depth);
            } else if (!part.nullWhenAbsent) {
                components[part.place] = part.slot.shape().absent();
            }
        }
    }

    private static Part partOf(RecordComponent component, int place, int number) {
        Method accessor = component.getAccessor();
        accessor.setAccessible(true);
        Slot slot = Shapes.slot(component.getGenericType());
        Object absent = slot.shape().absent();
        boolean boxed = slot.nullable()
                && (absent instanceof Number || absent instanceof Boolean || absent instanceof Character);
        return new Part(accessor, place, slot, 1L << number, absent == null || boxed);
    }
}
