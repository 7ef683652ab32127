package idem.cluster.overlay;

import idem.cluster.time.AdaptiveTimeout;
import idem.cluster.time.Loop;
import idem.cluster.transport.Address;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;

/**
 * How soon a node doubts its paths, and how hard it may look for others. All its pairs share one, so that an overloaded
 * cluster, in which every path is slow, is not given ever more to carry.
 *
 * <p>Its clock counts ticks. It stands still while the process is paused or starved, which is no fault of any path.
 */
final class SearchLimits {
    static final long TICK_MS = 100;

    private static final long LEAST_TIMEOUT_MS = 1_000;
    private static final int SCOUTS_PER_TICK = 64;
    private static final long LAST_RESORT_EVERY_MS = 2_000;
    private static final long SWEEP_EVERY_MS = 20_000;

    /** One sick node makes a path or a row of them late. That must not make this node slow to leave a corner that has died. */
    private static final int PEERS_PER_LATE_ONE = 4;

    private static final long LATELY_MS = 10_000;

    private final Loop loop;
    private final IntSupplier peers;
    private final AdaptiveTimeout timeout;
    private final Map<Address, Late> lateByPeer = new HashMap<>();
    private final AtomicBoolean detour = new AtomicBoolean();
    private final AtomicLong nowMs = new AtomicLong();

    private int scoutsLeft;
    private long nextLastResortMs;
    private long nextSweepMs;

    private record Late(long atMs, long delayMs) {}

    /** @param peers counts the nodes that this one has a session with */
    SearchLimits(Loop loop, IntSupplier peers) {
        this.loop = loop;
        this.peers = peers;
        timeout = newTimeout();
    }

    /** Makes the timeout of one path, which has yet to learn how slow that is. */
    AdaptiveTimeout newTimeout() {
        return new AdaptiveTimeout(LEAST_TIMEOUT_MS, loop);
    }

    void tick() {
        nowMs.addAndGet(TICK_MS);
        scoutsLeft = SCOUTS_PER_TICK;
    }

    long nowMs() {
        return nowMs.get();
    }

    /** Returns how long any path may be silent. */
    long timeoutMs() {
        return timeout.millis();
    }

    /** Hears of a path that turned out to be only slow. Once many have, the cluster or this node is overloaded, and all paths get longer. */
    synchronized void wasLate(Address peer, long delayMs) {
        lateByPeer.values().removeIf(late -> nowMs() - late.atMs > LATELY_MS);
        lateByPeer.put(peer, new Late(nowMs(), delayMs));
        lateByPeer.values().stream()
                .map(Late::delayMs)
                .sorted(Comparator.reverseOrder())
                .skip(peers.getAsInt() / PEERS_PER_LATE_ONE)
                .findFirst()
                .ifPresent(timeout::observe);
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
