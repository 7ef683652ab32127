package idem.engine.frames;

import idem.api.Future;
import java.util.ArrayList;
import java.util.List;

/** What a test program sees of the runtime: futures that make it wait, and a log of what it did. */
public final class Probe {
    final List<String> log = new ArrayList<>();
    private final boolean waits;
    private int gets;

    Probe(boolean waits) {
        this.waits = waits;
    }

    public void note(Object event) {
        log.add(String.valueOf(event));
    }

    /** {@return a future whose every {@code get} suspends twice before it answers} */
    public <T> Future<T> later(T value) {
        return () -> {
            if (waits && ++gets % 3 != 0) {
                ContinuationContext.current().suspend();
                return dummy();
            }
            return value;
        };
    }

    /** {@return a future that says whether its {@code get} could have suspended} */
    public Future<Boolean> couldWait() {
        return () -> ContinuationContext.current().canSuspend();
    }

    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"}) // Of the wrong type, so that any use of it fails.
    private static <T> T dummy() {
        return (T) new Object();
    }
}
