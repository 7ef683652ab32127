package idem.engine.snapshot;

import idem.verifier.heap.Layout.Slot;
import idem.verifier.heap.RawFields;
import java.lang.reflect.Field;
import java.nio.Buffer;

/** A field of primitive type, whose bits are handled as a {@code long}. */
final class PrimitiveField {
    final Field field;

    /** As in a descriptor. */
    final char type;

    private final long offset;
    private final int widthBytes;

    /** A heap buffer's address counts its array's header, whose size depends on the JVM's flags. So that is left out. */
    private final long headerBytes;

    PrimitiveField(Class<?> owner, Slot slot) {
        field = slot.field();
        type = field.getType().descriptorString().charAt(0);
        offset = slot.offset();
        widthBytes = slot.widthBytes();
        boolean isAddress =
                field.getDeclaringClass() == Buffer.class && field.getName().equals("address");
        boolean wide = owner.getName().startsWith("java.nio.HeapLong")
                || owner.getName().startsWith("java.nio.HeapDouble");
        headerBytes = isAddress ? ArrayBytes.base(wide ? new long[0] : new byte[0]) : 0;
    }

    long get(Object object) {
        if (widthBytes == Long.BYTES) {
            return RawFields.getLong(object, offset) - headerBytes;
        } else if (widthBytes == Integer.BYTES) {
            return RawFields.getInt(object, offset);
        }
        return widthBytes == Short.BYTES ? RawFields.getShort(object, offset) : RawFields.getByte(object, offset);
    }

    void put(Object object, long bits) {
        switch (widthBytes) {
            case Long.BYTES -> RawFields.putLong(object, offset, bits + headerBytes);
            case Integer.BYTES -> RawFields.putInt(object, offset, (int) bits);
            case Short.BYTES -> RawFields.putShort(object, offset, (short) bits);
            default -> RawFields.putByte(object, offset, (byte) bits);
        }
    }

    void write(long bits, ValueWriter out) {
        if (type == 'D') {
            out.writeWord(bits);
        } else {
            out.writeNumber(bits);
        }
    }

    long read(ValueReader in) {
        return type == 'D' ? in.readWord() : in.readNumber();
    }
}
