package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.cluster.leader.queue.RunQueue;
import idem.cluster.ledger.LedgerLimit;
import idem.cluster.protocol.QueueReason;
import idem.cluster.protocol.RunStatus;
import idem.engine.run.Phase;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs were accepted while the ledger was small. The leader is then told that its heap is tiny. */
@Timeout(170)
class FullLedgerTest {
    @TempDir
    Path root;

    public interface Task {
        void start();
    }

    public static final class Endless implements Program {
        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("sum-*");
            wiring.create("adder", Task.class, () -> {
                        long sum = 0;
                        for (long step = 1; ; step++) {
                            sum = 31 * sum + step;
                            if (step % 20_000_000 == 0) {
                                results.publish("sum-" + step, "" + sum);
                            }
                        }
                    })
                    .start();
        }
    }

    @Test
    void noQueuedRunBeginsAndNoResultIsSavedUntilThereIsRoom() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            List<Long> runs = new ArrayList<>();
            do {
                runs.add(RunsTest.submit(cluster, Endless.class));
            } while (runs.size() < 5 || !hasNeverBegun(statusOf(cluster, runs.getLast())));
            long first = runs.getFirst();
            long last = runs.getLast();

            setHeap(cluster, 1_000);
            InProcessCluster.await(
                    () -> statusOf(cluster, first).blockedReason().contains("idem delete"));
            runs.subList(1, runs.size() - 1).forEach(cluster.client::cancel);
            Thread.sleep(Duration.ofSeconds(2));
            int saved = statusOf(cluster, first).results();
            Thread.sleep(Duration.ofSeconds(3));
            assertThat(statusOf(cluster, first).results()).isEqualTo(saved);
            assertThat(statusOf(cluster, last).scheduling().reason().kind()).isEqualTo(QueueReason.Kind.KEPT_RUNS);

            setHeap(cluster, Runtime.getRuntime().maxMemory());
            InProcessCluster.await(() -> statusOf(cluster, first).results() > saved
                    && statusOf(cluster, last).results() > 0);
            assertThat(statusOf(cluster, first).phase()).isEqualTo(Phase.RUNNING);
        }
    }

    private static boolean hasNeverBegun(RunStatus run) {
        return run.scheduling().suspensions() == 0
                && List.of(QueueReason.Kind.CORES, QueueReason.Kind.BEHIND)
                        .contains(run.scheduling().reason().kind());
    }

    private static RunStatus statusOf(InProcessCluster cluster, long run) {
        return cluster.client.outline("" + run).runs().getFirst();
    }

    private static void setHeap(InProcessCluster cluster, long bytes) throws ReflectiveOperationException {
        RunQueue queue = FieldSupport.EXTRACTION.fieldValue(
                "node.member.control.leadership.queue",
                RunQueue.class,
                cluster.node(cluster.addresses().getFirst()));
        Field heap = LedgerLimit.class.getDeclaredField("heapBytes");
        heap.setAccessible(true);
        heap.setLong(queue.limit(), bytes);
    }
}
