package idem.api.data;

import idem.api.Future;
import idem.api.spi.Aliases;
import idem.api.spi.Columns;
import java.util.ArrayList;
import java.util.List;

/**
 * A task's argument. It holds rows by value, and nothing that says where they were, or which worker or pass has them.
 *
 * @param code that of the {@link Closure} of a {@link Work}
 * @param captured the values for its slots
 * @param repeatsRight whether other tasks of a join have the same right rows
 */
record Job(Object code, List<Object> captured, Rows left, Rows right, boolean repeatsRight) {
    /** All that a stage's tasks do. */
    record Work(Head head, List<Step> steps, Tail tail) {
        List<Watch.Function> functions() {
            List<Watch.Function> functions = new ArrayList<>();
            for (Step step : steps) {
                functions.add(step.named());
            }
            functions.addAll(tail.functions());
            return functions;
        }
    }

    /** The values go nowhere but into a task's argument, so the check lets a node's workers share one copy of each. */
    static Job of(Closure work, Rows left, Rows right, boolean repeatsRight) {
        List<Object> captured = new ArrayList<>();
        for (Future<?> future : work.futures()) {
            captured.add(future.get());
        }
        return new Job(work.code(), captured, left, right, repeatsRight);
    }

    /** Returns about how many bytes a task is given and returns, whatever its rows. */
    long weigh() {
        long given = Columns.weight(code) + Columns.weight(captured);
        Fn.Source<Object> empty =
                ((Work) Closure.fill(code, captured)).tail instanceof Tail.Fold fold ? fold.empty() : null;
        return given + (empty == null ? 0 : Columns.weight(empty.get()));
    }

    Rows compute() {
        Work work = (Work) Closure.fill(code, captured);
        Tail.Output output = work.tail.open();
        Sink sink = output;
        for (Step step : work.steps.reversed()) {
            sink = step.before(sink);
        }
        Watch watch = Watch.ofCaptures(work.functions());
        sink = watch.before(sink);
        watch.addMarked(left, work.head.isHashed());
        watch.addMarked(right, true);
        if (work.head.isJoin() && Aliases.hasParts(right.values())) {
            work.head.feed(left, right, sink, (matches, lefts) -> {
                if (repeatsRight || lefts > 1) {
                    watch.addMatches(matches);
                }
            });
        } else {
            work.head.feed(left, right, sink, null);
        }
        Rows rows = output.finish(watch);
        watch.check();
        return rows;
    }
}
