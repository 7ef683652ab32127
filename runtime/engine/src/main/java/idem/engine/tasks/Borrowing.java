package idem.engine.tasks;

import idem.engine.plan.LoadedProgram;
import idem.verifier.outcome.Trace;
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
    private final int mostResultWords;
    private int resultWords;

    /** Takes the tasks, and whether their results will have to fit in a packet. */
    public Borrowing(TaskLoan.Out loan, LoadedProgram program, boolean remote) {
        mostResultWords = remote ? 2 * TaskLoan.MOST_WORDS : Integer.MAX_VALUE;
        shard = loan.shard();
        loan.calls().forEach(call -> tasks.add(new Borrowed(call, program.classNamed(call.function()))));
    }

    public int size() {
        return tasks.size();
    }

    public @Nullable NextTask next() {
        return tasks.isEmpty() ? null : new NextTask(tasks.element().number(), false);
    }

    /** Leaves the unfinished tasks for their shard to compute. */
    public void leaveTheRest() {
        tasks.clear();
    }

    public TaskLoan.Back results() {
        return new TaskLoan.Back(shard, results);
    }

    @Override
    @Nullable
    Task first() {
        return tasks.peek();
    }

    private final class Borrowed extends Task {
        Borrowed(TaskLoan.Call call, Class<?> function) {
            super(call.name().caller(), call.name().number(), function, call.argument());
        }

        @Override
        public Object get() {
            throw new InternalError("no program holds a borrowed task");
        }

        /** Results that turn out far larger than their shard expected are left for it to compute. */
        @Override
        void finish(int[] reply, @Nullable Trace trace, boolean hasLogged) {
            tasks.remove();
            if (reply.length > mostResultWords - resultWords) {
                leaveTheRest();
            } else {
                resultWords += reply.length;
                results.add(new TaskLoan.Result(name(), reply, trace, spentNs, hasLogged));
            }
        }
    }
}
