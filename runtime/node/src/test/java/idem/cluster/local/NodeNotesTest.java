package idem.cluster.local;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeNotesTest {
    @TempDir
    Path cluster;

    @Test
    void aNodesNotesAreTakenFromTheClustersFolderOnce() throws IOException {
        Address address = Address.loopback(7001);
        ClusterConfig config = ClusterConfig.onLoopback(List.of(address));
        List<String> own = List.of(
                "partner-0-0-127.0.0.1_7001", "growth-0-0-127.0.0.1_7001.mirror", "progress-mark-1-ab-127.0.0.1_7001");
        for (String name : own) {
            Files.writeString(cluster.resolve(name), "old");
        }
        Files.writeString(cluster.resolve("growth-0-0-127.0.0.1_17001"), "another's");

        Path state = NodeNotes.prepare(cluster, config, 0, address);
        assertThat(state.toFile().list()).containsExactlyInAnyOrderElementsOf(own);
        Files.writeString(state.resolve(own.getLast()), "new");

        assertThat(NodeNotes.prepare(cluster, config, 0, address).resolve(own.getLast()))
                .hasContent("new");
    }
}
