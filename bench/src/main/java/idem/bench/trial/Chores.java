package idem.bench.trial;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** The threads that work beside a run. None can fail unnoticed. */
final class Chores implements AutoCloseable {
    private final ExecutorService threads =
            Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
    private final List<Future<?>> started = new ArrayList<>();
    private final CountDownLatch finishing = new CountDownLatch(1);

    interface Chore {
        void run() throws IOException, InterruptedException;
    }

    void once(Chore chore) {
        started.add(threads.submit(() -> {
            chore.run();
            return true;
        }));
    }

    void repeat(Duration pause, Chore chore) {
        once(() -> {
            while (!finishing.await(pause.toNanos(), TimeUnit.NANOSECONDS)) {
                chore.run();
            }
        });
    }

    void throwIfFailed() throws IOException, InterruptedException {
        await(started.stream().filter(Future::isDone).toList());
    }

    /** Stops repeating, and waits for all. */
    void finish() throws IOException, InterruptedException {
        finishing.countDown();
        await(started);
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    private static void await(List<Future<?>> chores) throws IOException, InterruptedException {
        for (Future<?> chore : chores) {
            try {
                chore.get();
            } catch (ExecutionException e) {
                throw new IOException(String.valueOf(e.getCause()), e);
            }
        }
    }
}
