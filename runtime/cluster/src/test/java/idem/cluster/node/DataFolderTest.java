package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.consensus.ratis.MirroredFile;
import idem.cluster.ledger.Lineage;
import idem.cluster.protocol.LogPosition;
import idem.cluster.protocol.Mark;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.Era;
import idem.engine.wire.RecordCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFolderTest {
    /** A full disk can write over the mark, but could not make it again. */
    @Test
    void aFolderThatEntersAnEraKeepsTheRoomForItsMark(@TempDir Path root) throws IOException {
        RecordCodec<Mark> marks = RecordCodec.of(Mark.class);
        try (var data = new DataFolder(root, ClusterConfig.onLoopback(List.of(Address.loopback(1))))) {
            MirroredFile.write(data.mark(), marks.encode(new Mark(new LogPosition(1, 2), 3, 4, Lineage.Point.START)));

            data.enter(Era.FIRST.next());

            assertThat(MirroredFile.read(data.mark()).map(marks::decode)).contains(Mark.NONE);
        }
    }
}
