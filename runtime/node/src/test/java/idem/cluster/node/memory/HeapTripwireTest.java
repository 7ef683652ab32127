package idem.cluster.node.memory;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.node.threads.FairPool;
import idem.cluster.node.threads.RunWorkers;
import idem.cluster.node.threads.Workers;
import java.lang.ref.Reference;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Each case has a JVM of its own, in which the guard gets no further, and the collector runs without a break. */
class HeapTripwireTest {
    private static final int GUARDS_ROUNDS = 2;

    @Test
    void aRunThatHasFilledTheHeapIsStoppedWithoutTheGuardAndTheNodeRestartsIfItGoesOn() throws Exception {
        assertThat(outcome(80, 0, Duration.ofMinutes(1))).isEqualTo("stopped, and then restarted");
    }

    @Test
    void collectionsOfAHeapThatHasRoomStopNobody() throws Exception {
        assertThat(outcome(40, 0, Duration.ofSeconds(3))).isEqualTo("left alone");
    }

    @Test
    void garbageThatTheCollectionsHaveFreedNeitherStopsARunNorRestartsTheNode() throws Exception {
        assertThat(outcome(40, 45, Duration.ofSeconds(8))).isEqualTo("left alone");
    }

    private static String outcome(int livePercent, int garbagePercent, Duration patience) throws Exception {
        return SmallHeap.outputOf(
                HeapTripwireTest.class,
                Integer.toString(livePercent),
                Integer.toString(garbagePercent),
                patience.toString());
    }

    public static void main(String[] arguments) throws InterruptedException {
        int livePercent = Integer.parseInt(arguments[0]);
        int garbagePercent = Integer.parseInt(arguments[1]);
        Duration patience = Duration.parse(arguments[2]);
        var run = new RunWorkers(new FairPool(Workers.threads(1), System::nanoTime));
        var guard = new MemoryGuard(System::nanoTime);
        var isHopeless = new AtomicBoolean();
        guard.whenHopeless(() -> isHopeless.set(true));
        watchUntilStuck(guard, run);

        Runnable thrash = () -> {
            byte[][] hoard = SmallHeap.fill(livePercent);
            Reference.reachabilityFence(SmallHeap.fill(garbagePercent));
            long deadlineNs = System.nanoTime() + patience.toNanos();
            while (!isHopeless.get() && System.nanoTime() - deadlineNs < 0) {
                System.gc();
            }
            Reference.reachabilityFence(hoard);
        };
        CompletableFuture.runAsync(thrash, run).join();
        System.out.print(run.areStarved() ? "stopped" : "left alone");
        System.out.print(isHopeless.get() ? ", and then restarted" : "");
    }

    private static void watchUntilStuck(MemoryGuard guard, RunWorkers run) throws InterruptedException {
        var rounds = new Semaphore(GUARDS_ROUNDS);
        var ward = new MemoryGuard.Ward(
                () -> {
                    rounds.acquireUninterruptibly();
                    return 0;
                },
                OptionalLong::empty,
                () -> {},
                _ -> {});
        guard.watch(run, ward);
        while (!rounds.hasQueuedThreads()) {
            Thread.sleep(10);
        }
    }
}
