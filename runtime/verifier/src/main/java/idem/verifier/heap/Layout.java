package idem.verifier.heap;

import idem.api.Input;
import idem.verifier.runtime.StableMap;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * The instance fields of a class, inherited ones first and otherwise by name. The order is the same in every JVM; the
 * offsets are not. The arrays must not be changed.
 */
public record Layout(Slot[] primitives, Slot[] references) {
    private static final ClassValue<Layout> LAYOUTS = new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
            List<Slot> primitives = new ArrayList<>();
            List<Slot> references = new ArrayList<>();
            if (type.getSuperclass() != null) {
                Layout inherited = of(type.getSuperclass());
                primitives.addAll(Arrays.asList(inherited.primitives));
                references.addAll(Arrays.asList(inherited.references));
            }
            for (Field field : fieldsByName(type)) {
                if (!Modifier.isStatic(field.getModifiers()) && !isDerived(field)) {
                    Slot slot = new Slot(field, RawFields.offsetOf(field), widthBytes(field.getType()));
                    (field.getType().isPrimitive() ? primitives : references).add(slot);
                }
            }
            return new Layout(primitives.toArray(new Slot[0]), references.toArray(new Slot[0]));
        }
    };

    /**
     * One field, as {@link RawFields} addresses it.
     *
     * @param widthBytes 1, 2, 4 or 8 for a primitive, and 0 for a reference
     */
    public record Slot(Field field, long offset, int widthBytes) {}

    /** Returns the layout of a class that is not an array's. */
    public static Layout of(Class<?> type) {
        return LAYOUTS.get(type);
    }

    /** Returns the offset of the first field of that name. */
    public long offsetOf(String name) {
        for (Slot[] slots : Arrays.asList(primitives, references)) {
            for (Slot slot : slots) {
                if (slot.field.getName().equals(name)) {
                    return slot.offset;
                }
            }
        }
        throw new IllegalArgumentException("there is no field " + name + "; Idem needs JDK 25");
    }

    /** Copies the fields of primitive type between two instances of the class. */
    public void copyPrimitives(Object from, Object to) {
        for (Slot slot : primitives) {
            long offset = slot.offset;
            switch (slot.widthBytes) {
                case Byte.BYTES -> RawFields.putByte(to, offset, RawFields.getByte(from, offset));
                case Short.BYTES -> RawFields.putShort(to, offset, RawFields.getShort(from, offset));
                case Integer.BYTES -> RawFields.putInt(to, offset, RawFields.getInt(from, offset));
                default -> RawFields.putLong(to, offset, RawFields.getLong(from, offset));
            }
        }
    }

    static Field[] fieldsByName(Class<?> type) {
        Field[] fields = type.getDeclaredFields();
        Arrays.sort(fields, Comparator.comparing(Field::getName));
        return fields;
    }

    /**
     * A hash table's index of addresses holds for one JVM and one set of objects, and the API's buffers of input can be read
     * again. A copy makes its own.
     */
    private static boolean isDerived(Field field) {
        Class<?> owner = field.getDeclaringClass();
        return Modifier.isTransient(field.getModifiers())
                && (owner == StableMap.class.getSuperclass()
                        || owner.getPackageName().equals(Input.class.getPackageName()));
    }

    private static int widthBytes(Class<?> type) {
        return switch (type.descriptorString()) {
            case "Z", "B" -> Byte.BYTES;
            case "C", "S" -> Short.BYTES;
            case "I", "F" -> Integer.BYTES;
            case "J", "D" -> Long.BYTES;
            default -> 0;
        };
    }
}
