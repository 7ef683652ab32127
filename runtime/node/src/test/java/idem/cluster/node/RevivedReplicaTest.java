package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.cluster.protocol.NodeReport;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.store.Folders;
import idem.cluster.transport.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two histories that parted at a restore count through the same terms, so Raft takes one's entries for the other's. */
class RevivedReplicaTest {
    @TempDir
    Path root;

    @Test
    void aReplicaWithEntriesOfAnotherHistoryIsReplacedThoughItsWatermarkShowsNone() throws IOException {
        try (var cluster = new InProcessCluster(root, 3)) {
            List<Address> nodes = cluster.addresses();
            List<Path> common = stopAndBackUp(cluster);
            cluster.start(nodes);
            cluster.awaitSettled(3);
            Path revived = stopAndBackUp(cluster).getLast();
            for (int i = 0; i < nodes.size(); i++) {
                cluster.restore(nodes.get(i), common.get(i));
            }
            cluster.start(nodes);
            cluster.awaitSettled(3);
            List<String> saved = List.of("a", "b", "c", "d", "e", "f");
            saved.forEach(cluster::record);
            cluster.awaitWatermarks();
            cluster.kill(nodes);
            cluster.restore(nodes.getLast(), common.getLast());
            Path replica = Path.of("control", "0-2");
            Folders.delete(cluster.data(nodes.getLast()).resolve(replica));
            Folders.copy(revived.resolve(replica), cluster.data(nodes.getLast()).resolve(replica));

            cluster.start(nodes);

            Set<Long> leaders = cluster.awaitSettled(3).leaderHistory().nonces();
            InProcessCluster.await(() -> reportOf(cluster, nodes.getLast()).replicas().stream()
                    .anyMatch(held -> held.nonces().containsAll(leaders)));
            assertThat(cluster.recorded()).isEqualTo(saved);
        }
    }

    @Test
    void aCandidateThatHasTheLatestLeaderButLacksAnEarlierOneIsNotHeard() throws IOException {
        try (var cluster = new InProcessCluster(root, 1)) {
            Address node = cluster.addresses().getFirst();
            cluster.kill(List.of(node));
            cluster.start(List.of(node));
            cluster.record("saved");
            long latest = cluster.awaitSettled(1).leaderHistory().latestNonce();
            InProcessCluster.await(() -> reportOf(cluster, node).watermark().nonce() == latest);

            var vote = new Request.Raft("0-0", Request.Raft.Kind.VOTE, new byte[0], Set.of(latest));

            assertThatThrownBy(() -> cluster.send(node, vote).join())
                    .hasMessageContaining("the candidate lacks entries");
        }
    }

    private static List<Path> stopAndBackUp(InProcessCluster cluster) throws IOException {
        cluster.kill(cluster.addresses());
        List<Path> backups = new ArrayList<>();
        for (Address node : cluster.addresses()) {
            backups.add(cluster.backUp(node));
        }
        return backups;
    }

    private static NodeReport reportOf(InProcessCluster cluster, Address node) {
        return ((Reply.NodeSurveyed)
                        cluster.send(node, new Request.SurveyNode(node, node)).join())
                .report();
    }
}
