package idem.api.data;

import java.util.List;

/**
 * A task's argument. It holds rows by value, and nothing that says where they were, or which worker or pass has them.
 *
 * @param code that of the {@link Closure} of a {@link Work}
 * @param captured the values for its slots
 */
record Job(Object code, List<Object> captured, Rows left, Rows right) {
    /** All that a stage's tasks do. */
    record Work(Head head, List<Step> steps, Tail tail) {}

    Rows compute() {
        Work work = (Work) Closure.fill(code, captured);
        Tail.Output output = work.tail.open();
        Sink sink = output;
        for (Step step : work.steps.reversed()) {
            sink = step.before(sink);
        }
        work.head.feed(left, right, sink);
        return output.finish();
    }
}
