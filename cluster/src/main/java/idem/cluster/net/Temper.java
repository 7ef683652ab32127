package idem.cluster.net;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * How soon a node doubts its paths, and how hard it may look for others. All its pairs share one, so that an overloaded
 * cluster, in which every path is slow, is not given ever more to carry.
 *
 * <p>Its clock counts ticks. It stands still while the process is paused or starved, which is no fault of any path.
 */
final class Temper {
    static final long TICK_MS = 100;

    private static final long LEAST_PATIENCE_MS = 1_000;
    private static final double MOST_EXTRA_MS = 4_000;
    private static final double EXTRA_PER_FALSE_ALARM_MS = 200;
    /** Halves the extra patience in seven seconds. */
    private static final double FADING_PER_TICK = 0.99;

    private static final int SCOUTS_PER_TICK = 64;
    private static final long LAST_RESORT_EVERY_MS = 2_000;
    private static final long SWEEP_EVERY_MS = 20_000;

    private final AtomicBoolean falseAlarm = new AtomicBoolean();
    private final AtomicBoolean detour = new AtomicBoolean();
    private final AtomicLong nowMs = new AtomicLong();
    private volatile double extraMs;
    private int scoutsLeft;
    private long nextLastResortMs;
    private long nextSweepMs;

    void tick() {
        nowMs.addAndGet(TICK_MS);
        scoutsLeft = SCOUTS_PER_TICK;
        double raiseMs = falseAlarm.getAndSet(false) ? EXTRA_PER_FALSE_ALARM_MS : 0;
        extraMs = Math.min(MOST_EXTRA_MS, extraMs * FADING_PER_TICK + raiseMs);
    }

    long nowMs() {
        return nowMs.get();
    }

    long patienceMs() {
        return LEAST_PATIENCE_MS + (long) extraMs;
    }

    /** Notes that a path which was doubted for its silence was only slow. */
    void falseAlarm() {
        falseAlarm.set(true);
    }

    /** Notes that this node or a peer had to leave the usual path between them. */
    void detourTaken() {
        detour.set(true);
    }

    /** Says whether a detour has just given cause to try the paths that are idle. Only the thread that ticks may ask. */
    boolean spendSweep() {
        boolean due = nowMs() >= nextSweepMs && detour.getAndSet(false);
        if (due) {
            nextSweepMs = nowMs() + SWEEP_EVERY_MS;
        }
        return due;
    }

    /** Only the thread that ticks may spend. */
    boolean hasScoutsLeft() {
        return scoutsLeft > 0;
    }

    void spendScouts(int scouts) {
        scoutsLeft -= scouts;
    }

    boolean spendLastResort() {
        boolean allowed = nowMs() >= nextLastResortMs;
        if (allowed) {
            nextLastResortMs = nowMs() + LAST_RESORT_EVERY_MS;
        }
        return allowed;
    }
}
