package idem.verifier.runtime;

import idem.api.spi.Activity;
import idem.api.spi.Misuse;
import idem.api.spi.NamedFuture;
import org.jspecify.annotations.Nullable;

/**
 * Stops a wait under a frame that can't be suspended. It makes no difference whether the wait would have blocked, since
 * that depends on timing. The executor looks at the real stack, which takes microseconds, so it is asked only once such
 * a frame may have been pushed.
 */
public final class Waiting {
    private static final ThreadLocal<Waiting> OF_THREAD = ThreadLocal.withInitial(Waiting::new);

    /** A stale true costs one needless look. */
    private boolean inDoubt;

    private Waiting() {}

    /** Begins each method that may wait, and that is an initializer or can be called from outside the program. */
    public static void doubt() {
        OF_THREAD.get().inDoubt = true;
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
        if (thread.inDoubt && !Activity.current().canWait()) {
            throw Misuse.cannotWait();
        }
        thread.inDoubt = false;
    }
}
