package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.client.ClusterClient;
import idem.cluster.node.Node;
import idem.cluster.node.NodeRunner;
import idem.cluster.node.NodeSettings;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The cluster has been restored, and only its folder shows that. */
@Timeout(240)
class BeforeARecoveryTest {
    @TempDir
    Path folder;

    private final List<NodeRunner> nodes = new ArrayList<>();

    @AfterEach
    void stopNodes() throws IOException {
        for (NodeRunner node : nodes) {
            node.close();
        }
    }

    @Test
    void aDiskThatIsDownIsNotRemovedWhileTheClusterHasForgottenARun() throws Exception {
        List<Address> addresses = FreePorts.onLoopback(3);
        ClusterConfig config = found(addresses);
        Address down = addresses.getLast();
        nodes.getLast().close();
        try (ClusterClient client = ClusterClient.connect(config)) {
            while (client.status().live().size() > 2) {
                Thread.sleep(50);
            }
        }
        forgetARun();

        for (String command : List.of("drain", "remove")) {
            Invocation refused = Invocation.of("cluster", command, down, "--cluster", cluster());
            assertThat(refused.exitCode()).as(command).isOne();
            assertThat(refused.err()).contains("has forgotten", "--lost");
        }
        assertThat(Invocation.of("cluster", "remove", down, "--lost", "--cluster", cluster())
                        .exitCode())
                .isZero();
    }

    private ClusterConfig found(List<Address> addresses) throws Exception {
        ClusterConfig config = ClusterConfig.create(cluster(), addresses, false);
        for (Address address : addresses) {
            Path data = folder.resolve("data-" + address.port());
            Node.format(config, address, data);
            nodes.add(NodeRunner.start(new NodeSettings(config, address, address.toString(), data, 1, false, false)));
        }
        try (ClusterClient client = ClusterClient.connect(config)) {
            client.awaitMembers(addresses.size());
        }
        return config;
    }

    private void forgetARun() throws IOException {
        Files.writeString(cluster().resolve("submitted"), "1 " + UUID.randomUUID() + "\n");
    }

    private Path cluster() {
        return folder.resolve("cluster");
    }
}
