package idem.engine.frames;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One case, run to its end on the calling thread and resumed at once after every suspension. */
final class Trial {
    final Probe probe;
    final List<String> locations = new ArrayList<>();
    int yieldTests;

    @Nullable
    Object outcome;

    private int quantum = 1;
    private BooleanSupplier yields = () -> true;
    private Consumer<Continuation> onSuspension = _ -> {};

    Trial(boolean futuresWait) {
        probe = new Probe(futuresWait);
    }

    Trial polling(int polls, BooleanSupplier answer) {
        quantum = polls;
        yields = answer;
        return this;
    }

    Trial watching(Consumer<Continuation> watcher) {
        onSuspension = watcher;
        return this;
    }

    Trial run(LoadedProgram program, String name) {
        ContinuationContext context = ContinuationContext.current();
        context.setQuantum(quantum);
        context.setYieldTest(() -> {
            yieldTests++;
            return yields.getAsBoolean();
        });
        try {
            outcome = program.start(name, probe);
            while (context.suspending()) {
                Continuation continuation = context.takeContinuation();
                locations.add(continuation.location());
                onSuspension.accept(continuation);
                resume(context, continuation, program);
            }
        } finally {
            context.setYieldTest(() -> false);
        }
        return this;
    }

    /** {@return all that the case did, with where any exception was thrown} */
    List<String> history() {
        List<String> history = new ArrayList<>(probe.log);
        history.add(String.valueOf(outcome));
        if (outcome instanceof Exception thrown) {
            StackTraceElement top = thrown.getStackTrace()[0];
            history.add(top.getFileName() + ":" + top.getLineNumber());
        }
        return history;
    }

    private void resume(ContinuationContext context, Continuation continuation, LoadedProgram program) {
        try {
            outcome = context.resume(continuation, program.resumePoints);
        } catch (Exception thrown) {
            outcome = thrown;
        }
    }
}
