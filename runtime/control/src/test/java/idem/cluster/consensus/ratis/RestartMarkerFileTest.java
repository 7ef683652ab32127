package idem.cluster.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.consensus.ReconfigurationMarker;
import idem.cluster.consensus.RestartMarker;
import idem.cluster.ledger.LeaderHistory;
import idem.cluster.protocol.CommitWatermark;
import idem.cluster.protocol.LogPosition;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.ClusterGeneration;
import idem.engine.wire.RecordCodec;
import idem.verifier.stored.Tag;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestartMarkerFileTest {
    public record ReleasedMemo(@Tag(1) ReconfigurationMarker growth) {}

    @Test
    void aMarkIsKeptWhereItDoesNotStopTheBuildFromBeforeAnUpgrade(@TempDir Path memory) throws IOException {
        Address here = Address.loopback(1000);
        var file =
                new RestartMarkerFile(memory, ClusterConfig.onLoopback(List.of(here)), here, ClusterGeneration.FIRST);
        var mark = new CommitWatermark(new LogPosition(1, 6), 77, 6, LeaderHistory.Point.START);
        var memo = new RestartMarker(ReconfigurationMarker.NONE, mark, null);

        file.write(memo);

        assertThat(file.read()).isEqualTo(memo);
        try (Stream<Path> files = Files.list(memory)) {
            Path shared = files.filter(path -> !path.getFileName().toString().contains("."))
                    .findAny()
                    .orElseThrow();
            assertThat(RecordCodec.of(ReleasedMemo.class).decode(SealedFile.read(shared)))
                    .isEqualTo(new ReleasedMemo(ReconfigurationMarker.NONE));
        }
        file.delete();
        assertThat(memory).isEmptyDirectory();
    }
}
