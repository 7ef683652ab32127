package idem.cluster.node.memory;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.node.threads.RunWorkers;
import idem.cluster.node.threads.Workers;
import java.util.OptionalLong;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

/** The threads that all of a node's runs depend on outlive an error. */
class ThrowingGuardTest {
    @Test
    void theGuardGoesOnAndLetsGoOfTheRunsThatItHeld() throws InterruptedException {
        var rounds = new CountDownLatch(3);
        var ran = new CountDownLatch(1);
        try (var workers = new Workers(1, System::nanoTime)) {
            RunWorkers run = workers.share(1);
            run.hold();
            run.execute(ran::countDown);
            workers.watch(run, () -> {}, wardWith(() -> {
                rounds.countDown();
                throw new IllegalStateException("planted");
            }));

            assertThat(rounds.await(1, TimeUnit.MINUTES)).isTrue();
            assertThat(ran.await(1, TimeUnit.MINUTES)).isTrue();
        }
    }

    @Test
    void runsAreTickedAfterAnError() throws InterruptedException {
        var ticks = new CountDownLatch(3);
        try (var workers = new Workers(1, System::nanoTime)) {
            Runnable tick = () -> {
                ticks.countDown();
                throw new InternalError("planted");
            };
            workers.watch(workers.share(1), tick, wardWith(() -> 0));

            assertThat(ticks.await(1, TimeUnit.MINUTES)).isTrue();
        }
    }

    private static MemoryGuard.Ward wardWith(LongSupplier passingBytes) {
        return new MemoryGuard.Ward(passingBytes, OptionalLong::empty, () -> {}, _ -> {});
    }
}
