package idem.reference;

import java.lang.reflect.Array;

/** The elements of an array of primitives as words, without boxing each. */
final class PrimitiveArrays {
    private PrimitiveArrays() {}

    static int sizeInWords(Object array) {
        int length = Array.getLength(array);
        if (array instanceof byte[]) {
            return Math.ceilDiv(length, 4);
        } else if (!(array instanceof long[] || array instanceof double[])) {
            return length;
        } else if (length > Integer.MAX_VALUE / 2) {
            throw new OutOfMemoryError(length + " elements are too many for one value");
        }
        return 2 * length;
    }

    /** The words from {@code start} on must be zero. */
    static void toWords(Object array, int[] words, int start) {
        int at = start;
        switch (array) {
            case int[] ints -> System.arraycopy(ints, 0, words, start, ints.length);
            case byte[] bytes -> {
                for (int i = 0; i < bytes.length; i++) {
                    words[start + (i >> 2)] |= (bytes[i] & 0xFF) << (8 * (i & 3));
                }
            }
            case double[] doubles -> {
                for (int i = 0; i < doubles.length; i++) {
                    put(Double.doubleToLongBits(doubles[i]), words, start + 2 * i);
                }
            }
            case long[] longs -> {
                for (int i = 0; i < longs.length; i++) {
                    put(longs[i], words, start + 2 * i);
                }
            }
            case float[] floats -> {
                for (float element : floats) {
                    words[at++] = Float.floatToIntBits(element);
                }
            }
            case short[] shorts -> {
                for (short element : shorts) {
                    words[at++] = element;
                }
            }
            case char[] chars -> {
                for (char element : chars) {
                    words[at++] = element;
                }
            }
            default -> {
                for (boolean element : (boolean[]) array) {
                    words[at++] = element ? 1 : 0;
                }
            }
        }
    }

    static void fromWords(int[] words, int start, Object array) {
        int length = Array.getLength(array);
        switch (array) {
            case int[] ints -> System.arraycopy(words, start, ints, 0, length);
            case byte[] bytes -> {
                for (int i = 0; i < length; i++) {
                    bytes[i] = (byte) (words[start + (i >> 2)] >>> (8 * (i & 3)));
                }
            }
            case double[] doubles -> {
                for (int i = 0; i < length; i++) {
                    doubles[i] = Double.longBitsToDouble(get(words, start + 2 * i));
                }
            }
            case long[] longs -> {
                for (int i = 0; i < length; i++) {
                    longs[i] = get(words, start + 2 * i);
                }
            }
            case float[] floats -> {
                for (int i = 0; i < length; i++) {
                    floats[i] = Float.intBitsToFloat(words[start + i]);
                }
            }
            case short[] shorts -> {
                for (int i = 0; i < length; i++) {
                    shorts[i] = (short) words[start + i];
                }
            }
            case char[] chars -> {
                for (int i = 0; i < length; i++) {
                    chars[i] = (char) words[start + i];
                }
            }
            default -> {
                boolean[] booleans = (boolean[]) array;
                for (int i = 0; i < length; i++) {
                    booleans[i] = words[start + i] != 0;
                }
            }
        }
    }

    private static void put(long value, int[] words, int at) {
        words[at] = (int) value;
        words[at + 1] = (int) (value >>> 32);
    }

    private static long get(int[] words, int at) {
        return Integer.toUnsignedLong(words[at]) | (long) words[at + 1] << 32;
    }
}
