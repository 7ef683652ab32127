package idem.engine.tasks;

import static java.util.Objects.requireNonNull;

import idem.engine.calls.Values;
import idem.engine.futures.FutureName;
import idem.engine.futures.FutureTable;
import idem.verifier.outcome.Trace;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A shard's unfinished tasks, in the order in which it will run them. Those that it has lent come last, until it has finished
 * so many others that their loan is overdue. So a loan that never comes back needs no timer, and is mostly done before it is awaited.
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

    /** A shard keeps so many slices of work from its node's other workers, whose results are then back before it runs out. */
    private static final int KEPT_SHARES = 2;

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

    /** So many times what waiting tasks may take is a sixteenth of the heap. */
    private static final int PARKED_FACTOR = 4;

    /** How long a pressed task runs alone. */
    private static final int PATIENCE_SLICES = 256;

    final FutureTable futures;
    private final Consumer<OwnTask> suspension;
    private final long limitBytes;
    private final long sliceNs;
    private final BiConsumer<int[], Trace> failures;
    private final ArrayDeque<OwnTask> awaited = new ArrayDeque<>();
    private final BackgroundTasks background = new BackgroundTasks();
    private final SequencedMap<FutureName, OwnTask> lent = new LinkedHashMap<>();

    /** The lent tasks that were taken out of {@link #awaited}. That is never empty while there are any. */
    private final SequencedMap<FutureName, OwnTask> lentAwaited = new LinkedHashMap<>();

    private final ArrayDeque<Deadline> deadlines = new ArrayDeque<>(0);
    private final List<OwnTask> pressed = new ArrayList<>(0);
    private @Nullable Recall recall;
    private boolean crowded;
    private int size;
    private int images;

    /** Whether images must hold every result. */
    boolean isMoving;

    /** Whether any of the tasks may be without a cell. */
    private boolean anyUnnamed;

    /** Those of the tasks that are not pressed. */
    private long argumentWords;

    private long finished;
    private long takenBack;
    boolean restartsParkedTasks;

    private boolean lacksRoom;

    /** Whether the last call of {@link #lend} was in vain, and no task has come or finished since. */
    private boolean lentNothing;

    /** Those of the results of awaited tasks, since the last commit. */
    private long resultWords;

    /** A loan is overdue once the shard itself has finished so many tasks. */
    private record Deadline(long finishedHere, List<FutureName> tasks) {}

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
        this.sliceNs = Math.max(1, sliceNs);
        this.failures = failures;
    }

    /** Has it remember and reuse replies. Call it before there is any task. */
    public void use(Recall given) {
        recall = given;
    }

    /** Adds a task, given the class of a function that captures nothing. */
    public OwnTask start(long caller, long number, Class<?> function, int[] argument) {
        OwnTask task = count(new OwnTask(this, caller, number, function, argument));
        try {
            if (recall == null || !recall.holds(task)) {
                background.add(task);
            }
        } catch (RuntimeException e) {
            // The program that is calling would take it for an exception of its own.
            throw new InternalError("a task could not be queued", e);
        }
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
        long patienceNs = PATIENCE_SLICES * sliceNs;
        if (crowded
                && held() == 0
                && (pressed.isEmpty() || pressed.getLast().spentNs >> (pressed.size() - 1) >= patienceNs)) {
            OwnTask task = nextToPress();
            withdraw(task);
            task.awaited = true;
            awaited.addFirst(task);
            pressed.add(task);
            argumentWords -= task.argumentWords;
            weigh();
        }
    }

    /** Hears that the shard is about to give its thread back. No task may be running. */
    public void endTurn() {
        if (recall != null) {
            recall.endTurn(!isOverBudget());
        }
        reclaimOverdue();
        press();
    }

    /** Says whether remembered replies are waiting for a {@link #tickWhileIdle}. */
    public boolean hasTimers() {
        return recall != null && recall.hasHits();
    }

    /** Call it now and then, if the shard's objects have nothing to do. */
    public void tickWhileIdle() {
        if (recall != null) {
            recall.openWindow();
        }
    }

    /** Has the restore that is to come begin the half-done tasks again, but for an awaited one that runs next. */
    public void restartParkedTasks() {
        restartsParkedTasks = true;
    }

    /** Hears whether the shard's objects must wait for a commit. */
    public void setLacksRoom(boolean lacks) {
        lacksRoom = lacks;
    }

    /** Hears whether the next image is the last of a shard that is handed over, and so may compute nothing again. */
    public void setMoving(boolean moving) {
        isMoving = moving;
    }

    public void commit() {
        resultWords = 0;
    }

    /** Says whether the next task must wait, for room or for a commit. */
    public boolean isHeldBack() {
        return hasAwaited() && isOverBudget();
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

    /** As {@link #lendableNs}, with the tasks that are awaited or lent. */
    public long unfinishedNs() {
        return costs.lendableNs() * size;
    }

    /** As {@link #lendableNs}, but 0 while asking for a loan would be in vain again. Each such question comes before the tasks do. */
    public long offeredNs() {
        return lentNothing ? 0 : lendableNs();
    }

    /** Says whether other nodes could run its tasks, or are doing so. */
    public boolean canLend() {
        return lendableNs() > 0 || !lent.isEmpty();
    }

    /**
     * Sets aside about {@code ns} of work, until the shard has done {@code overdueNs} of its own. It is the oldest after the first
     * {@code keptNs}, which would be back too late.
     */
    public List<TaskLoan.Out> lend(int shard, long ns, long keptNs, long overdueNs) {
        long taskNs = costs.lendableNs();
        if (taskNs == 0) {
            return List.of();
        }
        List<TaskLoan.Out> loans = new ArrayList<>();
        List<OwnTask> kept = takeOldest(Math.ceilDiv(keptNs, taskNs));
        for (long leftNs = ns; leftNs > 0 && !background.isEmpty(); ) {
            List<TaskLoan.Call> calls =
                    lendOldest(Math.ceilDiv(Math.min(leftNs, LOAN_NS), taskNs), TaskLoan.MOST_WORDS, kept);
            leftNs -= taskNs * calls.size();
            if (!calls.isEmpty()) {
                loans.add(new TaskLoan.Out(shard, taskNs, calls));
                deadlines.add(new Deadline(
                        finished - takenBack + Math.ceilDiv(overdueNs, taskNs),
                        calls.stream().map(TaskLoan.Call::name).toList()));
            }
        }
        kept.forEach(background::add);
        lentNothing = loans.isEmpty();
        return loans;
    }

    /** Returns how many tasks {@link #share} would give each worker, or 0 if it has none to spare. */
    public int tasksPerShare() {
        long taskNs = costs.shareableNs();
        long each = lacksRoom || taskNs == 0 ? 0 : Math.ceilDiv(sliceNs, taskNs);
        return size - lent.size() - held() > KEPT_SHARES * each ? (int) each : 0;
    }

    /**
     * Sets aside a slice of work for each of at most so many of this node's workers. Awaited tasks go first, but not those that the shard
     * will soon come to itself. They are taken in their order, since results that are far ahead of their reader stay in memory.
     */
    public List<TaskLoan.Out> share(int shard, int workers) {
        long each = tasksPerShare();
        List<OwnTask> kept = takeOldest(KEPT_SHARES * each - awaited.size());
        List<OwnTask> keptAwaited = takeFirstAwaited(KEPT_SHARES * each);
        List<TaskLoan.Out> loans = new ArrayList<>();
        while (loans.size() < workers) {
            List<TaskLoan.Call> calls = lendFirstAwaited(each, keptAwaited);
            calls.addAll(lendOldest(each - calls.size(), Integer.MAX_VALUE, kept));
            if (calls.isEmpty()) {
                break;
            }
            loans.add(new TaskLoan.Out(shard, costs.shareableNs(), calls));
        }
        kept.forEach(background::add);
        keptAwaited.reversed().forEach(awaited::addFirst);
        return loans;
    }

    /** Takes results that were computed elsewhere, unless the shard has come to them first. */
    public void takeBack(TaskLoan.Back loan) {
        for (TaskLoan.Result result : loan.results()) {
            OwnTask task = lent.get(result.name());
            if (task != null) {
                takenBack++;
                conclude(task, result.reply(), result.trace(), result.costNs(), result.hasLogged());
            }
        }
    }

    OwnTask add(long caller, long number, Class<?> function, int[] argument) {
        OwnTask task = count(new OwnTask(this, caller, number, function, argument));
        background.add(task);
        return task;
    }

    /** Has the tasks that an image has brought looked up, unless they have begun. */
    void holdRestored() {
        if (recall != null) {
            for (OwnTask task : unfinished()) {
                if (task.execution == null && recall.holds(task)) {
                    withdraw(task);
                }
            }
        }
    }

    /** Hears that a task which is half done is about to let go of its argument. */
    void losesArgument(OwnTask task) {
        if (recall != null) {
            recall.noteArgument(task);
        }
    }

    /** Lets a task that was held run. */
    void release(OwnTask task) {
        task.isHeld = false;
        lentNothing = false;
        if (task.awaited) {
            awaited.addLast(task);
        } else {
            background.add(task);
        }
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
    void rotate(int places) {
        if (places >= awaited.size() - 1) {
            requeueLentAwaited();
            awaited.addLast(awaited.removeFirst());
            return;
        }
        OwnTask first = awaited.removeFirst();
        List<OwnTask> front = takeFirstAwaited(places);
        front.add(first);
        front.reversed().forEach(awaited::addFirst);
    }

    /** Ends what rotating has done to the order of the awaited tasks, but for the one that runs next. */
    void sortAwaited(Comparator<OwnTask> order) {
        List<OwnTask> next = takeFirstAwaited(1);
        List<OwnTask> rest = takeFirstAwaited(awaited.size());
        rest.sort(order);
        awaited.addAll(next);
        awaited.addAll(rest);
    }

    /** One that is lent stays so, and is finished by whoever is first. */
    void promote(OwnTask task) {
        background.remove(task);
        task.awaited = true;
        if (!task.isHeld) {
            awaited.addLast(task);
        } else if (recall != null) {
            recall.hearOfAwaitedTask();
        }
    }

    void suspendFor(OwnTask task) {
        suspension.accept(task);
    }

    /** As {@link #finish}, for a reply that is new, and so must be reported if it is a failure. */
    void conclude(OwnTask task, int[] reply, @Nullable Trace trace, long costNs, boolean hasLogged) {
        if (recall != null) {
            recall.computed(task, reply, costNs, hasLogged);
        }
        if (reply[0] == Values.FAILURE) {
            // No checkpoint that has counted it may hold it as not begun.
            task.dropArgument();
            failures.accept(reply, requireNonNull(trace));
        }
        settle(task, reply);
    }

    /** As {@link #finish}, and decides whether checkpoints keep the reply or the argument. */
    void settle(OwnTask task, int[] reply) {
        if (!isWorthRedoing(task, reply.length)) {
            task.dropArgument();
        }
        finish(task, reply);
    }

    /** Removes a task, and fills its future with the words of a reply. */
    void finish(OwnTask task, int[] reply) {
        if (!task.isHeld) {
            withdraw(task);
        }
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

    /** Returns how much an image may hold of the half-done tasks that could be begun again. */
    long mostParkedBytes() {
        return PARKED_FACTOR * Math.max(LEAST_BYTES, limitBytes);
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
        tasks.addAll(lentAwaited.values());
        background.forEach(tasks::add);
        lent.values().stream().filter(task -> !task.awaited).forEach(tasks::add);
        if (recall != null) {
            recall.forEachHeld(tasks::add);
        }
        return tasks;
    }

    private OwnTask count(OwnTask task) {
        size++;
        lentNothing = false;
        argumentWords += task.argumentWords;
        return task;
    }

    private int held() {
        return recall == null ? 0 : recall.held();
    }

    private boolean isOverBudget() {
        return lacksRoom && Integer.BYTES * resultWords > limitBytes / BYTES_PER_QUEUE_BYTE;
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
        if (!task.awaited) {
            background.remove(task);
        } else if (lentAwaited.isEmpty() || lentAwaited.remove(task.name()) == null) {
            awaited.remove(task);
            if (awaited.isEmpty()) {
                requeueLentAwaited();
            }
        }
    }

    /** Says whether checkpoints would store much less with a task's argument in place of its result. */
    private static boolean isWorthRedoing(OwnTask task, int resultWords) {
        if (task.awaited || task.argument == null || task.argumentWords > MOST_WORDS_KEPT_PER_WORD * resultWords) {
            return false;
        }
        if (task.execution != null && task.execution.isRestored) {
            return false;
        }
        return (task.saved != null && task.saved.holds(task, task.argument))
                || LEAST_WORDS_SPARED_PER_WORD * task.argumentWords <= resultWords;
    }

    private List<OwnTask> takeFirstAwaited(long most) {
        List<OwnTask> tasks = new ArrayList<>();
        while (tasks.size() < most && !awaited.isEmpty()) {
            tasks.add(awaited.removeFirst());
        }
        return tasks;
    }

    /** Those that can't be lent go to {@code kept}. */
    private List<TaskLoan.Call> lendFirstAwaited(long most, List<OwnTask> kept) {
        List<TaskLoan.Call> calls = new ArrayList<>();
        while (calls.size() < most && !awaited.isEmpty()) {
            OwnTask task = awaited.removeFirst();
            if (task.execution == null && !lent.containsKey(task.name())) {
                lentAwaited.put(task.name(), task);
                calls.add(lend(task));
            } else {
                kept.add(task);
            }
        }
        return calls;
    }

    /** Its worker may have failed, or may never get another turn. That is likeliest of the one that was lent first. */
    private void requeueLentAwaited() {
        if (!lentAwaited.isEmpty()) {
            awaited.addLast(lentAwaited.pollFirstEntry().getValue());
        }
    }

    private void reclaimOverdue() {
        while (!deadlines.isEmpty() && (lent.isEmpty() || deadlines.getFirst().finishedHere <= finished - takenBack)) {
            for (FutureName name : deadlines.removeFirst().tasks) {
                OwnTask task = lent.get(name);
                if (task != null && !task.awaited) {
                    lent.remove(name);
                    background.add(task);
                }
            }
        }
    }

    private List<OwnTask> takeOldest(long most) {
        List<OwnTask> tasks = new ArrayList<>();
        while (tasks.size() < most && !background.isEmpty()) {
            tasks.add(takeOldest());
        }
        return tasks;
    }

    private OwnTask takeOldest() {
        OwnTask task = background.first();
        background.remove(task);
        return task;
    }

    /** Lends the oldest tasks. Those that can't be lent go to {@code kept}. */
    private List<TaskLoan.Call> lendOldest(long most, int mostWords, List<OwnTask> kept) {
        List<TaskLoan.Call> calls = new ArrayList<>();
        for (long words = 0; calls.size() < most && words < mostWords && !background.isEmpty(); ) {
            OwnTask task = takeOldest();
            if (task.execution == null && task.argumentWords <= mostWords) {
                calls.add(lend(task));
                words += task.argumentWords;
            } else {
                kept.add(task);
            }
        }
        return calls;
    }

    private TaskLoan.Call lend(OwnTask task) {
        lent.put(task.name(), task);
        return new TaskLoan.Call(task.name(), task.function.getName(), requireNonNull(task.argument));
    }
}
