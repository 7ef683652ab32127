package idem.cluster.node.disk;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.consensus.ratis.MirroredFile;
import idem.cluster.ledger.LeaderHistory;
import idem.cluster.protocol.CommitWatermark;
import idem.cluster.protocol.LogPosition;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.ClusterGeneration;
import idem.engine.wire.RecordCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFolderTest {
    /** A full disk can write over the watermark, but could not make it again. */
    @Test
    void aFolderThatEntersAGenerationKeepsTheRoomForItsMark(@TempDir Path root) throws IOException {
        RecordCodec<CommitWatermark> watermarks = RecordCodec.of(CommitWatermark.class);
        try (var data = new DataFolder(root, ClusterConfig.onLoopback(List.of(Address.loopback(1))))) {
            MirroredFile.write(
                    data.watermark(),
                    watermarks.encode(new CommitWatermark(new LogPosition(1, 2), 3, 4, LeaderHistory.Point.START)));

            data.enter(ClusterGeneration.FIRST.next());

            assertThat(MirroredFile.read(data.watermark()).map(watermarks::decode))
                    .contains(CommitWatermark.NONE);
        }
    }
}
