package idem.engine.tasks;

import org.jspecify.annotations.Nullable;

/** Unfinished tasks, as a {@link TaskRunner} sees them. */
public abstract class TaskSource {
    final TaskCosts costs = new TaskCosts();

    /** Returns the one to run next. */
    abstract @Nullable Task first();

    /** Lets the other awaited tasks go before the first, which may never end. */
    void rotate() {}
}
