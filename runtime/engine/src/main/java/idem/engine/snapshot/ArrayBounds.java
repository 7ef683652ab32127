package idem.engine.snapshot;

import idem.verifier.heap.Layout;
import idem.verifier.heap.Layout.Slot;
import idem.verifier.heap.RawFields;
import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.lang.reflect.Modifier;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.security.MessageDigest;
import java.security.MessageDigestSpi;
import java.util.stream.Stream;

/** The invariants of those of the JDK's classes that read and write their arrays without a check of bounds. */
final class ArrayBounds {
    private ArrayBounds() {}

    static boolean holdFor(Object object) {
        return switch (object) {
            case ByteBuffer buffer -> liesInItsArray(buffer, Byte.BYTES);
            case CharBuffer buffer -> liesInItsArray(buffer, Character.BYTES);
            case StringBuilder text -> fits(text, text.capacity());
            case StringBuffer text -> fits(text, text.capacity());
            case MessageDigestSpi digest -> digest instanceof MessageDigest || hasTheSizesOfANewOne(digest);
            default ->
                !object.getClass().getName().startsWith("java.lang.StringUTF16$")
                        || object.getClass().isHidden()
                        || liesInItsText(object);
        };
    }

    private static boolean fits(CharSequence builder, int capacity) {
        byte coder = RawFields.getByte(builder, offsetIn(builder, "coder"));
        int count = RawFields.getInt(builder, offsetIn(builder, "count"));
        return (coder == 0 || coder == 1) && count >= 0 && count <= capacity;
    }

    private static boolean liesInItsArray(Buffer buffer, int elementBytes) {
        Object array = RawFields.getReference(buffer, offsetIn(buffer, "hb"));
        long first = RawFields.getInt(buffer, offsetIn(buffer, "offset"));
        return array != null
                && first >= 0
                && addressOf(buffer) == addressOf(ByteBuffer.allocate(0)) + first * elementBytes
                && RawFields.getInt(buffer, offsetIn(buffer, "mark")) <= buffer.position()
                && buffer.position() >= 0
                && buffer.position() <= buffer.limit()
                && buffer.limit() <= buffer.capacity()
                && first + buffer.capacity() <= Array.getLength(array);
    }

    /** Takes a spliterator over a string's characters, code points or lines. */
    private static boolean liesInItsText(Object spliterator) {
        int index = RawFields.getInt(spliterator, offsetIn(spliterator, "index"));
        int fence = RawFields.getInt(spliterator, offsetIn(spliterator, "fence"));
        int bytes = lengthIn(spliterator, Layout.of(spliterator.getClass()).references()[0]);
        return index >= 0 && index <= fence && fence <= bytes / Character.BYTES;
    }

    private static boolean hasTheSizesOfANewOne(Object digest) {
        Object model;
        try {
            model = RawFields.trustedLookup()
                    .findConstructor(digest.getClass(), MethodType.methodType(void.class))
                    .invoke();
        } catch (Throwable e) {
            throw JdkInternals.failed(digest.getClass().getName(), e);
        }
        Layout layout = Layout.of(digest.getClass());
        return Stream.of(layout.references())
                        .allMatch(slot -> lengthIn(model, slot) == 0 || lengthIn(model, slot) == lengthIn(digest, slot))
                && Stream.of(layout.primitives())
                        .filter(slot ->
                                Modifier.isFinal(slot.field().getModifiers()) && slot.widthBytes() == Integer.BYTES)
                        .allMatch(slot ->
                                RawFields.getInt(model, slot.offset()) == RawFields.getInt(digest, slot.offset()));
    }

    private static int lengthIn(Object object, Slot slot) {
        Object value = RawFields.getReference(object, slot.offset());
        return value != null && value.getClass().isArray() ? Array.getLength(value) : 0;
    }

    private static long addressOf(Buffer buffer) {
        return RawFields.getLong(buffer, offsetIn(buffer, "address"));
    }

    private static long offsetIn(Object object, String field) {
        return Layout.of(object.getClass()).offsetOf(field);
    }
}
