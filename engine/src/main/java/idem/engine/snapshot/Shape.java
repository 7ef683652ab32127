package idem.engine.snapshot;

import idem.verifier.heap.HashTables;
import idem.verifier.heap.Layout;
import idem.verifier.heap.Layout.Slot;
import idem.verifier.heap.RawFields;
import idem.verifier.runtime.StableMap;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.Buffer;
import java.util.ArrayList;
import java.util.List;

/** A class as an image sees it. Its fields go in the order of their {@link Layout}, so offsets may differ by JVM. */
final class Shape {
    /** The type of a heap buffer's address. It counts its array's header, whose size depends on the JVM's flags. */
    private static final char ADDRESS = 'A';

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
    final boolean isLinkedTable;

    /** A hash of the fields' names and types, by which a reader notices that it has another class of the same name. */
    final int fingerprint;

    private final long[] primitiveOffsets;
    private final char[] primitiveTypes;
    private final long arrayHeaderBytes;

    private Shape(Class<?> type) {
        this.type = type;
        kind = Kind.of(type);
        isThrowable = Throwable.class.isAssignableFrom(type);
        isLinkedTable = StableMap.class.isAssignableFrom(type);
        isHashTable = HashTables.includes(type);
        boolean hasFields = kind == Kind.FIELDS || kind == Kind.BOX;
        Layout layout = Layout.of(hasFields ? type : Object.class);
        List<Slot> references = portable(layout.references());
        List<Slot> primitives = portable(layout.primitives());
        // A builder's bytes mean something else in a JVM that does not compact its strings.
        boolean wideText = (type == StringBuilder.class || type == StringBuffer.class) && !compactsStrings();
        fingerprint = 31 * fingerprint(references) + fingerprint(primitives) + (wideText ? 1 : 0);
        referenceOffsets = offsets(references);
        primitiveOffsets = offsets(primitives);
        primitiveTypes = new char[primitives.size()];
        for (int i = 0; i < primitiveTypes.length; i++) {
            Field field = primitives.get(i).field();
            boolean isAddress =
                    field.getDeclaringClass() == Buffer.class && field.getName().equals("address");
            primitiveTypes[i] =
                    isAddress ? ADDRESS : field.getType().descriptorString().charAt(0);
        }
        boolean wide =
                type.getName().startsWith("java.nio.HeapLong") || type.getName().startsWith("java.nio.HeapDouble");
        arrayHeaderBytes = ArrayBytes.base(wide ? new long[0] : new byte[0]);
    }

    static Shape of(Class<?> type) {
        return SHAPES.get(type);
    }

    void writePrimitives(Object object, StreamWriter out) {
        for (int i = 0; i < primitiveOffsets.length; i++) {
            long offset = primitiveOffsets[i];
            switch (primitiveTypes[i]) {
                case 'I', 'F' -> out.writeNumber(RawFields.getInt(object, offset));
                case 'J' -> out.writeNumber(RawFields.getLong(object, offset));
                case ADDRESS -> out.writeNumber(RawFields.getLong(object, offset) - arrayHeaderBytes);
                case 'D' -> out.writeWord(RawFields.getLong(object, offset));
                case 'S', 'C' -> out.writeNumber(RawFields.getShort(object, offset));
                default -> out.writeNumber(RawFields.getByte(object, offset));
            }
        }
    }

    void readPrimitives(Object object, StreamReader in) {
        for (int i = 0; i < primitiveOffsets.length; i++) {
            long offset = primitiveOffsets[i];
            switch (primitiveTypes[i]) {
                case 'I', 'F' -> RawFields.putInt(object, offset, (int) in.readNumber());
                case 'J' -> RawFields.putLong(object, offset, in.readNumber());
                case ADDRESS -> RawFields.putLong(object, offset, in.readNumber() + arrayHeaderBytes);
                case 'D' -> RawFields.putLong(object, offset, in.readWord());
                case 'S', 'C' -> RawFields.putShort(object, offset, (short) in.readNumber());
                default -> RawFields.putByte(object, offset, (byte) in.readNumber());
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

    private static boolean compactsStrings() {
        return RawFields.getByte("a", Layout.of(String.class).offsetOf("coder")) == 0;
    }

    /** Leaves out an exception's backtrace, which points into the JVM. */
    private static List<Slot> portable(Slot[] slots) {
        List<Slot> portable = new ArrayList<>();
        for (Slot slot : slots) {
            if (slot.field().getDeclaringClass() != Throwable.class
                    || !Modifier.isTransient(slot.field().getModifiers())) {
                portable.add(slot);
            }
        }
        return portable;
    }

    private static long[] offsets(List<Slot> slots) {
        long[] offsets = new long[slots.size()];
        for (int i = 0; i < offsets.length; i++) {
            offsets[i] = slots.get(i).offset();
        }
        return offsets;
    }

    private static int fingerprint(List<Slot> slots) {
        int hash = 0;
        for (Slot slot : slots) {
            hash = 31 * hash + slot.field().getName().hashCode();
            hash = 31 * hash + slot.field().getType().getName().hashCode();
        }
        return hash;
    }
}
