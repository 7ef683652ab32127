package idem.cli.command;

import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A step of a command that runs beside the next ones. Closing interrupts it, if it has not ended. */
public final class Background<T> implements AutoCloseable {
    private final Thread thread;

    // Completing a future may need memory, and so may never happen once the step has filled the heap.
    private @Nullable T result;
    private @Nullable Throwable thrown;

    public Background(String name, Setup<T> step) {
        thread = Thread.ofPlatform().name(name).daemon().start(() -> {
            try {
                result = step.get();
            } catch (Throwable e) {
                thrown = e;
            }
        });
    }

    /** Waits for the step, and returns or throws what it did. */
    public T join() throws IOException, InterruptedException {
        thread.join();
        return switch (thrown) {
            case null -> Objects.requireNonNull(result);
            case IOException failure -> throw failure;
            case RuntimeException failure -> throw failure;
            case Error failure -> throw failure;
            default -> throw new IllegalStateException(thrown);
        };
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
