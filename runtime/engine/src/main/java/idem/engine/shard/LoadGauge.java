package idem.engine.shard;

import idem.engine.placement.ShardLoad;
import idem.engine.placement.Traffic;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Lets the host read a shard's load without waking it. The shard's thread writes, and one other thread at a time takes. */
final class LoadGauge {
    /** A shorter stretch would show one burst of work, or none. */
    private static final long LEAST_WINDOW_NS = 400_000_000;

    /** A shard that has not counted its batches for this long has not run, and so has sent none. */
    private static final long TRAFFIC_LIFE_NS = 2_000_000_000;

    private final int shard;
    private final LongFunction<Traffic> takeTraffic;
    private volatile Totals totals = Totals.NONE;
    private volatile Traffic traffic = Traffic.NONE;
    private volatile long countedNs;
    private Reading taken;
    private boolean settled;

    /** Since the shard started here. {@code lendableNs} is the part of {@code busyNs} that went on tasks which could be lent. */
    record Totals(long busyNs, long receivingNs, long steps, long lendableNs) {
        static final Totals NONE = new Totals(0, 0, 0, 0);

        Totals since(Totals before) {
            return new Totals(
                    busyNs - before.busyNs,
                    receivingNs - before.receivingNs,
                    steps - before.steps,
                    lendableNs - before.lendableNs);
        }
    }

    private record Reading(long atNs, long deniedNs, Totals totals) {}

    LoadGauge(int shard, LongFunction<Traffic> takeTraffic, long nowNs) {
        this.shard = shard;
        this.takeTraffic = takeTraffic;
        countedNs = nowNs;
        taken = new Reading(nowNs, 0, Totals.NONE);
    }

    void update(long nowNs, Totals latest) {
        totals = latest;
        if (nowNs - countedNs >= LEAST_WINDOW_NS) {
            traffic = takeTraffic.apply(nowNs - countedNs);
            countedNs = nowNs;
        }
    }

    /**
     * Returns null if it is too soon. The first window is dropped, since it goes on loading classes, or on a replay.
     *
     * @param deniedNs how long the shard has waited in all for cores that went to others, which counts as if it had had them
     */
    @Nullable
    ShardLoad take(long nowNs, long deniedNs) {
        Reading before = taken;
        if (nowNs - before.atNs < LEAST_WINDOW_NS) {
            return null;
        }
        taken = new Reading(nowNs, deniedNs, totals);
        if (!settled) {
            settled = true;
            return null;
        }
        Totals done = taken.totals.since(before.totals);
        long lostNs = deniedNs - before.deniedNs;
        // What was lost is shared out as the time that it got was.
        double stretch = 1 + (double) lostNs / (double) Math.max(1, done.busyNs);
        long lendableNs = (long) (stretch * (double) done.lendableNs);
        Traffic sent = nowNs - countedNs < TRAFFIC_LIFE_NS ? traffic : Traffic.NONE;
        return new ShardLoad(
                shard,
                nowNs - before.atNs,
                done.busyNs + lostNs - lendableNs,
                (long) (stretch * (double) done.receivingNs),
                done.steps,
                lendableNs,
                sent,
                0,
                lostNs);
    }
}
