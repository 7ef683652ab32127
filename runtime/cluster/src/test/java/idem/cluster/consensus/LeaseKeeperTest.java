package idem.cluster.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.consensus.ratis.GrowthFile;
import idem.cluster.consensus.ratis.MemoFile;
import idem.cluster.consensus.ratis.PartnerFile;
import idem.cluster.consensus.ratis.SeatFolders;
import idem.cluster.ledger.Lineage;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.LogPosition;
import idem.cluster.protocol.Mark;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.Era;
import idem.cluster.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeaseKeeperTest {
    private static final Address HERE = Address.loopback(1000);
    private static final ClusterConfig CONFIG = ClusterConfig.onLoopback(List.of(HERE));
    private static final LogPosition LOGGED = new LogPosition(1, 6);

    @TempDir
    Path root;

    @TempDir
    Path memory;

    @Test
    void aLeaseFromJustBeforeTheDisksFirstMarkStillCounts() throws IOException {
        SeatFolders.format(root, CONFIG, HERE);
        try (Transport transport = Transport.client(CONFIG)) {
            var disk = new SeatFolders(
                    root,
                    root.resolve("mark"),
                    CONFIG,
                    new Calls(transport),
                    new PartnerFile(root, HERE, Era.FIRST),
                    new GrowthFile(root, HERE, Era.FIRST),
                    new MemoFile(memory, CONFIG, HERE, Era.FIRST));
            String seat = disk.found().getFirst();
            var floor = new Fence.Floor(1, LOGGED);
            var mark = new DiskMark(disk, transport.loop());
            new LeaseKeeper(disk, mark).promised(seat, floor);
            long renewedNs = disk.lease().renewedNs();

            mark.raiseAndSync(new Mark(LOGGED, 77, 6, Lineage.Point.START));

            assertThat(new LeaseKeeper(disk, new DiskMark(disk, transport.loop())).floorOf(seat))
                    .contains(floor);
            assertThat(disk.lease().renewedNs()).isEqualTo(renewedNs);
        }
    }
}
