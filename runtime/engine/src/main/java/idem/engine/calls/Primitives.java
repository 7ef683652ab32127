package idem.engine.calls;

import static idem.engine.calls.Values.BOOLEAN;
import static idem.engine.calls.Values.BYTE;
import static idem.engine.calls.Values.CHAR;
import static idem.engine.calls.Values.DOUBLE;
import static idem.engine.calls.Values.FLOAT;
import static idem.engine.calls.Values.INT;
import static idem.engine.calls.Values.LONG;
import static idem.engine.calls.Values.SHORT;

import idem.engine.snapshot.ArrayBytes;
import java.lang.reflect.Array;
import java.nio.ByteOrder;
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

    /** From this size on, a bulk copy repays the cost of setting it up. */
    private static final int LEAST_BULK_WORDS = 8;

    private static final boolean LOW_BYTE_FIRST = ByteOrder.nativeOrder().equals(ByteOrder.LITTLE_ENDIAN);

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
        if (isBulk(type, size) && !hasNaN(array)) {
            words[at + size - 1] = 0;
            ArrayBytes.copy(array, 0, words, (long) Integer.BYTES * at, ArrayBytes.size(array));
        } else {
            writeElements(array, length, words, at);
        }
    }

    private static void writeElements(Object array, int length, int[] words, int at) {
        switch (array) {
            case int[] ints -> System.arraycopy(ints, 0, words, at, length);
            case byte[] bytes -> {
                Arrays.fill(words, at, at + sizeInWords(BYTE, length), 0);
                for (int i = 0; i < length; i++) {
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

    static void skipArray(int type, WordReader in) {
        in.take(sizeInWords(type, in.getInt()));
    }

    static Object readArray(int type, WordReader in) {
        int length = in.getInt();
        int size = sizeInWords(type, length);
        int at = in.take(size);
        int[] words = in.array();
        if (!isBulk(type, size)) {
            return readElements(type, length, words, at);
        }
        Object array = switch (type) {
            case BYTE -> new byte[length];
            case LONG -> new long[length];
            case FLOAT -> new float[length];
            default -> new double[length];
        };
        ArrayBytes.copy(words, (long) Integer.BYTES * at, array, 0, ArrayBytes.size(array));
        return array;
    }

    private static Object readElements(int type, int length, int[] words, int at) {
        return switch (type) {
            case INT -> Arrays.copyOfRange(words, at, at + length);
            case BYTE -> {
                byte[] bytes = new byte[length];
                for (int i = 0; i < length; i++) {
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
    private static boolean isBulk(int type, int sizeWords) {
        return sizeWords >= LEAST_BULK_WORDS && (type == BYTE || type >= LONG) && LOW_BYTE_FIRST;
    }

    /** All NaNs must become the same words. */
    private static boolean hasNaN(Object array) {
        return array instanceof double[] doubles ? hasNaN(doubles) : array instanceof float[] floats && hasNaN(floats);
    }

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
