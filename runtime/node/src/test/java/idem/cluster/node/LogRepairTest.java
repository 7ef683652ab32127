package idem.cluster.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.logs.LogPage;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.transport.Address;
import idem.cluster.transport.Sha256;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A program's log outlives the nodes that first had it. */
@Execution(ExecutionMode.CONCURRENT)
class LogRepairTest {
    @TempDir
    Path root;

    @Test
    void aLostCopyIsMadeAgain() throws IOException {
        try (var cluster = new InProcessCluster(root, 4)) {
            String run = greet(cluster);
            InProcessCluster.await(() -> holders(cluster, run).size() >= 3);
            Address lost = holders(cluster, run).getLast();

            cluster.kill(List.of(lost));

            InProcessCluster.await(
                    () -> cluster.addresses().stream().allMatch(node -> node.equals(lost) || has(cluster, node, run)));
        }
    }

    @Test
    void aLogFromBeforeARestartIsOnTheDiskThatStaysWhenARemovalEnds() throws IOException {
        try (var cluster = new InProcessCluster(root, 1)) {
            Address leaving = cluster.addresses().getFirst();
            String run = greet(cluster);
            Path logs = cluster.data(leaving).resolve("program-logs");
            InProcessCluster.await(
                    () -> logs.toFile().exists() && logs.toFile().list((_, name) -> !name.equals("next")).length == 1);
            cluster.kill(List.of(leaving));
            Address staying = cluster.newAddress();
            cluster.start(List.of(leaving, staying));
            cluster.awaitSettled(2);

            InProcessCluster.await(() -> cluster.ask(new Request.Remove(leaving)) instanceof Reply.Done);

            assertThat(cluster.data(staying).resolve("program-logs")).isNotEmptyDirectory();
            assertThat(has(cluster, staying, run)).isTrue();
        }
    }

    @Test
    void aDiskThatMissedADeletionDoesNotBringTheLogBack() throws IOException {
        try (var cluster = new InProcessCluster(root, 1)) {
            Address node = cluster.addresses().getFirst();
            String run = greet(cluster);
            InProcessCluster.await(() -> has(cluster, node, run));
            var offer = new Request.MergeLog(run, pageOn(cluster, node, run));
            InProcessCluster.await(() -> cluster.send(node, offer).join() instanceof Reply.Done);
            cluster.client.delete(run);
            InProcessCluster.await(() -> !has(cluster, node, run));

            assertThat(cluster.send(node, offer).join()).isInstanceOf(Reply.NotYet.class);
            assertThat(has(cluster, node, run)).isFalse();
        }
    }

    @Test
    void keepersWhoseDisksRefuseALogArePassedOver() throws IOException {
        try (var cluster = new InProcessCluster(root, 1)) {
            Address leaving = cluster.addresses().getFirst();
            String run = greet(cluster);
            List<Address> others =
                    List.of(cluster.newAddress(), cluster.newAddress(), cluster.newAddress(), cluster.newAddress());
            for (Address refusing : others.subList(0, 3)) {
                Node.format(cluster.config, refusing, cluster.data(refusing));
                Files.createFile(cluster.data(refusing).resolve("program-logs"));
            }
            cluster.start(others);
            cluster.awaitSettled(5);

            InProcessCluster.await(() -> cluster.ask(new Request.Remove(leaving)) instanceof Reply.Done);

            assertThat(has(cluster, others.getLast(), run)).isTrue();
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aNodeThatCannotReadItsLogCanStillBeRemoved() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            Address leaving = cluster.addresses().getFirst();
            String run = greet(cluster);
            Path file = cluster.data(leaving).resolve("program-logs", Sha256.of(run.getBytes(UTF_8)));
            InProcessCluster.await(() -> Files.exists(file));
            cluster.kill(List.of(leaving));
            Files.delete(file);
            assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor())
                    .isZero();
            // Reading a pipe hangs for as long as a writer has it open.
            try (var _ = new RandomAccessFile(file.toFile(), "rw")) {
                cluster.start(List.of(leaving, cluster.newAddress()));
                cluster.awaitSettled(2);

                InProcessCluster.await(() -> cluster.ask(new Request.Remove(leaving)) instanceof Reply.Done);
            }
        }
    }

    static String greet(InProcessCluster cluster) {
        return cluster.client
                .await(RunsTest.submit(cluster, LeavingDisksTest.Greeting.class), _ -> {}, _ -> {})
                .identity();
    }

    private static List<Address> holders(InProcessCluster cluster, String run) {
        return cluster.addresses().stream()
                .filter(node -> has(cluster, node, run))
                .toList();
    }

    private static boolean has(InProcessCluster cluster, Address node, String run) {
        return pageOn(cluster, node, run).toString().contains("hello");
    }

    static LogPage pageOn(InProcessCluster cluster, Address node, String run) {
        return ((Reply.Log) cluster.send(node, new Request.ReadLog(run, "", 0)).join()).page();
    }
}
