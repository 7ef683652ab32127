package idem.cluster.node.threads;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RunWorkersTest {
    @Test
    void aRunMustGiveWayToAnotherRunAndToTheMemoryGuard() {
        try (var workers = new Workers(1, System::nanoTime)) {
            RunWorkers run = workers.share(1);
            Runnable task = () -> {
                assertThat(run.areWanted()).isFalse();
                run.hold();
                assertThat(run.areWanted()).isTrue();
                run.release();
                assertThat(run.areWanted()).isFalse();
                workers.share(1).execute(() -> {});
                assertThat(run.areWanted()).isTrue();
            };
            CompletableFuture.runAsync(task, run).join();
        }
    }
}
