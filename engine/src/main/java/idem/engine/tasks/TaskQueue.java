package idem.engine.tasks;

import idem.engine.futures.Cell;
import idem.engine.futures.FutureName;
import idem.engine.futures.FutureTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A shard's unfinished tasks, in the order in which it will run them. */
public final class TaskQueue {
    private final FutureTable futures;
    private final ArrayDeque<Task> awaited = new ArrayDeque<>();
    private final TreeSet<Task> background = new TreeSet<>();
    private long started;
    private long finished;

    public TaskQueue(FutureTable futures) {
        this.futures = futures;
    }

    /** Adds a task, given the class of a function that captures nothing, and returns its future. */
    public Cell start(FutureName name, Class<?> function, int[] argument) {
        started++;
        return add(name, function, argument).future;
    }

    public int size() {
        return awaited.size() + background.size();
    }

    /** Counts those that objects have started, which leaves out any from a checkpoint. */
    public long started() {
        return started;
    }

    public long finished() {
        return finished;
    }

    public boolean hasAwaited() {
        return !awaited.isEmpty();
    }

    public @Nullable NextTask next() {
        Task task = first();
        return task == null ? null : new NextTask(task.future.number(), task.awaited);
    }

    Task add(FutureName name, Class<?> function, int[] argument) {
        var task = new Task(this, futures.call(name, "Idem", "task"), function, argument);
        task.future.producedBy(task);
        background.add(task);
        return task;
    }

    @Nullable
    Task first() {
        return !awaited.isEmpty() ? awaited.getFirst() : background.isEmpty() ? null : background.first();
    }

    void promote(Task task) {
        background.remove(task);
        task.awaited = true;
        awaited.addLast(task);
    }

    /** Lets the other awaited tasks go before the first, which may never end. */
    void rotate() {
        awaited.addLast(awaited.removeFirst());
    }

    /** Removes a task, and fills its future with the words of a reply. */
    void finish(Task task, int[] reply) {
        var _ = task.awaited ? awaited.remove(task) : background.remove(task);
        task.finished = true;
        finished++;
        task.statics = null;
        futures.reply(task.future.name(), reply, Cell.NONE);
    }

    List<Task> unfinished() {
        List<Task> tasks = new ArrayList<>(awaited);
        tasks.addAll(background);
        return tasks;
    }
}
