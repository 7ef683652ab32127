package idem.engine.tasks;

import idem.api.Future;
import idem.api.RequestFailedException;
import idem.api.spi.Activity;
import idem.engine.calls.PlainReader;
import idem.engine.calls.WordList;
import idem.engine.frames.Continuation;
import idem.engine.frames.ContinuationContext;
import idem.engine.frames.Dispatcher;
import idem.engine.plan.LoadedProgram;
import idem.verifier.heap.RawFields;
import idem.verifier.outcome.Route;
import idem.verifier.outcome.ThrowSite;
import idem.verifier.outcome.Trace;
import idem.verifier.runtime.Exceptions;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Runs a shard's tasks, or borrowed ones, a slice at a time. */
public final class TaskRunner implements Dispatcher {
    /** One turn of a task's loop may take nanoseconds or tens of microseconds, so polls are spaced by time. */
    private static final int LOOKS_PER_SLICE = 32;

    /** But where the clock is slow to read, looking that often would leave a task little time to work. */
    private static final int LEAST_WORK_PER_LOOK = 16;

    private static final int SLICES_PER_STINT = 8;

    private final LoadedProgram program;
    private final TaskSource queue;
    private final BooleanSupplier sliceOver;
    private final LongSupplier nanoClock;
    private final long sliceNs;
    private final int mostQuantum;
    private final boolean roundTrips;
    private final BooleanSupplier yieldTest = this::shouldYield;
    private ContinuationContext strand = ContinuationContext.current();
    private int quantum = 1;
    private long lookedNs;
    private long steps;
    private long latestCaller;

    /**
     * Makes a runner.
     *
     * @param sliceOver says when to give the thread back; it may throw an error to abandon the shard
     * @param pollQuantum the most loop iterations that pass between looks at the clock
     * @param roundTrips whether to replace a task with a snapshot of itself at every suspension, as a test
     */
    public TaskRunner(
            LoadedProgram program,
            TaskSource queue,
            BooleanSupplier sliceOver,
            LongSupplier nanoClock,
            long sliceNs,
            int pollQuantum,
            boolean roundTrips) {
        this.program = program;
        this.queue = queue;
        this.sliceOver = sliceOver;
        this.nanoClock = nanoClock;
        this.sliceNs = sliceNs;
        this.roundTrips = roundTrips;
        mostQuantum = pollQuantum;
    }

    /** Counts the times that a task was started or resumed. */
    public long steps() {
        return steps;
    }

    /** Returns the id of the object whose task ran last. */
    public long latestCaller() {
        return latestCaller;
    }

    /** Runs tasks until the slice is over, or the next is less pressing. An error is the machine's failure. */
    public void runSlice() {
        long startNs = nanoClock.getAsLong();
        lookedNs = startNs;
        strand = ContinuationContext.beginSlice(yieldTest, quantum);
        try {
            long endNs = startNs;
            for (Task task = queue.first(); task != null; ) {
                long begunNs = endNs;
                endNs = runAndTime(task, begunNs);
                Task next = queue.first();
                if (!task.finished || next == null || next.awaited != task.awaited || sliceOver.getAsBoolean()) {
                    return;
                }
                // Another shard may have an older one, but asking costs more than a few short tasks do.
                if (next.name.number() > task.name.number() && endNs - startNs > sliceNs / LOOKS_PER_SLICE) {
                    return;
                }
                // The next would probably be cut off, and a task's first suspension costs a look at the whole stack.
                if ((endNs - startNs) + (endNs - begunNs) > sliceNs) {
                    return;
                }
                task = next;
            }
        } finally {
            strand.endSlice();
            Activity.enter(null);
        }
    }

    private long runAndTime(Task task, long startNs) {
        int[] reply = run(task);
        long endNs = nanoClock.getAsLong();
        task.spentNs += endNs - startNs;
        task.stintNs += endNs - startNs;
        if (reply != null) {
            queue.finishFirst(reply);
        } else if (task.awaited && task.stintNs >= SLICES_PER_STINT * sliceNs) {
            task.stintNs = 0;
            queue.rotate();
        }
        return endNs;
    }

    private boolean shouldYield() {
        long nowNs = nanoClock.getAsLong();
        long workedNs = nowNs - lookedNs;
        boolean over = sliceOver.getAsBoolean();
        lookedNs = nanoClock.getAsLong();
        boolean late = workedNs > Math.max(sliceNs / LOOKS_PER_SLICE, LEAST_WORK_PER_LOOK * (lookedNs - nowNs));
        quantum = Math.clamp(late ? quantum / 2L : quantum * 2L, 1, mostQuantum);
        strand.setQuantum(quantum);
        return over;
    }

    /** Returns the words of its reply, or null if it was suspended. */
    @SuppressWarnings("unchecked") // The compiler matched the argument to the function at the call of Idem.task.
    private int @Nullable [] run(Task task) {
        steps++;
        latestCaller = task.name.caller();
        task.program = program;
        Activity.enter(task);
        Continuation frames = task.frames;
        task.frames = null;
        Object result = null;
        Throwable failure = null;
        try {
            result = frames != null
                    ? strand.resume(frames, program.resumePoints())
                    : ((Function<@Nullable Object, ?>) RawFields.allocate(task.function)).apply(takeArgument(task));
        } catch (Throwable thrown) {
            strand.requireProgramsOwn(thrown);
            failure = thrown;
        }
        if (!strand.suspending()) {
            return reply(task, result, failure);
        }
        task.frames = strand.takeContinuation();
        if (roundTrips) {
            TaskImage.roundTrip(task, program.statics());
        }
        return null;
    }

    private @Nullable Object takeArgument(Task task) {
        var in = new PlainReader(task.argument, 0);
        task.argument = Task.NO_WORDS;
        strand.pin();
        try {
            return program.values().read(in);
        } finally {
            strand.unpin();
        }
    }

    private int[] reply(Task task, @Nullable Object result, @Nullable Throwable failure) {
        WordList words;
        strand.pin();
        try {
            words = failure == null ? encodeResult(task, result) : encodeFailure(task, failure);
        } finally {
            strand.unpin();
        }
        return Arrays.copyOf(words.array(), words.size());
    }

    @SuppressWarnings("NullAway") // A result may be null, whatever its type.
    private WordList encodeResult(Task task, @Nullable Object result) {
        var words = new WordList();
        try {
            program.values().write(Future.of(result), words);
            return words;
        } catch (Throwable thrown) {
            return encodeFailure(task, thrown);
        }
    }

    private WordList encodeFailure(Task task, Throwable thrown) {
        RequestFailedException failure = Exceptions.summary(thrown);
        var words = new WordList();
        long caller = task.name.caller();
        task.trace = Trace.of(ThrowSite.ofTask(caller, program.wiredName(caller), task.name.number()), thrown, failure);
        var _ = program.values().writeFailure(failure, Route.of(task.trace), words);
        return words;
    }
}
