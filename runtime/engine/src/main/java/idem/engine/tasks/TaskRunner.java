package idem.engine.tasks;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import idem.api.Future;
import idem.api.RequestFailedException;
import idem.api.spi.Activity;
import idem.engine.calls.PlainReader;
import idem.engine.calls.WordList;
import idem.engine.frames.Continuation;
import idem.engine.frames.ContinuationContext;
import idem.engine.frames.Dispatcher;
import idem.engine.plan.LoadedProgram;
import idem.engine.replay.Sample;
import idem.verifier.heap.RawFields;
import idem.verifier.outcome.Route;
import idem.verifier.outcome.ThrowSite;
import idem.verifier.outcome.Trace;
import idem.verifier.runtime.Exceptions;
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

    /** Tasks that run in turn must still get past one that never ends. Each that outlasts its first stint doubles this. */
    private static final long SLICES_PER_FIRST_STINT_IN_TURN = 4096;

    /** A slice may last longer because the process stood still, which must not use up a long stint. */
    private static final int MOST_SLICES_COUNTED_AT_ONCE = 64;

    /** Tasks are timed together while that many take less than this, since reading the clock costs as much as a brief one. */
    private static final int MOST_TIMED_TOGETHER = 32;

    private static final long TIMED_TOGETHER_NS = 4_000;
    private static final long TINY_NS = 500;

    private final LoadedProgram program;
    private final TaskSource queue;
    private final BooleanSupplier sliceOver;
    private final LongSupplier nanoClock;
    private final long sliceNs;
    private final int mostQuantum;
    private final boolean roundTrips;
    private final BooleanSupplier yieldTest = this::shouldYield;
    private ContinuationContext context = ContinuationContext.current();
    private final WordList words = new WordList();
    private Execution spare;

    /** An instance of the function that ran last. It captures nothing, so it serves for every call. */
    private Function<?, ?> function = Function.identity();

    private int quantum = 1;
    private int timedTogether = 1;
    private long lookedNs;
    private long steps;
    private long firstStintInTurnSlices = SLICES_PER_FIRST_STINT_IN_TURN;
    private long latestCaller;
    private @Nullable Sample sample;

    /** The task that ran last, if that was suspended. */
    private @Nullable Task halfDone;

    /**
     * Makes a runner.
     *
     * @param sliceOver says when to give the thread back; it may throw an error to abandon the shard
     * @param pollQuantum how many loop iterations pass between looks at the clock, unless they are brief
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
        mostQuantum = ContinuationContext.mostSpaced(pollQuantum);
        spare = new Execution(program);
    }

    /** Counts the times that a task was started or resumed. */
    public long steps() {
        return steps;
    }

    /** Offers the tasks that it starts to a sample, until that is closed. */
    public void offerTo(@Nullable Sample next) {
        sample = next;
    }

    /** Returns the id of the object whose task ran last. */
    public long latestCaller() {
        return latestCaller;
    }

    /** Runs tasks until the slice is over, or the next is less pressing. An error is the machine's failure. */
    public void runSlice() {
        long startNs = nanoClock.getAsLong();
        lookedNs = startNs;
        context = ContinuationContext.beginSlice(yieldTest, quantum);
        try {
            runFrom(startNs);
        } finally {
            context.endSlice();
            Activity.enter(null);
        }
    }

    /**
     * Runs a task in the turn of its caller, which has just been suspended to wait for it, unless it may take long. Its result is
     * then read while it is in the cache, and is garbage before any collection. If the slice ends first, the task is suspended as
     * any other is. Tasks that cost less than a suspension are followed by a few more, which the caller is likely to read next.
     */
    public void runIfBrief(OwnTask task) {
        if (task.run == null || task.execution != null || !queue.costs.areShorterThan(sliceNs / LOOKS_PER_SLICE)) {
            return;
        }
        Activity caller = Activity.currentOrNull();
        context = ContinuationContext.current();
        long startNs = nanoClock.getAsLong();
        int most = queue.costs.areShorterThan(TINY_NS) ? MOST_TIMED_TOGETHER : 1;
        Task last = task;
        int[] reply = null;
        int count = 0;
        for (Task next = task;
                next != null && count < most && !next.awaited && next.execution == null;
                next = queue.first()) {
            last = next;
            count++;
            reply = run(next);
            if (reply == null) {
                break;
            }
            finish(next, reply);
        }
        charge(last, reply, (nanoClock.getAsLong() - startNs) / (reply == null ? 1 : count));
        Activity.enter(caller);
    }

    private void runFrom(long startNs) {
        long timedNs = startNs;
        int untimed = 0;
        for (Task task = queue.first(), next; task != null; task = next) {
            int[] reply = run(task);
            boolean timed = ++untimed >= timedTogether || reply == null || task.execution != null;
            long tookNs = timed ? nanoClock.getAsLong() - timedNs : 0;
            if (timed) {
                charge(task, reply, reply == null ? tookNs : tookNs / untimed);
                timedTogether = tookNs < TIMED_TOGETHER_NS / 2
                        ? Math.min(2 * timedTogether, MOST_TIMED_TOGETHER)
                        : (int) Math.max(1, untimed * TIMED_TOGETHER_NS / 2 / tookNs);
                timedNs += tookNs;
                untimed = 0;
            }
            if (reply == null) {
                rotateIfDue(task, tookNs);
                return;
            }
            finish(task, reply);
            next = queue.first();
            if (next == null
                    || next.awaited != task.awaited
                    || (timed && shouldStop(task, next, timedNs - startNs, tookNs))) {
                return;
            }
        }
    }

    private boolean shouldStop(Task last, Task next, long elapsedNs, long lastNs) {
        // Another shard may have an older one, but asking costs more than a few short tasks do.
        boolean mayBeYounger = next.number() > last.number() && elapsedNs > sliceNs / LOOKS_PER_SLICE;
        // A task's first suspension costs a look at the whole stack.
        boolean wouldBeCutOff = elapsedNs + lastNs > sliceNs;
        return sliceOver.getAsBoolean() || mayBeYounger || wouldBeCutOff;
    }

    private void charge(Task task, int @Nullable [] reply, long ns) {
        task.spentNs += ns;
        if (reply != null) {
            queue.costs.observe(task.spentNs, task.argumentWords + reply.length);
        }
    }

    private void finish(Task task, int[] reply) {
        Execution execution = requireNonNullElse(task.execution, spare);
        if (execution.recording != null) {
            execution.recording.finish(task, reply);
            execution.recording = null;
        }
        task.finish(reply, execution.trace, execution.logged > 0);
    }

    private void rotateIfDue(Task suspended, long ranNs) {
        Execution execution = requireNonNull(suspended.execution);
        execution.stintNs += Math.min(ranNs, MOST_SLICES_COUNTED_AT_ONCE * sliceNs);
        boolean isLong = queue.runsInTurn && execution.placesGiven == 0;
        if (suspended.awaited && execution.stintNs >= (isLong ? firstStintInTurnSlices : SLICES_PER_STINT) * sliceNs) {
            firstStintInTurnSlices *= isLong ? 2 : 1;
            execution.stintNs = 0;
            // A reader may be waiting for this one, while the results of all that pass it pile up.
            execution.placesGiven = Math.clamp(2L * execution.placesGiven, 1, Integer.MAX_VALUE);
            queue.rotate(execution.placesGiven);
        }
    }

    private boolean shouldYield() {
        long nowNs = nanoClock.getAsLong();
        long workedNs = nowNs - lookedNs;
        boolean over = sliceOver.getAsBoolean();
        lookedNs = nanoClock.getAsLong();
        boolean late = workedNs > Math.max(sliceNs / LOOKS_PER_SLICE, LEAST_WORK_PER_LOOK * (lookedNs - nowNs));
        quantum = Math.clamp(late ? quantum / 2L : quantum * 2L, 1, mostQuantum);
        context.setQuantum(quantum);
        return over;
    }

    /** Returns the words of its reply, or null if it was suspended. */
    private int @Nullable [] run(Task task) {
        steps++;
        switchTo(task);
        latestCaller = task.caller();
        Execution execution = task.execution != null ? task.execution : spare.resetFor(task);
        Activity.enter(execution);
        if (sample != null && task.execution == null) {
            execution.recording = TaskRecording.beginIfWanted(sample, task, program);
            sample = sample.isOpen() ? sample : null;
        }
        Continuation frames = execution.frames;
        execution.frames = null;
        Object result = null;
        Throwable failure = null;
        try {
            result = frames != null
                    ? context.resume(frames, program.resumePoints())
                    : functionOf(task).apply(readArgument(task));
        } catch (Throwable thrown) {
            context.requireProgramsOwn(thrown);
            failure = thrown;
        }
        if (context.suspending()) {
            suspend(task, execution);
            return null;
        }
        return reply(task, execution, result, failure);
    }

    /** In turn, a task that nobody awaits keeps no memory while another goes first. */
    @SuppressWarnings("ReferenceEquality") // A queue has one object for each task.
    private void switchTo(Task next) {
        if (halfDone != null && halfDone != next && halfDone.execution != null) {
            if (!queue.runsInTurn) {
                queue.onInterleaving.run();
            } else if (!halfDone.awaited) {
                halfDone.discardProgress();
            }
        }
        halfDone = null;
    }

    private void suspend(Task task, Execution execution) {
        halfDone = task;
        execution.frames = context.takeContinuation();
        if (task.execution == null) {
            task.execution = execution;
            task.begun();
            spare = new Execution(program);
        }
        if (roundTrips) {
            TaskImage.roundTrip(execution, program.statics());
        }
    }

    @SuppressWarnings("unchecked") // The compiler matched the argument to the function at the call of Idem.task.
    private Function<@Nullable Object, ?> functionOf(Task task) {
        if (function.getClass() != task.function) {
            function = (Function<?, ?>) RawFields.allocate(task.function);
        }
        return (Function<@Nullable Object, ?>) function;
    }

    private @Nullable Object readArgument(Task task) {
        context.pin();
        try {
            return program.values().read(new PlainReader(requireNonNull(task.argument), 0));
        } finally {
            context.unpin();
        }
    }

    private int[] reply(Task task, Execution execution, @Nullable Object result, @Nullable Throwable failure) {
        context.pin();
        try {
            Throwable thrown = failure != null ? failure : writeResult(result);
            if (thrown != null) {
                execution.trace = writeFailure(task, thrown);
            }
        } finally {
            context.unpin();
        }
        execution.statics = null;
        return words.take();
    }

    /** Returns what was thrown, if the result is no value. */
    @SuppressWarnings("NullAway") // A result may be null, whatever its type.
    private @Nullable Throwable writeResult(@Nullable Object result) {
        try {
            program.values().write(Future.of(result), words);
            return null;
        } catch (Throwable thrown) {
            var _ = words.take();
            return thrown;
        }
    }

    private Trace writeFailure(Task task, Throwable thrown) {
        RequestFailedException failure = Exceptions.summary(thrown);
        var site = ThrowSite.ofTask(task.caller(), program.wiredName(task.caller()), task.number());
        Trace trace = Trace.of(site, thrown, failure);
        var _ = program.values().writeFailure(failure, Route.of(trace), words);
        return trace;
    }
}
