package idem.cluster.disks;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.node.NodeRunner;
import idem.cluster.node.NodeSettings;
import idem.cluster.node.Recoveries;
import idem.cluster.recovery.Recovery;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
public class FullAtARecoveryTest {
    private static final String STOPPED = "why the node stopped";

    @Test
    @Timeout(240)
    void aNodeWithAFullDiskFollowsItsFirstRecovery(@TempDir Path folder) throws Exception {
        Shim.run(folder, FullAtARecoveryTest.class);
    }

    public static void main(String[] arguments) throws Exception {
        try (Site site = new Site(2, (_, _) -> 0)) {
            site.found();
            site.stop(0);
            site.stop(1);
            site.start(0);
            site.awaitListening();
            try (Recovery recovery = Recoveries.survey(site.config, List.of())) {
                recovery.carryOut(0);
            }

            site.disks.get(1).keepFull();

            try (var node = NodeRunner.start(
                    new NodeSettings(site.config, site.addresses.get(1), "full", site.data(1), 1, false, false))) {
                while (!node.refusal().isDone() && site.client.status().live().size() < 2) {
                    Thread.sleep(50);
                }
                assertThat(node.refusal().getNow("")).as(STOPPED).isEmpty();
            }
        }
    }
}
