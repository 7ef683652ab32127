package idem.engine.snapshot;

import idem.verifier.heap.Raw;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;

/** A class as an image sees it. Its fields go by class and then by name, so that their offsets may differ by JVM. */
final class Shape {
    private static final ClassValue<Shape> SHAPES = new ClassValue<>() {
        @Override
        protected Shape computeValue(Class<?> type) {
            return new Shape(type);
        }
    };

    final Class<?> type;
    final Kind kind;
    final long[] referenceOffsets;
    final boolean isThrowable;
    final boolean isHashTable;

    /** A hash of the fields' names and types, by which a reader notices that it has another class of the same name. */
    final int fingerprint;

    /** The size of an element, for a primitive array. */
    final int elementBytes;

    private final long[] primitiveOffsets;
    private final char[] primitiveTypes;

    private Shape(Class<?> type) {
        this.type = type;
        kind = Kind.of(type);
        isThrowable = Throwable.class.isAssignableFrom(type);
        isHashTable = HashTables.includes(type);
        elementBytes = kind == Kind.PRIMITIVE_ARRAY ? ArrayBytes.perElement(type) : 0;
        List<Field> fields = kind == Kind.FIELDS || kind == Kind.BOX ? copiedFields(type) : List.of();
        long[] references = new long[fields.size()];
        long[] primitives = new long[fields.size()];
        StringBuilder types = new StringBuilder();
        int referenceCount = 0;
        int hash = 0;
        for (Field field : fields) {
            String descriptor = field.getType().descriptorString();
            hash = 31 * (31 * hash + field.getName().hashCode()) + descriptor.hashCode();
            if (field.getType().isPrimitive()) {
                primitives[types.length()] = Raw.offset(field);
                types.append(descriptor);
            } else {
                references[referenceCount++] = Raw.offset(field);
            }
        }
        fingerprint = hash;
        referenceOffsets = Arrays.copyOf(references, referenceCount);
        primitiveOffsets = Arrays.copyOf(primitives, types.length());
        primitiveTypes = types.toString().toCharArray();
    }

    static Shape of(Class<?> type) {
        return SHAPES.get(type);
    }

    void writePrimitives(Object object, StreamWriter out) {
        for (int i = 0; i < primitiveOffsets.length; i++) {
            long offset = primitiveOffsets[i];
            switch (primitiveTypes[i]) {
                case 'I', 'F' -> out.writeNumber(Raw.getInt(object, offset));
                case 'J' -> out.writeNumber(Raw.getLong(object, offset));
                case 'D' -> out.writeWord(Raw.getLong(object, offset));
                case 'S', 'C' -> out.writeNumber(Raw.getShort(object, offset));
                default -> out.writeNumber(Raw.getByte(object, offset));
            }
        }
    }

    void readPrimitives(Object object, StreamReader in) {
        for (int i = 0; i < primitiveOffsets.length; i++) {
            long offset = primitiveOffsets[i];
            switch (primitiveTypes[i]) {
                case 'I', 'F' -> Raw.putInt(object, offset, (int) in.readNumber());
                case 'J' -> Raw.putLong(object, offset, in.readNumber());
                case 'D' -> Raw.putLong(object, offset, in.readWord());
                case 'S', 'C' -> Raw.putShort(object, offset, (short) in.readNumber());
                default -> Raw.putByte(object, offset, (byte) in.readNumber());
            }
        }
    }

    /** Reads what {@link #writePrimitives} wrote of a box, and returns the JDK's shared one where there is one. */
    Object readBox(StreamReader in) {
        return switch (primitiveTypes[0]) {
            case 'I' -> Integer.valueOf((int) in.readNumber());
            case 'J' -> Long.valueOf(in.readNumber());
            case 'D' -> Double.valueOf(Double.longBitsToDouble(in.readWord()));
            case 'F' -> Float.valueOf(Float.intBitsToFloat((int) in.readNumber()));
            case 'S' -> Short.valueOf((short) in.readNumber());
            case 'C' -> Character.valueOf((char) in.readNumber());
            case 'B' -> Byte.valueOf((byte) in.readNumber());
            default -> Boolean.valueOf(in.readNumber() != 0);
        };
    }

    private static List<Field> copiedFields(Class<?> type) {
        List<Field> fields = new ArrayList<>();
        for (Class<?> owner = type; owner != null; owner = owner.getSuperclass()) {
            TreeMap<String, Field> byName = new TreeMap<>();
            for (Field field : owner.getDeclaredFields()) {
                if (!Modifier.isStatic(field.getModifiers()) && !Throwables.isNative(field)) {
                    byName.put(field.getName(), field);
                }
            }
            fields.addAll(byName.values());
        }
        return fields;
    }
}
