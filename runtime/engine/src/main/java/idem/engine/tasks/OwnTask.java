package idem.engine.tasks;

import static java.util.Objects.requireNonNull;

import idem.api.Future;
import idem.api.spi.NamedFuture;
import idem.engine.calls.PlainReader;
import idem.engine.calls.Values;
import idem.engine.futures.Cell;
import idem.verifier.outcome.Trace;
import org.jspecify.annotations.Nullable;

/**
 * A task in its caller's shard, which is also the future that the caller holds. Most are read only by their caller, and never get
 * the {@link Cell} by which a future is found by name, waited for and sent.
 */
public final class OwnTask extends Task implements Cell.Producer, Cell.Lazy {
    /** What one takes of the heap at the least, beside its argument. */
    public static final int LEAST_BYTES = 80;

    private static final int[] NO_WORDS = {};

    /** A half-done task keeps an argument of up to 4 MiB, also in checkpoints, so that it can be begun again. It keeps a larger one only while others may run beside it. */
    private static final int MOST_WORDS_KEPT = 1 << 20;

    private final TaskQueue queue;

    /** The words of its reply. It is null until the task has finished. */
    private int @Nullable [] result;

    /** The value, if it is one whose copies can't be told apart. */
    private @Nullable Object shared;

    private @Nullable Cell cell;

    /** Where it waits in the background, if it does. */
    BackgroundTasks.@Nullable Run run;

    int placeInRun;

    /** Whether it waits to be looked up by its shard's {@link Recall}. */
    boolean isHeld;

    /** The block that last sealed its words, and its place there. */
    @Nullable
    SavedTasks saved;

    int savedPlace;

    /** The number of the latest image that has listed it. */
    int listedInImage;

    OwnTask(TaskQueue queue, long caller, long number, Class<?> function, int[] argument) {
        super(caller, number, function, argument);
        this.queue = queue;
    }

    @Override
    @SuppressWarnings("NullAway") // A result may be null, whatever its type.
    public Object get() {
        return cell != null ? cell.get() : shared != null ? shared : decodeOrWait();
    }

    @Override
    protected Object getShared() {
        return cell != null ? NamedFuture.read(cell) : get();
    }

    @Override
    public Cell cell() {
        if (cell == null) {
            cell = queue.futures.call(name(), Cell.TASK_CALLEE, Cell.TASK_METHOD);
            cell.producedBy(this);
            if (result != null) {
                queue.futures.reply(name(), result, Cell.NONE);
            }
        }
        return cell;
    }

    public boolean hasCell() {
        return cell != null;
    }

    @Override
    public void hurry() {
        if (!awaited && !isFinished()) {
            queue.promote(this);
        }
    }

    public boolean isFinished() {
        return result != null;
    }

    /** Returns the words of its reply, or null until it has finished. */
    public int @Nullable [] reply() {
        return result;
    }

    /** Returns the size of its value, or zero until it has one. */
    public long valueBytes() {
        return result == null ? 0 : (long) Integer.BYTES * result.length;
    }

    @Override
    void finish(int[] reply, @Nullable Trace trace, boolean hasLogged) {
        queue.conclude(this, reply, trace, spentNs, hasLogged);
        queue.press();
    }

    /** A long task's argument takes little memory for the time, and may yet stand for its result in checkpoints. */
    @Override
    void begun() {
        if (argumentWords <= MOST_WORDS_KEPT || saved != null || queue.costs.areLendable()) {
            return;
        }
        if (queue.size() > 1 && !queue.runsInTurn) {
            // The argument takes room beside its copy, so a full heap must not fail the run.
            queue.onInterleaving.run();
        } else {
            queue.losesArgument(this);
            super.begun();
        }
    }

    void fill(int[] reply) {
        result = reply;
        execution = null;
        if (cell != null) {
            queue.futures.reply(name(), reply, Cell.NONE);
        }
    }

    /** Has checkpoints keep its result from now on. */
    void dropArgument() {
        argument = null;
        saved = null;
    }

    /** Says whether a checkpoint must keep its result, rather than its argument. */
    boolean keepsResult() {
        return result != null && argument == null;
    }

    /** Returns whichever of the two a checkpoint keeps. A suspended task's frames take the place of a large argument. */
    int[] words() {
        if (execution != null && (argument == null || argumentWords > MOST_WORDS_KEPT)) {
            return NO_WORDS;
        }
        return argument != null ? argument : requireNonNull(result);
    }

    private @Nullable Object decodeOrWait() {
        if (result == null) {
            queue.suspendFor(this);
            return null;
        }
        var in = new PlainReader(result, 0);
        Values values = queue.futures.values();
        if (in.peek() == Values.FAILURE) {
            throw values.readFailure(in);
        }
        Object value = values.read(in) instanceof Future<?> ready ? ready.get() : null;
        if (Values.isShareable(value)) {
            shared = value;
        }
        return value;
    }
}
