package idem.engine.tasks;

import idem.api.spi.TaskActivity;
import idem.engine.frames.Continuation;
import idem.engine.futures.Cell;
import org.jspecify.annotations.Nullable;

/** One task, which is also the activity that its function runs as. */
final class Task extends TaskActivity implements Cell.Producer, Comparable<Task> {
    static final int[] NO_WORDS = {};

    private final TaskQueue queue;
    final Cell future;
    final Class<?> function;

    /** It is dropped once the function has been entered. */
    int[] argument;

    /** Null unless it has been entered, and has not finished. */
    @Nullable
    Continuation frames;

    boolean awaited;
    boolean finished;

    /** How long it has run since it last went to the back of the queue. */
    long stintNs;

    Task(TaskQueue queue, Cell future, Class<?> function, int[] argument) {
        this.queue = queue;
        this.future = future;
        this.function = function;
        this.argument = argument;
    }

    @Override
    public void hurry() {
        if (!awaited && !finished) {
            queue.promote(this);
        }
    }

    /** Puts the older first. */
    @Override
    public int compareTo(Task other) {
        int byAge = Long.compare(future.number(), other.future.number());
        return byAge != 0 ? byAge : Long.compare(future.caller(), other.future.caller());
    }
}
