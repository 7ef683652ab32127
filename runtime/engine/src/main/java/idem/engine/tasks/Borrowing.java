package idem.engine.tasks;

import idem.engine.plan.LoadedProgram;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The tasks of one loan, on the node that runs them. */
public final class Borrowing extends TaskSource {
    private final int shard;
    private final Queue<Task> tasks = new ArrayDeque<>();
    private final List<TaskLoan.Result> results = new ArrayList<>();
    private int resultWords;

    public Borrowing(TaskLoan.Out loan, LoadedProgram program) {
        shard = loan.shard();
        loan.calls()
                .forEach(
                        call -> tasks.add(new Task(call.name(), program.classNamed(call.function()), call.argument())));
    }

    public int size() {
        return tasks.size();
    }

    public @Nullable NextTask next() {
        return tasks.isEmpty() ? null : new NextTask(tasks.element().name.number(), false);
    }

    public TaskLoan.Back results() {
        return new TaskLoan.Back(shard, results);
    }

    @Override
    @Nullable
    Task first() {
        return tasks.peek();
    }

    /** Results that turn out far larger than their shard expected are left for it to compute. */
    @Override
    void finishFirst(int[] reply) {
        Task task = tasks.remove();
        task.finished = true;
        if (reply.length > 2 * TaskLoan.MOST_WORDS - resultWords) {
            tasks.clear();
        } else {
            resultWords += reply.length;
            results.add(new TaskLoan.Result(task.name, reply, task.trace));
        }
    }
}
