package idem.engine.tasks;

import static java.util.Objects.requireNonNull;

import idem.engine.plan.LoadedProgram;
import idem.engine.replay.InputTape;
import idem.engine.replay.Sample;
import idem.engine.replay.Stretch;
import org.jspecify.annotations.Nullable;

/** Records one task for a {@link Sample}. */
final class TaskRecording {
    final InputTape input;

    private final Sample sample;
    private final int[] argument;
    private final long startNs;

    private TaskRecording(Sample sample, int[] argument, LoadedProgram program) {
        this.sample = sample;
        this.argument = argument;
        input = new InputTape(program.input());
        startNs = sample.nowNs();
    }

    static @Nullable TaskRecording beginIfWanted(Sample sample, Task task, LoadedProgram program) {
        return task.argumentWords <= Stretch.MOST_WORDS && sample.begin(task.function)
                ? new TaskRecording(sample, requireNonNull(task.argument), program)
                : null;
    }

    void finish(Task task, int[] reply) {
        long endNs = sample.nowNs();
        long workNs = task.execution == null ? endNs - startNs : task.spentNs;
        Stretch stretch = input.isWhole() && workNs <= sample.longestCallNs()
                ? new Stretch.OfTask(
                        task.caller(), task.function.getName(), argument, input.reads(), Stretch.OfTask.hashOf(reply))
                : null;
        sample.end(task.function, stretch, workNs, sample.nowNs() - endNs);
    }
}
