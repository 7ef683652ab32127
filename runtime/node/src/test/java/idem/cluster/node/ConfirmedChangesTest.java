package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.RunStatus;
import idem.cluster.transport.Address;
import idem.engine.run.Phase;
import idem.engine.run.SavedResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** All the voters are lost the moment that a change is confirmed, and the cluster is recovered from a server that neither voted nor held a result. */
class ConfirmedChangesTest {
    @TempDir
    Path root;

    @Test
    void aHoldIsKept() throws Exception {
        try (var cluster = new InProcessCluster(root, 7)) {
            cluster.record("held");

            RunStatus run = recoverJustAfter(() -> cluster.client.hold("held", "audit"), cluster);

            assertThat(run.hold()).isEqualTo("audit");
        }
    }

    @Test
    void soIsACancel() throws Exception {
        try (var cluster = new InProcessCluster(root, 7)) {
            long endless = RunsTest.submit(cluster, RunsTest.Endless.class);
            InProcessCluster.await(() -> !cluster.client.results(endless).isEmpty());

            RunStatus run = recoverJustAfter(() -> cluster.client.cancel(endless), cluster);

            assertThat(run.phase()).isEqualTo(Phase.CANCELLED);
        }
    }

    private static RunStatus recoverJustAfter(Runnable change, InProcessCluster cluster) throws Exception {
        List<Address> voters = cluster.awaitSettled(7).voters();
        List<SavedResult> results = cluster.client.results(1);
        Address survivor = cluster.addresses().stream()
                .filter(node -> !voters.contains(node)
                        && results.stream()
                                .noneMatch(result -> Files.exists(LeavingDisksTest.copyOf(result, cluster, node))))
                .findAny()
                .orElseThrow();
        for (Address node : cluster.addresses()) {
            InProcessCluster.await(() ->
                    cluster.send(node, new Request.Inventory()).join() instanceof Reply.Inventory disk
                            && disk.contents().runs().stream()
                                    .anyMatch(run -> run.origin() != null
                                            && run.confirmed().size() == results.size()));
        }
        change.run();
        cluster.kill(cluster.addresses().stream()
                .filter(node -> !node.equals(survivor))
                .toList());
        return DeletedRunsTest.recover(cluster).runs().getFirst();
    }
}
