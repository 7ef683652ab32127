package idem.engine.tasks;

import org.jspecify.annotations.Nullable;

/** Unfinished tasks, as a {@link TaskRunner} sees them. */
public abstract class TaskSource {
    /** Returns the one to run next. */
    abstract @Nullable Task first();

    /** Takes the words of the reply that the first has come to. */
    abstract void finishFirst(int[] reply);

    /** Lets the other awaited tasks go before the first, which may never end. */
    void rotate() {}
}
