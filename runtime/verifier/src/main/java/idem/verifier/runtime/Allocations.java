package idem.verifier.runtime;

import org.jspecify.annotations.Nullable;

/**
 * Gives a use to new arrays, and to new objects of the JDK's. When the optimizing compiler of Java 25 removes an allocation
 * that has none, it may drop the stores that a loop makes to other objects of that type. An object of the program's needs
 * no such call, since its constructor writes to it.
 */
public final class Allocations {
    /** Always null. It is volatile so that the compiler can't test it once for a whole loop. */
    private static volatile @Nullable Object watcher;

    private Allocations() {}

    /** Does nothing, but the compiler can't know that. */
    public static void use(Object made) {
        if (watcher != null) {
            watcher = made;
        }
    }
}
