package idem.cluster.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.client.LogReader;
import idem.cluster.logs.LogPage;
import idem.cluster.logs.LogPage.Dated;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.transport.Address;
import idem.cluster.transport.Sha256;
import idem.verifier.logs.LogMessage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Repair meets nodes that have no room for more of a run's log. */
@Execution(ExecutionMode.CONCURRENT)
class FullLogsTest {
    @TempDir
    Path root;

    @Test
    void repairDropsNothingAndCountsNoDrops() throws IOException {
        try (var cluster = new InProcessCluster(root, 1)) {
            Address node = cluster.addresses().getFirst();
            String run = LogRepairTest.greet(cluster);

            overfill(cluster, node, run, 1000);

            LogPage page = LogRepairTest.pageOn(cluster, node, run);
            assertThat(page.messages().contains(line(1000, 1)))
                    .as("the first line is kept")
                    .isTrue();
            assertThat(page.dropped()).isZero();
        }
    }

    @Test
    void linesThatFitNowhereHoldUpNoRemovalAndAreCountedOnceTheirDiskIsGone() throws IOException {
        try (var cluster = new InProcessCluster(root, 1)) {
            Address leaving = cluster.addresses().getFirst();
            String run = LogRepairTest.greet(cluster);
            Address staying = cluster.newAddress();
            cluster.start(List.of(staying));
            cluster.awaitSettled(2);
            // It has room for these as its own lines, while to the other node they are further copies.
            int disk = LogRepairTest.pageOn(cluster, leaving, run)
                    .messages()
                    .getFirst()
                    .disk();
            overfill(cluster, staying, run, 1000);
            offer(cluster, leaving, run, List.of(new Dated(5, line(2000, 1).message(), disk)));
            assertThat(dropped(cluster, run)).isZero();

            InProcessCluster.await(() -> cluster.ask(new Request.Remove(leaving)) instanceof Reply.Done);

            assertThat(dropped(cluster, run)).isPositive();
        }
    }

    @Test
    void repairDoesNotMakeALogSeemRecent() throws IOException {
        try (var cluster = new InProcessCluster(root, 1)) {
            Address node = cluster.addresses().getFirst();
            String old = LogRepairTest.greet(cluster);
            Path recent = fileOf(cluster, node, LogRepairTest.greet(cluster));
            InProcessCluster.await(() -> Files.exists(recent));

            offer(cluster, node, old, List.of(line(1000, 1)));

            assertThat(Files.getLastModifiedTime(fileOf(cluster, node, old)))
                    .isLessThan(Files.getLastModifiedTime(recent));
        }
    }

    private static long dropped(InProcessCluster cluster, String run) {
        LogReader reader = cluster.client.logOf(run, "");
        var _ = reader.read(cluster.client.status().live());
        return reader.dropped();
    }

    private static Path fileOf(InProcessCluster cluster, Address node, String run) {
        return cluster.data(node).resolve("program-logs", Sha256.of(run.getBytes(UTF_8)));
    }

    /** Offers more than a node keeps with any heap. */
    private static void overfill(InProcessCluster cluster, Address node, String run, long object) {
        for (long first = 1; first < 1200; first += 100) {
            offer(
                    cluster,
                    node,
                    run,
                    LongStream.range(first, first + 100)
                            .mapToObj(number -> line(object, number))
                            .toList());
        }
    }

    private static void offer(InProcessCluster cluster, Address node, String run, List<Dated> lines) {
        var request = new Request.MergeLog(run, new LogPage(lines, 0, 0));
        InProcessCluster.await(() -> !(cluster.send(node, request).join() instanceof Reply.NotYet));
    }

    private static Dated line(long object, long number) {
        var author = LogMessage.Author.ofObject(object, "talker");
        return new Dated(5, new LogMessage(author, number, 1, "", "x".repeat(LogMessage.MOST_CHARS)), 99);
    }
}
