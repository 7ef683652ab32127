package idem.cluster.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.LeaderHistory;
import idem.cluster.protocol.CommitWatermark;
import idem.cluster.protocol.LogPosition;
import idem.cluster.protocol.NotedProgress;
import idem.engine.wire.RecordCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProgressFileTest {
    private static final LogPosition POSITION = new LogPosition(3, 40);

    @TempDir
    Path root;

    @Test
    void aNoteOfFormat9StillCounts() throws IOException {
        MirroredFile.write(
                root.resolve("progress-a"), RecordCodec.of(LogPosition.class).encode(POSITION));

        assertThat(new ProgressFile(root, null, "a").read().mark().log()).isEqualTo(POSITION);
    }

    /** Even root can't write to a folder that is missing. */
    @Test
    void aNoteGoesToTheSpareFolderAndIsStillFoundOnceTheUsualOneCanBeWritten() throws IOException {
        Path usual = root.resolve("cluster");
        Path spare = root.resolve("home/.cache");
        var note = new NotedProgress(new CommitWatermark(POSITION, 77, 30, LeaderHistory.Point.START), Set.of(77L));
        var file = new ProgressFile(usual, spare, "a");

        assertThat(file.isPermitted()).isTrue();
        file.write(note);

        assertThat(new ProgressFile(Files.createDirectory(usual), spare, "a").read())
                .isEqualTo(note);
    }
}
