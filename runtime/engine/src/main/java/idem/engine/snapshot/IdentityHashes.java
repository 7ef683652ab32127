package idem.engine.snapshot;

import idem.verifier.heap.RawFields;
import java.lang.invoke.MethodHandle;

/**
 * Chooses the identity hash of an object that has none yet, by writing it into the object's header as the JVM would. No
 * program can see that hash. An {@link ObjectTable} puts the object's number there, and so needs no hash table.
 *
 * <p>The header's layout is tried out first. If it is not as expected, every object seems to have a hash already.
 */
final class IdentityHashes {
    static final int NONE = 0;

    private static final int SHIFT = 11;
    private static final long LOCK_MASK = 3;
    private static final long UNLOCKED = 1;

    private static final MethodHandle COMPARE_AND_SET =
            RawFields.unsafe("compareAndSetLong", boolean.class, Object.class, long.class, long.class, long.class);

    // Not final, so that the JIT takes this for an access to any field, and assumes nothing about it.
    private static long headerOffset = 0;

    private static final boolean IN_HEADERS = areInHeaders();

    private IdentityHashes() {}

    /** Returns the object's identity hash, or {@link #NONE} if nobody has asked for it so far. */
    static int peek(Object object) {
        if (IN_HEADERS) {
            long header = headerOf(object);
            if ((header & LOCK_MASK) == UNLOCKED) {
                return hashIn(header);
            }
        }
        return System.identityHashCode(object);
    }

    /** Gives the object a positive {@code hash} if it can, and says whether it did. Other threads may be using it. */
    static boolean offer(Object object, int hash) {
        if (!IN_HEADERS) {
            return false;
        }
        long header = headerOf(object);
        if ((header & LOCK_MASK) != UNLOCKED || hashIn(header) != NONE) {
            return false;
        }
        try {
            return (boolean) COMPARE_AND_SET.invokeExact(object, headerOffset, header, header | (long) hash << SHIFT);
        } catch (Throwable e) {
            throw JdkInternals.failed("an object's header", e);
        }
    }

    static long headerOf(Object object) {
        return RawFields.getLong(object, headerOffset);
    }

    private static int hashIn(long header) {
        return (int) (header >>> SHIFT) & Integer.MAX_VALUE;
    }

    private static boolean areInHeaders() {
        for (int tried = 0; tried < Integer.SIZE; tried++) {
            Object probe = new Object();
            long before = headerOf(probe);
            int hash = System.identityHashCode(probe);
            if ((before & LOCK_MASK) != UNLOCKED || hashIn(before) != NONE || hashIn(headerOf(probe)) != hash) {
                return false;
            }
        }
        return true;
    }
}
