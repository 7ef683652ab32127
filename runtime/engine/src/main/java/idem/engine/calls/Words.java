package idem.engine.calls;

import idem.api.Future;
import idem.api.spi.NamedFuture;

/** The primitives that aren't simply one {@code int}, and the names of futures, as words. Generated code calls these. */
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
        return toLong(words[at], words[at + 1]);
    }

    public static float getFloat(int[] words, int at) {
        return Float.intBitsToFloat(words[at]);
    }

    public static double getDouble(int[] words, int at) {
        return Double.longBitsToDouble(getLong(words, at));
    }

    public static long toLong(int low, int high) {
        return (low & 0xFFFFFFFFL) | (long) high << 32;
    }

    public static float toFloat(int word) {
        return Float.intBitsToFloat(word);
    }

    public static double toDouble(int low, int high) {
        return Double.longBitsToDouble(toLong(low, high));
    }

    /** {@return whether a future's name takes two words, rather than five} */
    public static boolean isBrief(NamedFuture<?> future) {
        return (future.caller() | future.number()) >>> (Integer.SIZE - 1) == 0;
    }

    /** {@return the first word of a future that {@link #isBrief}} */
    public static int briefTag(Future<?> future) {
        return ~(int) ((NamedFuture<?>) future).caller();
    }

    public static int briefNumber(Future<?> future) {
        return (int) ((NamedFuture<?>) future).number();
    }
}
