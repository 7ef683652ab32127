package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnwritableFolderTest {
    @Test
    void aRecoveryThatCanNotNameItsNewFoundersSaysWhichLineToAdd(@TempDir Path folder) {
        ClusterConfig config = ClusterConfig.onLoopback(List.of(Address.loopback(1)));

        String deed =
                ClusterRecoverCommand.nameNewFounders(folder.resolve("gone"), config, List.of(Address.loopback(2)));

        assertThat(deed).contains("add the line founders=" + Address.loopback(2) + "," + Address.loopback(1));
    }
}
