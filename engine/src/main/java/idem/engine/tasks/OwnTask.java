package idem.engine.tasks;

import idem.engine.futures.Cell;
import org.jspecify.annotations.Nullable;

/** A task in its caller's shard, where it has a future to fill. */
final class OwnTask extends Task implements Cell.Producer {
    private final TaskQueue queue;
    final Cell future;

    /** Its argument, for as long as checkpoints may hold that in place of its result. */
    int @Nullable [] recipe;

    OwnTask(TaskQueue queue, Cell future, Class<?> function, int[] argument) {
        super(future.name(), function, argument);
        this.queue = queue;
        this.future = future;
    }

    @Override
    public void hurry() {
        if (!awaited && !finished) {
            queue.promote(this);
        }
    }
}
