package idem.engine.calls;

/** The primitives that aren't simply one {@code int}, at a given place in an array of words. Generated code calls these. */
public final class Words {
    private Words() {}

    public static void setLong(int[] words, int at, long value) {
        words[at] = (int) value;
        words[at + 1] = (int) (value >>> 32);
    }

    public static void setFloat(int[] words, int at, float value) {
        words[at] = Float.floatToIntBits(value);
    }

    public static void setDouble(int[] words, int at, double value) {
        setLong(words, at, Double.doubleToLongBits(value));
    }

    public static long getLong(int[] words, int at) {
        return Integer.toUnsignedLong(words[at]) | ((long) words[at + 1] << 32);
    }

    public static float getFloat(int[] words, int at) {
        return Float.intBitsToFloat(words[at]);
    }

    public static double getDouble(int[] words, int at) {
        return Double.longBitsToDouble(getLong(words, at));
    }
}
