package idem.verifier.runtime;

import java.util.Objects;

/**
 * Checks a long index with plain comparisons. The optimizing compiler of Java 25 tries to take the JDK's own check out of
 * a loop, and crashes the JVM if the index turns out not to grow with the loop's counter (JDK-8382378).
 */
public final class Indexes {
    private Indexes() {}

    public static long checkIndex(long index, long length) {
        return index >= 0 && index < length ? index : Objects.checkIndex(index, length);
    }
}
