package idem.engine.host;

import idem.engine.ports.Threads;
import java.util.ArrayList;
import java.util.List;

/**
 * The node's threads whose work has been stopped inside a call that can't be paused. Each keeps its memory until that returns, or the node
 * restarts. They may be another run's, an earlier host's, or a dismissed shard's. The host calls it under its own lock.
 */
final class Stragglers {
    private final Threads workers;
    private final List<ShardRunner> dismissed = new ArrayList<>();
    private boolean haveBeenSeen;

    Stragglers(Threads workers) {
        this.workers = workers;
    }

    void hearOfDismissal(ShardRunner runner) {
        if (runner.isRunning()) {
            dismissed.add(runner);
        }
    }

    boolean areAny() {
        dismissed.removeIf(runner -> !runner.isRunning());
        boolean areAny = !dismissed.isEmpty() || workers.hasStragglers();
        haveBeenSeen |= areAny;
        return areAny;
    }

    /** One may have left between an allocation that failed and the news of that, so this goes by all that has been seen. It allocates nothing. */
    boolean mayBeToBlame() {
        return haveBeenSeen;
    }

    /** Hears that those seen so far have left before any shard began. */
    void clear() {
        haveBeenSeen = false;
    }
}
