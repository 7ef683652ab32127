package idem.verifier.runtime;

/**
 * Zeros of which the optimizing compiler knows nothing, since they are not final. The rewrites add one to an operand, so
 * that the compiler does not recognize a pattern that it would get wrong.
 */
@SuppressWarnings("NonFinalStaticField")
public final class Opaque {
    public static int intZero;
    public static long longZero;

    private Opaque() {}
}
