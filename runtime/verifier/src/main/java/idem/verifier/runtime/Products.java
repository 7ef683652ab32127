package idem.verifier.runtime;

/**
 * Keeps products of longs exact. In vectors, the optimizing compiler of Java 25 multiplies only the low halves of two
 * factors that it sees to fit 32 bits, and it takes {@code x & c} for such a factor whenever the constant is negative. It
 * makes those masks out of other code too, so every product has {@link #zero} added to its second factor, unless that is a
 * literal.
 */
public final class Products {
    /** Not final, so that the compiler knows nothing of a sum with it. */
    @SuppressWarnings("NonFinalStaticField")
    public static long zero;

    private Products() {}
}
