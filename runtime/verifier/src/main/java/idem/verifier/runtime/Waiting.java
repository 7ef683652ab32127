package idem.verifier.runtime;

import idem.api.spi.Activity;
import idem.api.spi.Misuse;
import idem.api.spi.NamedFuture;
import org.jspecify.annotations.Nullable;

/**
 * Stops a wait under a frame that can't be suspended. It makes no difference whether the wait would have blocked, since
 * that depends on timing. The executor looks at the real stack, which takes microseconds, so it is asked only while such
 * a frame may be on it.
 */
public final class Waiting {
    private static final ThreadLocal<Waiting> OF_THREAD = ThreadLocal.withInitial(Waiting::new);

    /** How many {@link idem.verifier.rewrite.Entrances} may be on the stack. */
    private long doubts;

    private Waiting() {}

    /** Begins each method that may wait, and that is an initializer or can be called from outside the program. */
    public static void doubt() {
        OF_THREAD.get().doubts++;
    }

    /** Precedes each return of a method that began with {@link #doubt}. */
    public static void endDoubt() {
        Waiting thread = OF_THREAD.get();
        if (thread.doubts > 0) {
            thread.doubts--;
        }
    }

    /** Precedes {@code future.get()}. A future that was made filled is so in every run, and never waits. */
    public static void beforeGet(@Nullable Object future) {
        if (future instanceof NamedFuture) {
            beforeWait();
        }
    }

    /** Precedes {@code Idem.serve}. */
    public static void beforeWait() {
        Waiting thread = OF_THREAD.get();
        if (thread.doubts > 0 && !Activity.current().canWait()) {
            throw Misuse.cannotWait();
        }
        thread.doubts = 0;
    }
}
