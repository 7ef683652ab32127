package idem.engine.snapshot;

import idem.verifier.heap.HashTables;
import idem.verifier.heap.Layout;
import idem.verifier.heap.Layout.Slot;
import idem.verifier.heap.RawFields;
import idem.verifier.runtime.StableMap;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;

/** A class as an image sees it. Its fields go in the order of their {@link Layout}, so offsets may differ by JVM. */
final class Shape {
    private static final ClassValue<Shape> SHAPES = new ClassValue<>() {
        @Override
        protected Shape computeValue(Class<?> type) {
            return new Shape(type);
        }
    };

    final Class<?> type;
    final Kind kind;
    final PrimitiveField[] primitives;
    final List<Slot> references;
    final long[] referenceOffsets;
    final boolean isThrowable;
    final boolean isHashTable;
    final boolean isLinkedTable;

    /** A hash of the fields' names and types, by which a reader notices that it has another class of the same name. */
    final int fingerprint;

    private Shape(Class<?> type) {
        this.type = type;
        kind = Kind.of(type);
        isThrowable = Throwable.class.isAssignableFrom(type);
        isLinkedTable = StableMap.class.isAssignableFrom(type);
        isHashTable = HashTables.includes(type);
        boolean hasFields = kind == Kind.FIELDS || kind == Kind.BOX;
        Layout layout = Layout.of(hasFields ? type : Object.class);
        references = portable(layout.references());
        List<Slot> primitiveSlots = portable(layout.primitives());
        // A builder's bytes mean something else in a JVM that does not compact its strings.
        boolean wideText = (type == StringBuilder.class || type == StringBuffer.class) && !compactsStrings();
        fingerprint = 31 * fingerprint(references) + fingerprint(primitiveSlots) + (wideText ? 1 : 0);
        referenceOffsets = offsets(references);
        primitives = new PrimitiveField[primitiveSlots.size()];
        for (int i = 0; i < primitives.length; i++) {
            primitives[i] = new PrimitiveField(type, primitiveSlots.get(i));
        }
    }

    /** Finds the class that a writer named, and checks that it has the same fields here. */
    static Shape named(String name, long fingerprint, ClassLoader programLoader) {
        Shape shape = of(ClassNames.find(name, programLoader));
        if (fingerprint != shape.fingerprint) {
            throw new ImageException("the image was written when " + shape.type.getName() + " had other fields;"
                    + " read it with the same program and JDK");
        }
        return shape;
    }

    static Shape of(Class<?> type) {
        return SHAPES.get(type);
    }

    void writePrimitives(Object object, ValueWriter out) {
        for (PrimitiveField field : primitives) {
            field.write(field.get(object), out);
        }
    }

    void readPrimitives(Object object, ValueReader in) {
        for (PrimitiveField field : primitives) {
            field.put(object, field.read(in));
        }
    }

    /** Reads what {@link #writePrimitives} wrote of a box, and returns the JDK's shared one where there is one. */
    Object readBox(ValueReader in) {
        return switch (primitives[0].type) {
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
