package idem.engine.host;

import java.util.Collection;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Samples how long a run's shards wait for cores that the run is not using itself. Without that, a node whose workers are
 * taken by other runs would seem idle to the placer.
 *
 * <p>A wait to be woken by another node's packet is left out. It is part of what crossing costs, and ends once the shards
 * are together. As a load, it would make a ring on a busy machine seem to need several cores, and so keep it spread. The same
 * goes for any wait to be woken while no other run has a worker.
 */
final class Contention {
    private final int cores;
    private final BooleanSupplier othersMayRun;
    private final LongSupplier nanoClock;
    private long sampledNs;
    private volatile boolean waking;

    /** A shard, as far as cores go. */
    interface Contender {
        boolean isRunning();

        boolean isQueued();

        /** Says whether its last slice left work undone. */
        boolean isBehind();

        void denied(long ns);
    }

    Contention(int cores, BooleanSupplier othersMayRun, LongSupplier nanoClock) {
        this.othersMayRun = othersMayRun;
        this.cores = cores;
        this.nanoClock = nanoClock;
        sampledNs = nanoClock.getAsLong();
    }

    /** Hears of a packet from another node. Any thread may call this and {@link #woke}. */
    void packetCame() {
        waking = true;
    }

    /** Hears that some shard has dealt with all that came for it. */
    void woke() {
        waking = false;
    }

    /** Takes the shards, and how many workers are running borrowed tasks. */
    void sample(Collection<? extends Contender> shards, int borrowing) {
        long nowNs = nanoClock.getAsLong();
        long elapsedNs = nowNs - sampledNs;
        sampledNs = nowNs;
        boolean rivalled = !waking && othersMayRun.getAsBoolean();
        List<? extends Contender> queued = shards.stream()
                .filter(shard -> shard.isQueued() && (shard.isBehind() || rivalled))
                .toList();
        long unused =
                cores - borrowing - shards.stream().filter(Contender::isRunning).count();
        for (Contender shard : queued) {
            shard.denied(elapsedNs * Math.clamp(unused, 0, queued.size()) / queued.size());
        }
    }
}
