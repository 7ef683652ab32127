package idem.engine.tasks;

import idem.engine.futures.Cell;
import org.jspecify.annotations.Nullable;

/** A task in its caller's shard, where it has a future to fill. */
final class OwnTask extends Task implements Cell.Producer {
    private final TaskQueue queue;
    final Cell future;

    /** Its argument, for as long as checkpoints may hold that in place of its result. */
    int @Nullable [] recipe;

    /** The block that last sealed its words, and its place there. */
    @Nullable
    SavedTasks saved;

    int savedPlace;

    OwnTask(TaskQueue queue, Cell future, Class<?> function, int[] argument) {
        super(future.name(), function, argument);
        this.queue = queue;
        this.future = future;
    }

    /** Says whether a checkpoint must keep its result, rather than its argument. */
    boolean keepsResult() {
        return finished && recipe == null;
    }

    /** Returns whichever of the two a checkpoint keeps. */
    int[] words() {
        return !finished ? argument : recipe != null ? recipe : future.reply();
    }

    @Override
    public void hurry() {
        if (!awaited && !finished) {
            queue.promote(this);
        }
    }
}
