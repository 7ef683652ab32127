package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.client.KnownNodes;
import idem.cluster.node.Node;
import idem.cluster.node.NodeSettings;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.FreePorts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecoverKnownNodesTest {
    @Test
    void aRecoveryAsksANodeThatOnlyTheClustersFolderKnows(@TempDir Path root) throws IOException {
        List<Address> nodes = FreePorts.onLoopback(2);
        Address later = nodes.getLast();
        Path folder = root.resolve("cluster");
        assertThat(Invocation.of("cluster", "init", "--cluster", folder, nodes.getFirst())
                        .exitCode())
                .isZero();
        ClusterConfig config = ClusterConfig.load(folder);
        new KnownNodes(folder, config).add(nodes);

        try (var _ = Node.start(new NodeSettings(config, later, "later", root.resolve("data"), 1, false, false))) {
            Invocation survey = Invocation.of("cluster", "recover", "--dry-run", "--cluster", folder);

            assertThat(survey.out()).as(survey.err()).contains("nodes that answered: " + later);
        }
    }
}
