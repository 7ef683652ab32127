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

class LocalRollTest {
    @Test
    void theDataFoldersAreFoundWithoutTheKey(@TempDir Path folder) throws IOException {
        var _ = ClusterConfig.create(folder, List.of(Address.loopback(1), Address.loopback(2)), true);
        Files.delete(folder.resolve("key.pem"));

        assertThat(LocalRoll.dataFolders(folder)).hasSize(2);
    }
}
