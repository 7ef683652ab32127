package idem.engine.host;

import java.util.Collection;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Samples how long a run's shards wait for cores that the run is not using itself. Without that, a node whose workers are
 * taken by other runs would seem idle to the placer.
 */
final class Contention {
    private final int cores;
    private final LongSupplier nanoClock;
    private long sampledNs;

    Contention(int cores, LongSupplier nanoClock) {
        this.cores = cores;
        this.nanoClock = nanoClock;
        sampledNs = nanoClock.getAsLong();
    }

    void sample(Collection<ShardRunner> runners) {
        long nowNs = nanoClock.getAsLong();
        long elapsedNs = nowNs - sampledNs;
        sampledNs = nowNs;
        List<ShardRunner> queued =
                runners.stream().filter(ShardRunner::isQueued).toList();
        long unused = cores - runners.stream().filter(ShardRunner::isRunning).count();
        for (ShardRunner runner : queued) {
            runner.denied(elapsedNs * Math.clamp(unused, 0, queued.size()) / queued.size());
        }
    }
}
