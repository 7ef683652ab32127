package idem.engine.host;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Starts shards a few at a time, so that their checkpoints alone can't fill the heap before any has been restored. The host
 * calls it under its own lock.
 */
final class RestoreLimiter {
    private final long limitBytes;
    private final Queue<Newcomer> waiting = new ArrayDeque<>();
    private final List<Newcomer> begun = new ArrayList<>();
    private volatile long begunBytes;

    private record Newcomer(ShardRunner runner, long bytes, Runnable launch) {}

    RestoreLimiter(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Runs {@code launch} once there is room to fetch so many bytes, unless the runner has been dismissed by then. */
    void add(ShardRunner runner, long bytes, Runnable launch) {
        waiting.add(new Newcomer(runner, bytes, launch));
        advance();
    }

    void advance() {
        begun.removeIf(newcomer -> newcomer.runner.status().isStarted() || newcomer.runner.isDismissed());
        waiting.removeIf(newcomer -> newcomer.runner.isDismissed());
        long bytes = begun.stream().mapToLong(Newcomer::bytes).sum();
        while (!waiting.isEmpty() && (begun.isEmpty() || bytes + waiting.element().bytes <= limitBytes)) {
            Newcomer next = waiting.remove();
            begun.add(next);
            bytes += next.bytes;
            next.launch.run();
        }
        begunBytes = bytes;
    }

    /** Counts what is being fetched, which goes once it has been restored. Any thread may ask. */
    long passingBytes() {
        return begunBytes;
    }
}
