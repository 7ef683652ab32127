package idem.engine.tasks;

import idem.api.spi.InputReader;
import idem.api.spi.TaskActivity;
import idem.engine.frames.Continuation;
import idem.engine.plan.LoadedProgram;
import idem.verifier.logs.LogMessage;
import idem.verifier.outcome.Trace;
import org.jspecify.annotations.Nullable;

/** The activity that a task's function runs as. One serves task after task, until a task is suspended and keeps it. */
final class Execution extends TaskActivity {
    private final LoadedProgram program;
    private long caller;
    private long number;

    @Nullable
    Continuation frames;

    /** Set when the task throws. */
    @Nullable
    Trace trace;

    /** How long the task has run since it last gave way. */
    long stintNs;

    /** How many tasks it let pass when it last gave way, or 0 if it never has. */
    int placesGiven;

    /** Whether it came from an image, which does not say how long the task had run. */
    boolean isRestored;

    /** Null unless the task is being recorded. */
    @Nullable
    TaskRecording recording;

    Execution(LoadedProgram program) {
        this.program = program;
    }

    /** Forgets the task before, of which the next must see nothing. */
    Execution resetFor(Task task) {
        caller = task.caller();
        number = task.number();
        statics = null;
        identities = 0;
        logged = 0;
        trace = null;
        recording = null;
        return this;
    }

    @Override
    public @Nullable Object copy(@Nullable Object value) {
        return program.values().copy(value);
    }

    @Override
    public InputReader input() {
        return recording == null ? program.input() : recording.input;
    }

    @Override
    public void log(String label, String text, @Nullable Throwable thrown) {
        var author = LogMessage.Author.ofTask(caller, program.wiredName(caller), number);
        program.log(author, ++logged, 0, label, text, thrown);
    }
}
