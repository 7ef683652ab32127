package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.bugs.OpenBug;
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
import java.util.stream.IntStream;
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

    /** Only a run that is over can be deleted, so the last of the room should go to one run, which may then end. */
    @Test
    @OpenBug(name = "begun-runs-fill-the-ledger", symptom = "the runs that went on saving")
    void runsThatHaveBegunDoNotShareTheLastOfTheRoom() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            List<Long> runs = List.of(RunsTest.submit(cluster, Endless.class), RunsTest.submit(cluster, Endless.class));
            InProcessCluster.await(() ->
                    runs.stream().allMatch(run -> statusOf(cluster, run).results() > 0));

            List<Integer> before = resultsOf(cluster, runs);

            // The heap grows with the runs, which so take just over two fifths of it.
            while (resultsOf(cluster, runs).stream().mapToInt(count -> count).sum()
                    < before.getFirst() + before.getLast() + 100) {
                setHeap(cluster, (long)
                        (FieldSupport.EXTRACTION.fieldValue("bytes", Long.class, limitOf(cluster)) / 0.41));
                Thread.sleep(50);
            }

            List<Integer> after = resultsOf(cluster, runs);
            assertThat(IntStream.of(0, 1).filter(run -> after.get(run) > before.get(run) + 5))
                    .as("the runs that went on saving")
                    .hasSize(1);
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

    private static List<Integer> resultsOf(InProcessCluster cluster, List<Long> runs) {
        return runs.stream().map(run -> statusOf(cluster, run).results()).toList();
    }

    private static void setHeap(InProcessCluster cluster, long bytes) throws ReflectiveOperationException {
        Field heap = LedgerLimit.class.getDeclaredField("heapBytes");
        heap.setAccessible(true);
        heap.setLong(limitOf(cluster), bytes);
    }

    private static LedgerLimit limitOf(InProcessCluster cluster) {
        return FieldSupport.EXTRACTION
                .fieldValue(
                        "node.member.control.leadership.queue",
                        RunQueue.class,
                        cluster.node(cluster.addresses().getFirst()))
                .limit();
    }
}
