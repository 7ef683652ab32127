package idem.cluster.disks;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.node.Node;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** What is synced inside a new folder lasts only if the names of all the folders above it do. */
@EnabledOnOs(OS.LINUX)
public class NewFoldersTest {
    @Test
    void aClustersFolderAndADataFolderOutlastAPowerCut(@TempDir Path folder) throws Exception {
        Shim.run(folder, NewFoldersTest.class);
    }

    public static void main(String[] arguments) throws IOException {
        try (var disk = new FaultyDisk(Shim.folder().resolve("disk"), new AtomicBoolean(true), (_, _) -> 0)) {
            Path cluster = disk.root().resolve("etc/idem/cluster");
            Path data = disk.root().resolve("var/lib/idem/data");
            Address address = new Address("127.0.0.1", 7700);
            Node.format(ClusterConfig.create(cluster, List.of(address), false), address, data);

            disk.settleAfterPowerCut(false);

            assertThat(data.resolve("identity")).exists();
            assertThat(cluster.resolve("cluster.properties")).exists();
        }
    }
}
