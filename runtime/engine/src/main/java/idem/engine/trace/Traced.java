package idem.engine.trace;

/** An active object, as a {@link Tracer} sees it. */
public abstract class Traced {
    /** Returns a small number that no other object of its shard has now. */
    protected abstract int slot();

    protected abstract long id();

    /** Returns the class that its time is put down to. */
    protected abstract Class<?> type();
}
