package idem.engine.tasks;

import static java.util.Objects.requireNonNull;

import idem.engine.calls.Values;
import idem.engine.futures.FutureName;
import idem.engine.futures.FutureTable;
import idem.verifier.outcome.Trace;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A shard's unfinished tasks, in the order in which it will run them. Those that it has lent come last, so a loan that
 * never comes back needs no timer.
 *
 * <p>When they take too much memory, the shard's objects wait for them, and so they are <em>pressed</em> one after another: run as if
 * somebody awaited them. One may never end, so after a while the next is pressed beside it. Each further one takes twice as long
 * to come, since a task that has been begun may hold much more than its argument.
 *
 * <p>Tasks go on while objects wait for a commit. But the result of one whose future was sent elsewhere joins the very backlog that
 * stops its reader. So awaited tasks wait too, after a little for each commit, which no other shard can take from them.
 */
public final class TaskQueue extends TaskSource {
    /** Results come back a loan at a time, so one holds about this much work. */
    private static final long LOAN_NS = 250_000_000;

    /** An argument is kept beside its result only if that costs little memory. */
    private static final long MOST_WORDS_KEPT_PER_WORD = 4;

    /** An argument that has yet to be stored stands for a result only if that is so many times as large. */
    private static final long LEAST_WORDS_SPARED_PER_WORD = 2;

    /** A task, its future, and their places in the tables. */
    private static final int TASK_BYTES = 300;

    /** Waiting tasks may take so many times what queues do, and this much in any case. */
    private static final int BYTES_PER_QUEUE_BYTE = 4;

    private static final long LEAST_BYTES = 4 << 20;

    /** So many may take {@link #FEW_TASKS_FACTOR} times that, so that an object can start a few large ones and go on. */
    private static final int FEW_TASKS = 16;

    private static final int FEW_TASKS_FACTOR = 4;

    /** How long a pressed task runs alone. */
    private static final int PATIENCE_SLICES = 256;

    final FutureTable futures;
    private final Consumer<OwnTask> suspension;
    private final long limitBytes;
    private final long patienceNs;
    private final BiConsumer<int[], Trace> failures;
    private final ArrayDeque<OwnTask> awaited = new ArrayDeque<>();
    private final BackgroundTasks background = new BackgroundTasks();
    private final SequencedMap<FutureName, OwnTask> lent = new LinkedHashMap<>();
    private final List<OwnTask> pressed = new ArrayList<>(0);
    private boolean crowded;
    private int size;
    private int images;

    /** How long the finished tasks would take that the latest image holds as not begun. */
    long redoneNs;

    /** Whether images must hold every result. */
    boolean isMoving;

    /** Whether any of the tasks may be without a cell. */
    private boolean anyUnnamed;

    /** Those of the tasks that are not pressed. */
    private long argumentWords;

    private long finished;
    private boolean lacksRoom;

    /** Whether the last call of {@link #lend} was in vain, and no task has come or finished since. */
    private boolean lentNothing;

    /** Those of the results of awaited tasks, since the last commit. */
    private long resultWords;

    /**
     * Makes an empty queue.
     *
     * @param suspension suspends the running object until a task has finished
     * @param failures is told of each task that throws, once, with its reply and trace
     */
    public TaskQueue(
            FutureTable futures,
            Consumer<OwnTask> suspension,
            BiConsumer<int[], Trace> failures,
            long queueBytes,
            long sliceNs) {
        this.futures = futures;
        this.suspension = suspension;
        limitBytes = BYTES_PER_QUEUE_BYTE * queueBytes;
        patienceNs = PATIENCE_SLICES * Math.max(1, sliceNs);
        this.failures = failures;
    }

    /** Adds a task, given the class of a function that captures nothing. */
    public OwnTask start(long caller, long number, Class<?> function, int[] argument) {
        OwnTask task = add(caller, number, function, argument);
        if (futures.sightings().areAnyAwaited()) {
            var _ = task.cell();
        } else {
            anyUnnamed = true;
        }
        press();
        return task;
    }

    /** Gives every task a cell, so that its result is compared with what other shards saw before a replay. */
    public void nameAll() {
        if (anyUnnamed) {
            anyUnnamed = false;
            unfinished().forEach(OwnTask::cell);
        }
    }

    public int size() {
        return size;
    }

    /** Says whether the tasks that are not pressed took too much memory at the last {@link #press}. */
    public boolean isCrowded() {
        return crowded;
    }

    /** Presses another task, if that is due. No task may be running. */
    public void press() {
        weigh();
        if (crowded && (pressed.isEmpty() || pressed.getLast().spentNs >> (pressed.size() - 1) >= patienceNs)) {
            OwnTask task = nextToPress();
            withdraw(task);
            task.awaited = true;
            awaited.addFirst(task);
            pressed.add(task);
            argumentWords -= task.argumentWords;
            weigh();
        }
    }

    /** Hears whether the shard's objects must wait for a commit. */
    public void setLacksRoom(boolean lacks) {
        lacksRoom = lacks;
    }

    /** Hears whether the shard is about to move, which would be sure to lose the results that its image lacks. */
    public void setMoving(boolean moving) {
        isMoving = moving;
    }

    /** Estimates the work on finished tasks that a restore from the latest image would do again. */
    public long redoneNs() {
        return redoneNs;
    }

    public void commit() {
        resultWords = 0;
    }

    /** Says whether the next task must wait, for room or for a commit. */
    public boolean isHeldBack() {
        return lacksRoom && hasAwaited() && Integer.BYTES * resultWords > limitBytes / BYTES_PER_QUEUE_BYTE;
    }

    /** Counts the tasks that have been finished since the shard started here. */
    public long finished() {
        return finished;
    }

    public boolean hasAwaited() {
        return !awaited.isEmpty();
    }

    public @Nullable NextTask next() {
        OwnTask task = first();
        if (task == null || isHeldBack()) {
            return null;
        }
        return new NextTask(task.awaited || !background.isEmpty() ? task.number() : Long.MAX_VALUE, task.awaited);
    }

    /** Estimates the work that other nodes could take off the shard. */
    public long lendableNs() {
        return costs.lendableNs() * background.size();
    }

    /** As {@link #lendableNs}, but 0 while asking for a loan would be in vain again. Each such question comes before the tasks do. */
    public long offeredNs() {
        return lentNothing ? 0 : lendableNs();
    }

    /** Says whether other nodes could run its tasks, or are doing so. */
    public boolean canLend() {
        return lendableNs() > 0 || !lent.isEmpty();
    }

    /** Sets aside about {@code ns} of work. It is the oldest after the first {@code keptNs}, which would be back too late. */
    public List<TaskLoan.Out> lend(int shard, long ns, long keptNs) {
        long taskNs = costs.lendableNs();
        if (taskNs == 0) {
            return List.of();
        }
        List<TaskLoan.Out> loans = new ArrayList<>();
        List<OwnTask> kept = new ArrayList<>();
        for (long passedNs = 0; passedNs < keptNs && !background.isEmpty(); passedNs += taskNs) {
            kept.add(takeOldest());
        }
        for (long leftNs = ns; leftNs > 0 && !background.isEmpty(); ) {
            List<TaskLoan.Call> calls = take(Math.ceilDiv(Math.min(leftNs, LOAN_NS), taskNs), kept);
            leftNs -= taskNs * calls.size();
            if (!calls.isEmpty()) {
                loans.add(new TaskLoan.Out(shard, taskNs, calls));
            }
        }
        kept.forEach(background::add);
        lentNothing = loans.isEmpty();
        return loans;
    }

    /** Takes results that another node computed, unless the shard has come to them first. */
    public void takeBack(TaskLoan.Back loan) {
        for (TaskLoan.Result result : loan.results()) {
            OwnTask task = lent.get(result.name());
            if (task != null) {
                conclude(task, result.reply(), result.trace());
            }
        }
    }

    OwnTask add(long caller, long number, Class<?> function, int[] argument) {
        var task = new OwnTask(this, caller, number, function, argument);
        background.add(task);
        size++;
        lentNothing = false;
        argumentWords += task.argumentWords;
        return task;
    }

    @Override
    @Nullable
    OwnTask first() {
        if (!awaited.isEmpty()) {
            return awaited.getFirst();
        }
        return !background.isEmpty()
                ? background.first()
                : lent.isEmpty() ? null : lent.firstEntry().getValue();
    }

    @Override
    void rotate() {
        awaited.addLast(awaited.removeFirst());
    }

    /** One that is lent stays so, and is finished by whoever is first. */
    void promote(OwnTask task) {
        background.remove(task);
        task.awaited = true;
        awaited.addLast(task);
    }

    void suspendFor(OwnTask task) {
        suspension.accept(task);
    }

    /** As {@link #finish}, for a reply that is new, and so must be reported if it is a failure. */
    void conclude(OwnTask task, int[] reply, @Nullable Trace trace) {
        if (reply[0] == Values.FAILURE) {
            // No checkpoint that has counted it may hold it as not begun.
            task.dropArgument();
            failures.accept(reply, requireNonNull(trace));
        } else if (!isWorthRedoing(task, reply.length)) {
            task.dropArgument();
        }
        finish(task, reply);
    }

    /** Removes a task, and fills its future with the words of a reply. */
    void finish(OwnTask task, int[] reply) {
        withdraw(task);
        if (!lent.isEmpty()) {
            lent.remove(task.name());
        }
        size--;
        lentNothing = false;
        argumentWords -= task.awaited && pressed.remove(task) ? 0 : task.argumentWords;
        finished++;
        resultWords += task.awaited ? reply.length : 0;
        task.fill(reply);
    }

    /** Returns a number that no earlier image of this queue has had. */
    int beginImage() {
        return ++images;
    }

    /** Estimates how long a finished task would take again. */
    long costOf(OwnTask task) {
        return Math.max(task.spentNs, costs.lendableNs());
    }

    List<OwnTask> unfinished() {
        List<OwnTask> tasks = new ArrayList<>(awaited);
        background.forEach(tasks::add);
        lent.values().stream().filter(task -> !task.awaited).forEach(tasks::add);
        return tasks;
    }

    /** Objects that went on as soon as one task had finished would need a slice for each. */
    private void weigh() {
        long bytes = (long) TASK_BYTES * (size - pressed.size()) + Integer.BYTES * argumentWords;
        long mostBytes = Math.max(LEAST_BYTES, size > FEW_TASKS ? limitBytes : FEW_TASKS_FACTOR * limitBytes);
        crowded = bytes > (crowded ? mostBytes - mostBytes / 4 : mostBytes);
    }

    private OwnTask nextToPress() {
        if (!background.isEmpty()) {
            return background.first();
        }
        return Stream.concat(awaited.stream(), lent.values().stream())
                .filter(task -> !pressed.contains(task))
                .findFirst()
                .orElseThrow();
    }

    private void withdraw(OwnTask task) {
        if (task.awaited) {
            awaited.remove(task);
        } else {
            background.remove(task);
        }
    }

    /** Says whether checkpoints would store much less with a task's argument in place of its result. */
    private static boolean isWorthRedoing(OwnTask task, int resultWords) {
        if (task.awaited || task.argument == null || task.argumentWords > MOST_WORDS_KEPT_PER_WORD * resultWords) {
            return false;
        }
        return (task.saved != null && task.saved.holds(task, task.argument))
                || LEAST_WORDS_SPARED_PER_WORD * task.argumentWords <= resultWords;
    }

    private OwnTask takeOldest() {
        OwnTask task = background.first();
        background.remove(task);
        return task;
    }

    /** Lends the oldest tasks. Those that can't be lent go to {@code kept}. */
    private List<TaskLoan.Call> take(long most, List<OwnTask> kept) {
        List<TaskLoan.Call> calls = new ArrayList<>();
        for (int words = 0; calls.size() < most && words < TaskLoan.MOST_WORDS && !background.isEmpty(); ) {
            OwnTask task = takeOldest();
            if (task.execution == null && task.argumentWords <= TaskLoan.MOST_WORDS) {
                lent.put(task.name(), task);
                calls.add(new TaskLoan.Call(task.name(), task.function.getName(), requireNonNull(task.argument)));
                words += task.argumentWords;
            } else {
                kept.add(task);
            }
        }
        return calls;
    }
}
