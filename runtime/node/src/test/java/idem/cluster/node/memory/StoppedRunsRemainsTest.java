package idem.cluster.node.memory;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.node.threads.FairPool;
import idem.cluster.node.threads.RunWorkers;
import idem.cluster.node.threads.Workers;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

/** A run whose allocation has failed takes a moment to let go, and its checkpoint may still grow meanwhile. */
class StoppedRunsRemainsTest {
    @Test
    void noOtherRunIsBlamedForThem() throws Exception {
        assertThat(SmallHeap.outputOf(StoppedRunsRemainsTest.class)).isEqualTo("spared");
    }

    public static void main(String[] arguments) throws InterruptedException {
        var pool = new FairPool(Workers.threads(1), System::nanoTime);
        var greedy = new RunWorkers(pool);
        var harmless = new RunWorkers(pool);
        var guard = new MemoryGuard(System::nanoTime);
        Queue<byte[][]> remains = new ConcurrentLinkedQueue<>();
        var stopped = new CountDownLatch(1);
        var isBlamed = new AtomicBoolean();
        guard.watch(harmless, wardThatCalls(() -> isBlamed.set(true)));
        guard.watch(greedy, wardThatCalls(() -> {
            remains.add(SmallHeap.fill(85));
            // This has the remains grow just when the harmless run next has the cores.
            harmless.hold();
            harmless.execute(() -> {
                remains.add(SmallHeap.fill(3));
                LockSupport.parkNanos(50_000_000);
            });
            stopped.countDown();
        }));

        greedy.starve();
        stopped.await();
        Thread.sleep(1500);
        remains.clear();
        Thread.sleep(1500);
        System.out.print(isBlamed.get() ? "blamed" : "spared");
    }

    private static MemoryGuard.Ward wardThatCalls(Runnable whenStopped) {
        return new MemoryGuard.Ward(() -> 0, OptionalLong::empty, () -> {}, _ -> whenStopped.run());
    }
}
