package idem.verifier.runtime;

/**
 * Compresses and expands bits. The optimizing compiler of Java 25 infers too narrow a range for the result of the JDK's
 * own methods when it knows something of an argument, and then folds what follows wrongly. These loops use neither.
 */
public final class Bits {
    private Bits() {}

    public static int compress(int bits, int mask) {
        return (int) compress((long) bits, Integer.toUnsignedLong(mask));
    }

    public static long compress(long bits, long mask) {
        long packed = 0;
        long place = 1;
        for (long rest = mask; rest != 0; rest &= rest - 1) {
            packed |= (bits & Long.lowestOneBit(rest)) == 0 ? 0 : place;
            place <<= 1;
        }
        return packed;
    }

    public static int expand(int bits, int mask) {
        return (int) expand((long) bits, Integer.toUnsignedLong(mask));
    }

    public static long expand(long bits, long mask) {
        long spread = 0;
        long place = 1;
        for (long rest = mask; rest != 0; rest &= rest - 1) {
            spread |= (bits & place) == 0 ? 0 : Long.lowestOneBit(rest);
            place <<= 1;
        }
        return spread;
    }
}
