package idem.cluster.node.disk;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OldSpillsTest {
    private static final ClusterConfig CONFIG = ClusterConfig.onLoopback(List.of(Address.loopback(1)));

    @ParameterizedTest
    @ValueSource(ints = {7, 10})
    void aFolderInWhichAnEarlierBuildLeftMessagesOpensWithoutThem(int format, @TempDir Path root) throws IOException {
        DataFolder.Identity identity;
        try (var data = new DataFolder(root, CONFIG)) {
            identity = data.identity();
        }
        for (String suffix : List.of("", ".mirror")) {
            Files.move(
                    root.resolve("format-" + FolderFormat.CURRENT + suffix), root.resolve("format-" + format + suffix));
        }
        Path spills = Files.createDirectory(root.resolve("spill"));
        Files.write(spills.resolve("1"), new byte[4096]);

        try (var data = new DataFolder(root, CONFIG)) {
            assertThat(data.identity()).isEqualTo(identity);
        }

        assertThat(spills).doesNotExist();
    }
}
