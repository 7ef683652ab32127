package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.access.Change;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.transport.Address;
import idem.cluster.transport.Principal;
import idem.cluster.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No change is made without a record on most voters' disks, and no record leaves with a node. */
class LoggedChangesTest {
    @TempDir
    Path root;

    @Test
    void aChangeWaitsWhileMostDisksRefuseItsRecord() throws IOException {
        try (var cluster = new InProcessCluster(root, 3)) {
            Address leader = cluster.awaitSettled(3).leader().address();
            List<Path> logs = cluster.addresses().stream()
                    .skip(1)
                    .map(node -> cluster.data(node).resolve("changes"))
                    .toList();
            for (Path log : logs) {
                Files.createDirectory(log);
            }

            assertThat(ask(cluster, leader, new Request.Retain(1000, false))).isNotInstanceOf(Reply.Done.class);
            assertThat(cluster.client.status().keepMs()).isZero();

            Files.delete(logs.getFirst());
            cluster.client.retain(Duration.ofSeconds(1), false);
            assertThat(logs.getFirst()).isNotEmptyFile();
        }
    }

    @Test
    void aNodeIsRemovedOnlyOnceTheVotersHaveItsRecords() throws IOException {
        try (var cluster = new InProcessCluster(root, 6)) {
            ClusterStatus status = cluster.awaitStatus(
                    now -> now.live().size() == 6 && now.voters().size() == 5 && now.settled());
            Address spare = cluster.addresses().stream()
                    .filter(node -> !status.voters().contains(node))
                    .findAny()
                    .orElseThrow();
            cluster.client.drain(spare, true);
            cluster.client.awaitDrained(spare);
            Change lastCopy = Change.asked(1, 0, 0, Principal.OWNER, "cancel run 1");
            assertThat(ask(cluster, spare, new Request.KeepChanges(List.of(lastCopy))))
                    .isInstanceOf(Reply.Done.class);

            cluster.client.remove(spare);
            cluster.kill(List.of(spare));

            assertThat(cluster.client.access().changes()).contains(lastCopy);
        }
    }

    private static Reply ask(InProcessCluster cluster, Address node, Request request) throws IOException {
        try (Transport transport = Transport.client(cluster.config)) {
            return new Calls(transport)
                    .send(node, request, Duration.ofMinutes(1))
                    .join();
        }
    }
}
