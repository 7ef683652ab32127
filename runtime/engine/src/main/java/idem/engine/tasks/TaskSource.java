package idem.engine.tasks;

import org.jspecify.annotations.Nullable;

/** Unfinished tasks, as a {@link TaskRunner} sees them. */
public abstract class TaskSource {
    final TaskCosts costs = new TaskCosts();
    boolean runsInTurn;
    Runnable onInterleaving = () -> {};

    /** Hears that the heap has no room for many tasks that are half done. */
    public final void runInTurn() {
        runsInTurn = true;
    }

    /** Has {@code action} run whenever a task is left half done for another, before that one can fill the heap. */
    public final void whenInterleaving(Runnable action) {
        onInterleaving = action;
    }

    /** Returns the one to run next. */
    abstract @Nullable Task first();

    /** Lets up to so many other awaited tasks go before the first, which may never end. */
    void rotate(int places) {}
}
