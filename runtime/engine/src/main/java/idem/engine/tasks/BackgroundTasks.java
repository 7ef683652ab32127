package idem.engine.tasks;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The tasks that nobody awaits, in the order of their futures' numbers, which stand for their ages.
 *
 * <p>Tasks mostly come in that order already, whether one object starts many or many objects work in step. So they are kept in sorted
 * runs, and only the runs are in a tree.
 */
final class BackgroundTasks {
    private static final int FIRST_RUN_TASKS = 4;
    private static final int MOST_RUN_TASKS = 256;

    private final TreeSet<Run> runs = new TreeSet<>();

    /** The run that takes new tasks. It joins the others when one does not fit. */
    private Run open = new Run(0);

    private int size;

    static final class Run implements Comparable<Run> {
        private final long sequence;

        /** Those that have been removed are null. */
        private @Nullable OwnTask[] tasks = new OwnTask[FIRST_RUN_TASKS];

        private int start;
        private int end;
        private long lastNumber;

        /** Its place in the tree: the number of its first task when it was put there. */
        private long key;

        private Run(long sequence) {
            this.sequence = sequence;
        }

        private OwnTask first() {
            return requireNonNull(tasks[start]);
        }

        private boolean isEmpty() {
            return start == end;
        }

        private void forEach(Consumer<OwnTask> action) {
            for (int place = start; place < end; place++) {
                OwnTask task = tasks[place];
                if (task != null) {
                    action.accept(task);
                }
            }
        }

        @Override
        public int compareTo(Run other) {
            return key != other.key ? Long.compare(key, other.key) : Long.compare(sequence, other.sequence);
        }
    }

    int size() {
        return size;
    }

    boolean isEmpty() {
        return size == 0;
    }

    void add(OwnTask task) {
        if (!open.isEmpty() && (task.number() < open.lastNumber || open.end == MOST_RUN_TASKS)) {
            place(open);
            open = new Run(open.sequence + 1);
        }
        Run run = open;
        if (run.end == run.tasks.length) {
            run.tasks = Arrays.copyOf(run.tasks, 4 * run.end);
        }
        task.run = run;
        task.placeInRun = run.end;
        run.tasks[run.end++] = task;
        run.lastNumber = task.number();
        size++;
    }

    /** Returns the oldest, of which there must be one. */
    OwnTask first() {
        while (!runs.isEmpty()) {
            OwnTask task = runs.first().first();
            if (task.number() == requireNonNull(task.run).key) {
                return open.isEmpty() || task.number() <= open.first().number() ? task : open.first();
            }
            advanceFirstRun(task.number());
        }
        return open.first();
    }

    /** Does nothing if the task is not here. */
    void remove(OwnTask task) {
        Run run = task.run;
        if (run == null) {
            return;
        }
        task.run = null;
        run.tasks[task.placeInRun] = null;
        size--;
        while (!run.isEmpty() && run.tasks[run.start] == null) {
            run.start++;
        }
        if (run.isEmpty() && run.sequence == open.sequence) {
            run.start = 0;
            run.end = 0;
        } else if (run.isEmpty()) {
            runs.remove(run);
        }
    }

    /** Shows {@code action} all of them, in no particular order. */
    void forEach(Consumer<OwnTask> action) {
        runs.forEach(run -> run.forEach(action));
        open.forEach(action);
    }

    private void advanceFirstRun(long number) {
        Run run = runs.first();
        Run next = runs.higher(run);
        if (next == null || number < next.key) {
            run.key = number;
        } else {
            place(runs.removeFirst());
        }
    }

    private void place(Run run) {
        run.key = run.first().number();
        runs.add(run);
    }
}
