package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.consensus.ratis.MirroredFile;
import idem.cluster.node.disk.DataFolder;
import idem.cluster.node.disk.FoundingNote;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.transport.FreePorts;
import idem.cluster.transport.Secrets;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A folder for a node's state in which an earlier version has noted a recovery. Both clusters have ids as earlier versions drew them. */
class ReusedStateTest {
    private Address address;
    private ClusterConfig recovered;
    private ClusterConfig next;

    @TempDir
    Path root;

    @TempDir
    Path state;

    @BeforeEach
    void noteARecovery() throws IOException {
        address = FreePorts.onLoopback(1).getFirst();
        recovered = new ClusterConfig(Secrets.draw(), List.of(address), null);
        next = new ClusterConfig(Secrets.draw(), List.of(address), null);
        MirroredFile.write(state.resolve("era"), "1-abc".getBytes(StandardCharsets.UTF_8));
    }

    @Test
    void thatCountsForItsOwnClusterAndNotForTheNext() throws IOException {
        assertThat(generationOfAnEmptyDisk(recovered)).hasToString("1-abc");
        assertThat(generationOfAnEmptyDisk(next)).isEqualTo(ClusterGeneration.FIRST);
        assertThat(generationOfAnEmptyDisk(recovered)).hasToString("1-abc");
    }

    @Test
    void aNoteThatAnotherClusterHasBegunShowsWhoseItIs() throws IOException {
        new FoundingNote(state, recovered).create();
        assertThat(generationOfAnEmptyDisk(next)).isEqualTo(ClusterGeneration.FIRST);

        new FoundingNote(state, next).create();
        assertThat(generationOfAnEmptyDisk(next)).isEqualTo(ClusterGeneration.FIRST);
        assertThat(generationOfAnEmptyDisk(recovered)).hasToString("1-abc");
    }

    @Test
    void aNewClusterBeginsThoughOnlyTheEarlierVersionHasUsedTheFolder() throws IOException {
        NodeSettings founder = onAnEmptyDisk(ClusterConfig.onLoopback(List.of(address)));
        Node.format(founder);

        assertThat(generationAfterStarting(founder))
                .as("the founder's generation")
                .isEqualTo(ClusterGeneration.FIRST);
    }

    private ClusterGeneration generationOfAnEmptyDisk(ClusterConfig config) throws IOException {
        return generationAfterStarting(onAnEmptyDisk(config));
    }

    private NodeSettings onAnEmptyDisk(ClusterConfig config) throws IOException {
        Path data = Files.createTempDirectory(root, "data");
        return new NodeSettings(config, address, "only", data, 1, false, false).withState(state);
    }

    private static ClusterGeneration generationAfterStarting(NodeSettings settings) throws IOException {
        Node.start(settings).close();
        try (var folder = new DataFolder(settings.data(), settings.config())) {
            return folder.generation();
        }
    }
}
