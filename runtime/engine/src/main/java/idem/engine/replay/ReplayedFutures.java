package idem.engine.replay;

import idem.api.Future;
import idem.api.spi.NamedFuture;
import idem.engine.calls.Values;
import idem.engine.calls.WordReader;
import idem.engine.futures.FutureName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The futures of an object that is being replayed. None of them ever waits. */
final class ReplayedFutures {
    private final Values values;
    private final Map<FutureName, int[]> replies = new HashMap<>();
    private final Map<FutureName, Supplier<int[]>> tasks = new HashMap<>();

    ReplayedFutures(Values values, List<Stretch.Value> recorded) {
        this.values = values;
        recorded.forEach(value -> replies.put(value.name(), value.reply()));
    }

    Future<?> named(long caller, long number) {
        return new NamedFuture<>(caller, number) {
            @Override
            @SuppressWarnings("NullAway") // A result may be null, whatever its type.
            public Object get() {
                return valueOf(new FutureName(caller(), number()));
            }
        };
    }

    /** The task runs when its future is first read. */
    Future<?> ofTask(long caller, long number, Supplier<int[]> task) {
        tasks.put(new FutureName(caller, number), task);
        return named(caller, number);
    }

    WordReader readerOf(int[] source, int start) {
        return new Reader(source, start);
    }

    private @Nullable Object valueOf(FutureName name) {
        Supplier<int[]> task = tasks.remove(name);
        int[] reply = task == null ? replies.get(name) : replies.computeIfAbsent(name, _ -> task.get());
        if (reply == null) {
            throw new ReplayEnd(Finding.unknown("it read a future whose value was not recorded"));
        }
        WordReader in = readerOf(reply, 0);
        if (in.peek() == Values.FAILURE) {
            throw values.readFailure(in);
        }
        return values.read(in) instanceof Future<?> ready ? ready.get() : null;
    }

    private final class Reader extends WordReader {
        Reader(int[] source, int start) {
            words = source;
            at = start;
        }

        @Override
        protected Future<?> future(long caller, long number) {
            return named(caller, number);
        }
    }
}
