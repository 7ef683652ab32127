package idem.engine.tasks;

import idem.api.spi.NamedFuture;
import idem.engine.futures.FutureName;
import idem.verifier.outcome.Trace;
import org.jspecify.annotations.Nullable;

/** One task, under the name of its future. Millions may wait at once, so all that only a running one needs is its {@link Execution}. */
abstract class Task extends NamedFuture<Object> {
    final Class<?> function;
    final int argumentWords;

    /** Null once neither a runner nor a checkpoint needs it. */
    int @Nullable [] argument;

    /** Null unless it has been suspended, and has not finished. */
    @Nullable
    Execution execution;

    boolean awaited;

    /** The time that it has run. It is not measured for every brief task. */
    long spentNs;

    Task(long caller, long number, Class<?> function, int[] argument) {
        super(caller, number);
        this.function = function;
        this.argument = argument;
        argumentWords = argument.length;
    }

    final FutureName name() {
        return new FutureName(caller(), number());
    }

    /** Takes the words of the reply that it has come to, with a trace if it threw. */
    abstract void finish(int[] reply, @Nullable Trace trace, boolean hasLogged);

    /** Hears that it has been suspended, and so has a copy of its argument. */
    void begun() {
        argument = null;
    }

    /** Frees what it holds while it is half done, if it still has its argument. It is a pure function, so that costs only time. */
    final void discardProgress() {
        if (execution != null && argument != null) {
            execution = null;
            spentNs = 0;
        }
    }
}
