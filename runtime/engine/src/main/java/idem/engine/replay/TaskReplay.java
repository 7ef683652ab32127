package idem.engine.replay;

import idem.api.Future;
import idem.api.spi.Activity;
import idem.api.spi.InputReader;
import idem.api.spi.TaskActivity;
import idem.engine.calls.PlainReader;
import idem.engine.calls.Values;
import idem.engine.calls.WordList;
import idem.engine.plan.LoadedProgram;
import idem.verifier.heap.RawFields;
import idem.verifier.runtime.Exceptions;
import idem.verifier.runtime.MachineFailures;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs one task by a plain call. */
final class TaskReplay extends TaskActivity {
    private final InputReader input;
    private final Values values;

    private TaskReplay(InputReader input, Values values) {
        this.values = values;
        this.input = input;
    }

    static Finding of(Stretch.OfTask stretch, LoadedProgram program) {
        int[] reply =
                run(program.classNamed(stretch.function()), stretch.argument(), stretch.reads(), program.values());
        return Stretch.OfTask.hashOf(reply) == stretch.replyHash()
                ? Finding.SAME
                : Finding.different("it returned another value");
    }

    /** Returns the words of its reply. */
    @SuppressWarnings({"unchecked", "NullAway"
    }) // Idem.task ties the argument's type to the function's, and a result may be null.
    static int[] run(Class<?> function, int[] argument, List<Stretch.Read> reads, Values values) {
        Activity caller = Activity.currentOrNull();
        Activity.enter(new TaskReplay(InputTape.playing(reads), values));
        var reply = new WordList();
        try {
            var instance = (Function<Object, ?>) RawFields.allocate(function);
            values.write(Future.of(instance.apply(values.read(new PlainReader(argument, 0)))), reply);
        } catch (Throwable thrown) {
            MachineFailures.rethrowAnyIn(thrown);
            reply = new WordList();
            var _ = values.writeFailure(Exceptions.summary(thrown), new String[0], reply);
        } finally {
            Activity.enter(caller);
        }
        return reply.take();
    }

    @Override
    public @Nullable Object copy(@Nullable Object value) {
        return values.copy(value);
    }

    @Override
    public InputReader input() {
        return input;
    }
}
