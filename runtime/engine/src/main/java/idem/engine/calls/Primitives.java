package idem.engine.calls;

import static idem.engine.calls.Values.BOOLEAN;
import static idem.engine.calls.Values.BYTE;
import static idem.engine.calls.Values.CHAR;
import static idem.engine.calls.Values.DOUBLE;
import static idem.engine.calls.Values.FLOAT;
import static idem.engine.calls.Values.INT;
import static idem.engine.calls.Values.LONG;
import static idem.engine.calls.Values.SHORT;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.reflect.Array;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.List;

/** Boxed primitives and arrays of primitives, without their tags. A type is given as the tag of its box. */
final class Primitives {
    static final List<Class<?>> TYPES = List.of(
            boolean.class, byte.class, short.class, char.class, int.class, long.class, float.class, double.class);
    static final List<Class<?>> BOXES = List.of(
            Boolean.class,
            Byte.class,
            Short.class,
            Character.class,
            Integer.class,
            Long.class,
            Float.class,
            Double.class);

    /** From this length on, a bulk copy repays the cost of setting it up. */
    private static final int BULK_BYTES = 64;

    /** The same for memory segments, which are slow until they are compiled. */
    private static final int SEGMENT_WORDS = 4096;

    private Primitives() {}

    /** {@return the tag of a primitive type's box, or 0 for any other type} */
    static int tagOf(Class<?> type) {
        return TYPES.indexOf(type) + 1;
    }

    static void write(int type, Object box, WordWriter out) {
        switch (type) {
            case BOOLEAN -> out.putInt((Boolean) box ? 1 : 0);
            case CHAR -> out.putInt((Character) box);
            case LONG -> out.putLong((Long) box);
            case FLOAT -> out.putFloat((Float) box);
            case DOUBLE -> out.putDouble((Double) box);
            default -> out.putInt(((Number) box).intValue());
        }
    }

    static Object read(int type, WordReader in) {
        return switch (type) {
            case BOOLEAN -> in.getInt() != 0;
            case BYTE -> (byte) in.getInt();
            case SHORT -> (short) in.getInt();
            case CHAR -> (char) in.getInt();
            case LONG -> in.getLong();
            case FLOAT -> in.getFloat();
            case DOUBLE -> in.getDouble();
            default -> in.getInt();
        };
    }

    static void writeArray(int type, Object array, WordWriter out) {
        int length = Array.getLength(array);
        out.putInt(length);
        int size = sizeInWords(type, length);
        int at = out.claim(size);
        int[] words = out.array();
        switch (array) {
            case int[] ints -> System.arraycopy(ints, 0, words, at, length);
            case byte[] bytes -> {
                int whole = length < BULK_BYTES ? 0 : length >> 2;
                if (whole > 0) {
                    asWords(bytes).get(words, at, whole);
                }
                Arrays.fill(words, at + whole, at + size, 0);
                for (int i = whole << 2; i < length; i++) {
                    words[at + (i >> 2)] |= (bytes[i] & 0xFF) << (8 * (i & 3));
                }
            }
            case boolean[] booleans -> {
                for (int i = 0; i < length; i++) {
                    words[at + i] = booleans[i] ? 1 : 0;
                }
            }
            case short[] shorts -> {
                for (int i = 0; i < length; i++) {
                    words[at + i] = shorts[i];
                }
            }
            case char[] chars -> {
                for (int i = 0; i < length; i++) {
                    words[at + i] = chars[i];
                }
            }
            case long[] longs when isBulk(size) -> copy(MemorySegment.ofArray(longs), words, at);
            case float[] floats when isBulk(size) && !hasNaN(floats) -> copy(MemorySegment.ofArray(floats), words, at);
            case double[] doubles
            when isBulk(size) && !hasNaN(doubles) -> copy(MemorySegment.ofArray(doubles), words, at);
            case long[] longs -> {
                for (int i = 0; i < length; i++) {
                    Words.setLong(words, at + 2 * i, longs[i]);
                }
            }
            case float[] floats -> {
                for (int i = 0; i < length; i++) {
                    Words.setFloat(words, at + i, floats[i]);
                }
            }
            default -> {
                double[] doubles = (double[]) array;
                for (int i = 0; i < length; i++) {
                    Words.setDouble(words, at + 2 * i, doubles[i]);
                }
            }
        }
    }

    static Object readArray(int type, WordReader in) {
        int length = in.getInt();
        int size = sizeInWords(type, length);
        int at = in.take(size);
        int[] words = in.array();
        if (type >= LONG && isBulk(size)) {
            MemorySegment bytes = bytesOf(words, at, (long) Integer.BYTES * size);
            return type == LONG
                    ? bytes.toArray(ValueLayout.JAVA_LONG_UNALIGNED)
                    : type == FLOAT
                            ? bytes.toArray(ValueLayout.JAVA_FLOAT)
                            : bytes.toArray(ValueLayout.JAVA_DOUBLE_UNALIGNED);
        }
        return switch (type) {
            case INT -> Arrays.copyOfRange(words, at, at + length);
            case BYTE -> {
                byte[] bytes = new byte[length];
                int whole = length < BULK_BYTES ? 0 : length >> 2;
                if (whole > 0) {
                    asWords(bytes).put(words, at, whole);
                }
                for (int i = whole << 2; i < length; i++) {
                    bytes[i] = (byte) (words[at + (i >> 2)] >>> (8 * (i & 3)));
                }
                yield bytes;
            }
            case BOOLEAN -> {
                boolean[] booleans = new boolean[length];
                for (int i = 0; i < length; i++) {
                    booleans[i] = words[at + i] != 0;
                }
                yield booleans;
            }
            case SHORT -> {
                short[] shorts = new short[length];
                for (int i = 0; i < length; i++) {
                    shorts[i] = (short) words[at + i];
                }
                yield shorts;
            }
            case CHAR -> {
                char[] chars = new char[length];
                for (int i = 0; i < length; i++) {
                    chars[i] = (char) words[at + i];
                }
                yield chars;
            }
            case LONG -> {
                long[] longs = new long[length];
                for (int i = 0; i < length; i++) {
                    longs[i] = Words.getLong(words, at + 2 * i);
                }
                yield longs;
            }
            case FLOAT -> {
                float[] floats = new float[length];
                for (int i = 0; i < length; i++) {
                    floats[i] = Words.getFloat(words, at + i);
                }
                yield floats;
            }
            default -> {
                double[] doubles = new double[length];
                for (int i = 0; i < length; i++) {
                    doubles[i] = Words.getDouble(words, at + 2 * i);
                }
                yield doubles;
            }
        };
    }

    /** Says whether to copy an array's memory as it is, which holds the low word of a {@code long} first. */
    private static boolean isBulk(int sizeWords) {
        return sizeWords >= SEGMENT_WORDS && ByteOrder.nativeOrder().equals(ByteOrder.LITTLE_ENDIAN);
    }

    private static void copy(MemorySegment array, int[] words, int at) {
        bytesOf(words, at, array.byteSize()).copyFrom(array);
    }

    private static MemorySegment bytesOf(int[] words, int at, long sizeBytes) {
        return MemorySegment.ofArray(words).asSlice((long) Integer.BYTES * at, sizeBytes);
    }

    /** All NaNs must become the same words. */
    private static boolean hasNaN(double[] doubles) {
        for (double element : doubles) {
            if (Double.isNaN(element)) {
                return true;
            }
        }
        return false;
    }

    private static boolean hasNaN(float[] floats) {
        for (float element : floats) {
            if (Float.isNaN(element)) {
                return true;
            }
        }
        return false;
    }

    private static IntBuffer asWords(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asIntBuffer();
    }

    private static int sizeInWords(int type, int length) {
        if (type == LONG || type == DOUBLE) {
            if (length > Integer.MAX_VALUE / 2) {
                throw new OutOfMemoryError("an array of " + length + " elements is too large to send");
            }
            return 2 * length;
        }
        return type == BYTE ? Math.ceilDiv(length, 4) : length;
    }
}
