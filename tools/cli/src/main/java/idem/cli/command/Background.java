package idem.cli.command;

import java.io.IOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** A step of a command that runs beside the next ones. Closing interrupts it, if it has not ended. */
public final class Background<T> implements AutoCloseable {
    private final FutureTask<T> task;

    public Background(String name, Setup<T> step) {
        task = new FutureTask<>(step::get);
        Thread.ofPlatform().name(name).daemon().start(task);
    }

    /** Waits for the step, and returns or throws what it did. */
    public T join() throws IOException, InterruptedException {
        try {
            return task.get();
        } catch (ExecutionException e) {
            switch (e.getCause()) {
                case IOException failure -> throw failure;
                case RuntimeException failure -> throw failure;
                case Error failure -> throw failure;
                case null, default -> throw new IllegalStateException(e);
            }
        }
    }

    @Override
    public void close() {
        task.cancel(true);
    }
}
