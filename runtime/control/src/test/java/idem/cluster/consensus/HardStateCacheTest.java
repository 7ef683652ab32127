package idem.cluster.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.consensus.ratis.PartnerFile;
import idem.cluster.consensus.ratis.ReconfigurationMarkerFile;
import idem.cluster.consensus.ratis.RestartMarkerFile;
import idem.cluster.consensus.ratis.VoterFolders;
import idem.cluster.ledger.LeaderHistory;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.CommitWatermark;
import idem.cluster.protocol.LogPosition;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HardStateCacheTest {
    private static final Address HERE = Address.loopback(1000);
    private static final ClusterConfig CONFIG = ClusterConfig.onLoopback(List.of(HERE));
    private static final LogPosition LOGGED = new LogPosition(1, 6);

    @TempDir
    Path root;

    @TempDir
    Path memory;

    @Test
    void aLeaseFromJustBeforeTheDisksFirstMarkStillCounts() throws IOException {
        VoterFolders.format(root, CONFIG, HERE);
        try (Transport transport = Transport.client(CONFIG)) {
            var disk = new VoterFolders(
                    root,
                    root.resolve("mark"),
                    CONFIG,
                    new Calls(transport),
                    new PartnerFile(root, HERE, ClusterGeneration.FIRST),
                    new ReconfigurationMarkerFile(root, HERE, ClusterGeneration.FIRST),
                    new RestartMarkerFile(memory, CONFIG, HERE, ClusterGeneration.FIRST));
            String replica = disk.found().getFirst();
            var floor = new Fence.Floor(1, LOGGED);
            var watermark = new WatermarkStore(disk, transport.loop());
            new HardStateCache(disk, watermark).promised(replica, floor, 0);
            long renewedNs = disk.cachedHardState().renewedNs();

            watermark.raiseAndSync(new CommitWatermark(LOGGED, 77, 6, LeaderHistory.Point.START));

            assertThat(new HardStateCache(disk, new WatermarkStore(disk, transport.loop())).floorOf(replica, false))
                    .contains(floor);
            assertThat(disk.cachedHardState().renewedNs()).isEqualTo(renewedNs);
        }
    }
}
