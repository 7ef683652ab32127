package idem.engine.tasks;

import org.jspecify.annotations.Nullable;

/** Unfinished tasks, as a {@link TaskRunner} sees them. */
public abstract class TaskSource {
    final TaskCosts costs = new TaskCosts();
    boolean runsInTurn;
    boolean hasInterleaved;

    /** Hears that the heap has no room for many tasks that are half done. */
    public final void runInTurn() {
        runsInTurn = true;
    }

    /** Says whether a task has ever been left half done so that another could go first. */
    public final boolean hasInterleaved() {
        return hasInterleaved;
    }

    /** Returns the one to run next. */
    abstract @Nullable Task first();

    /** Lets the other awaited tasks go before the first, which may never end. */
    void rotate() {}
}
