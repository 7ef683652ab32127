package idem.cluster.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import idem.cluster.consensus.Fence;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.VoterId;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VanishedFolderTest {
    private static final Address HERE = Address.loopback(1000);
    private static final ClusterConfig CONFIG = ClusterConfig.onLoopback(List.of(HERE));

    @TempDir
    Path root;

    @Test
    void aNewReplicaDoesNotMakeADataFolderAgain() throws IOException {
        Path data = root.resolve("data");
        try (Transport transport = Transport.client(CONFIG)) {
            var disk = new VoterFolders(
                    data.resolve("control"),
                    data.resolve("mark"),
                    CONFIG,
                    new Calls(transport),
                    new PartnerFile(root, HERE, ClusterGeneration.FIRST),
                    new ReconfigurationMarkerFile(root, HERE, ClusterGeneration.FIRST),
                    new RestartMarkerFile(root, CONFIG, HERE, ClusterGeneration.FIRST));
            Files.move(data, root.resolve("elsewhere"));

            var replica = new VoterId("1-a", HERE);
            assertThatIOException()
                    .isThrownBy(() -> disk.create(replica, List.of(), Fence.closed(() -> 0), () -> {})
                            .close())
                    .withMessageContaining("has vanished");
            assertThat(data).doesNotExist();
        }
    }
}
