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
    public record ReleasedRestartMarker(@Tag(1) ReconfigurationMarker reconfigurationMarker) {}

    @Test
    void aMarkIsKeptWhereItDoesNotStopTheBuildFromBeforeAnUpgrade(@TempDir Path memory) throws IOException {
        Address here = Address.loopback(1000);
        var file =
                new RestartMarkerFile(memory, ClusterConfig.onLoopback(List.of(here)), here, ClusterGeneration.FIRST);
        var watermark = new CommitWatermark(new LogPosition(1, 6), 77, 6, LeaderHistory.Point.START);
        var restartMarker = new RestartMarker(ReconfigurationMarker.NONE, watermark, null);

        file.write(restartMarker);

        assertThat(file.read()).isEqualTo(restartMarker);
        try (Stream<Path> files = Files.list(memory)) {
            Path shared = files.filter(path -> !path.getFileName().toString().contains("."))
                    .findAny()
                    .orElseThrow();
            assertThat(RecordCodec.of(ReleasedRestartMarker.class).decode(SealedFile.read(shared)))
                    .isEqualTo(new ReleasedRestartMarker(ReconfigurationMarker.NONE));
        }
        file.delete();
        assertThat(memory).isEmptyDirectory();
    }
}
