package idem.cluster.node.threads;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.protocol.RunShare;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class FairPoolTest {
    @Test
    void aLightRunGoesAheadOfABusyOneWhoseTasksKeepTheirOrder() {
        try (var pool = new FairPool(Workers.threads(1), System::nanoTime)) {
            Executor busy = pool.newAccount(() -> RunShare.MOST_WEIGHT);
            Executor light = pool.newAccount(() -> RunShare.MOST_WEIGHT);
            List<String> order = new CopyOnWriteArrayList<>();
            var holding = new CompletableFuture<Void>();
            var release = new CompletableFuture<Void>();
            busy.execute(() -> LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5)));
            busy.execute(() -> {
                holding.complete(null);
                release.join();
            });
            holding.join();

            busy.execute(() -> order.add("first"));
            CompletableFuture<Void> last = CompletableFuture.runAsync(() -> order.add("second"), busy);
            light.execute(() -> order.add("light"));
            release.complete(null);
            last.join();
            assertThat(order).containsExactly("light", "first", "second");
        }
    }

    @Test
    @Timeout(60)
    void aSpareThreadTakesThePlaceOfOneThatIsBlocked() throws Exception {
        ThreadPoolExecutor threads = Workers.threads(1);
        try (var pool = new FairPool(threads, System::nanoTime)) {
            Executor run = pool.newAccount(() -> RunShare.MOST_WEIGHT);
            var arrival = new CompletableFuture<Void>();
            CompletableFuture<Void> waiter = CompletableFuture.runAsync(() -> pool.block(arrival::join), run);
            run.execute(() -> arrival.complete(null));

            waiter.get();
            assertThat(threads.getMaximumPoolSize()).isOne();
        }
    }

    @Test
    void busyRunsGetTheThreadByTheirWeights() {
        var clockNs = new AtomicLong();
        try (var pool = new FairPool(Workers.threads(1), clockNs::get)) {
            List<Integer> slices = new CopyOnWriteArrayList<>();
            var enough = new CompletableFuture<Void>();
            var bothQueued = new CompletableFuture<Void>();
            pool.newAccount(() -> 1).execute(bothQueued::join);
            for (int weight : new int[] {RunShare.MOST_WEIGHT, RunShare.MOST_WEIGHT / 16}) {
                Executor account = pool.newAccount(() -> weight);
                account.execute(new Runnable() {
                    @Override
                    public void run() {
                        clockNs.addAndGet(4_000_000);
                        if (slices.size() < 1700 && slices.add(weight)) {
                            account.execute(this);
                        } else {
                            enough.complete(null);
                        }
                    }
                });
            }
            bothQueued.complete(null);
            enough.join();

            assertThat(slices)
                    .filteredOn(weight -> weight < RunShare.MOST_WEIGHT)
                    .hasSizeBetween(95, 105);
        }
    }

    @Test
    void onlyALightRunIsWorthCuttingASliceShortFor() {
        try (var pool = new FairPool(Workers.threads(1), System::nanoTime)) {
            Executor busy = pool.newAccount(() -> RunShare.MOST_WEIGHT);
            CompletableFuture.runAsync(() -> LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(30)), busy)
                    .join();
            CompletableFuture.runAsync(() -> {}, busy).join();
            var holding = new CompletableFuture<Void>();
            var release = new CompletableFuture<Void>();
            busy.execute(() -> {
                holding.complete(null);
                release.join();
            });
            holding.join();

            CompletableFuture<Void> last = CompletableFuture.runAsync(() -> {}, busy);
            assertThat(pool.hasWaitingLightRun()).isFalse();
            pool.newAccount(() -> RunShare.MOST_WEIGHT).execute(() -> {});
            assertThat(pool.hasWaitingLightRun()).isTrue();
            release.complete(null);
            last.join();
            assertThat(pool.hasWaitingLightRun()).isFalse();
        }
    }
}
