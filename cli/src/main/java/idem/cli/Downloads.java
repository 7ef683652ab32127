package idem.cli;

import idem.cluster.client.ClusterClient;
import idem.engine.run.SavedResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Fetches results into a folder in the background, so that a slow one does not hide when the next is saved. */
final class Downloads implements AutoCloseable {
    private static final int AT_ONCE = 4;

    private final ClusterClient client;
    private final ExecutorService threads =
            Executors.newFixedThreadPool(AT_ONCE, Thread.ofPlatform().daemon().factory());
    private final List<CompletableFuture<?>> started = new ArrayList<>();

    Downloads(ClusterClient client) {
        this.client = client;
    }

    void start(SavedResult result, OutOption out) {
        started.add(CompletableFuture.runAsync(
                () -> {
                    try {
                        out.write(result.name(), client.fetch(result.blob()));
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                threads));
    }

    /** Waits for every download, so that one failure costs no other result, and then throws if any failed. */
    void awaitAll() {
        CompletableFuture.allOf(started.toArray(CompletableFuture[]::new)).join();
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }
}
