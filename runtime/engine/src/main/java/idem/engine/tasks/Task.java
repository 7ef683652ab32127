package idem.engine.tasks;

import static java.util.Objects.requireNonNull;

import idem.api.spi.InputReader;
import idem.api.spi.TaskActivity;
import idem.engine.frames.Continuation;
import idem.engine.futures.FutureName;
import idem.engine.plan.LoadedProgram;
import idem.verifier.logs.LogMessage;
import idem.verifier.outcome.Trace;
import org.jspecify.annotations.Nullable;

/** One task, which is also the activity that its function runs as. */
class Task extends TaskActivity implements Comparable<Task> {
    static final int[] NO_WORDS = {};

    /** That of its future. */
    final FutureName name;

    final Class<?> function;
    final int argumentWords;

    /** It is dropped once the function has been entered. */
    int[] argument;

    /** Null unless it has been entered, and has not finished. */
    @Nullable
    Continuation frames;

    /** Set when it throws, until its shard has taken note. */
    @Nullable
    Trace trace;

    /** Null until it first runs here. */
    @Nullable
    LoadedProgram program;

    boolean awaited;
    boolean finished;
    long spentNs;

    /** How long it has run since it last went to the back of the queue. */
    long stintNs;

    Task(FutureName name, Class<?> function, int[] argument) {
        this.name = name;
        this.function = function;
        this.argument = argument;
        argumentWords = argument.length;
    }

    @Override
    public InputReader input() {
        return requireNonNull(program).input();
    }

    @Override
    public void log(String label, String text, @Nullable Throwable thrown) {
        LoadedProgram loaded = requireNonNull(program);
        var author = LogMessage.Author.ofTask(name.caller(), loaded.wiredName(name.caller()), name.number());
        loaded.log(author, ++logged, 0, label, text, thrown);
    }

    /** Puts the older first. */
    @Override
    public int compareTo(Task other) {
        int byAge = Long.compare(name.number(), other.name.number());
        return byAge != 0 ? byAge : Long.compare(name.caller(), other.name.caller());
    }
}
