package idem.engine.trace;

import org.jspecify.annotations.Nullable;

/** An active object, as a {@link Tracer} sees it. */
public abstract class Traced {
    /** What last woke it, or null if it has not had to wait since its shard was born. */
    @Nullable
    Cause cause;

    protected abstract long id();

    /** Returns the class that its time is put down to. */
    protected abstract Class<?> type();
}
