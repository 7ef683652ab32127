package idem.cli.connection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.cluster.ledger.LeaderHistory;
import idem.cluster.ledger.Origin;
import idem.cluster.ledger.RunSerials;
import idem.cluster.ledger.Tombstones;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.CopyStatus;
import idem.cluster.protocol.Leader;
import idem.cluster.protocol.RunStatus;
import idem.cluster.protocol.Scheduling;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterGeneration;
import idem.engine.ports.BlobRef;
import idem.engine.run.Phase;
import idem.engine.run.Progress;
import idem.engine.run.SkipReport;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class SubmissionLogTest {
    private static final SubmissionLog.Submission FIRST = new SubmissionLog.Submission(1, "a".repeat(36));

    @Test
    void strikingOutLeavesTheLogOpenToThoseWhoCouldWriteIt(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("submitted"), "1 " + "a".repeat(36) + "\n");
        var shared = PosixFilePermissions.fromString("rw-rw----");
        Files.setPosixFilePermissions(file, shared);
        var log = new SubmissionLog(folder);

        log.strikeOut(log.all());

        assertThat(file).content().startsWith("lost 1 ");
        assertThat(Files.getPosixFilePermissions(file)).isEqualTo(shared);
    }

    @Test
    void aRunIsSyncedAsItIsNoted(@TempDir Path folder) throws IOException {
        Path events = folder.resolve("events.jfr");
        try (var recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            new SubmissionLog(folder).add(FIRST, new PrintWriter(new StringWriter()));
            recording.dump(events);
        }

        assertThat(RecordingFile.readAllEvents(events))
                .map(event -> Path.of(event.getString("path")).normalize())
                .contains(folder.resolve("submitted"), folder);
    }

    @Test
    void aTornLineDoesNotTakeTheNextWithIt(@TempDir Path folder) throws IOException {
        Files.writeString(folder.resolve("submitted"), "7 bbb");

        new SubmissionLog(folder).add(FIRST, new PrintWriter(new StringWriter()));

        assertThat(new SubmissionLog(folder).all()).containsExactly(FIRST);
    }

    @Test
    void aRunThatWasRenumberedIsNotToBeSubmittedAgain(@TempDir Path folder) throws IOException {
        Files.writeString(folder.resolve("submitted"), FIRST + "\n");
        var option = new RunOption();
        new CommandLine(option).parseArgs("1");
        var log = new SubmissionLog(folder);

        assertThatThrownBy(() -> option.checkAgainst(log, clusterWithTheFirstRunAs(1002)))
                .hasMessageContaining("is now run 1002")
                .hasMessageNotContaining("submit it again");
    }

    private static ClusterStatus clusterWithTheFirstRunAs(long number) {
        var plan = new BlobRef("", 0, List.of());
        var run = new RunStatus(
                number,
                FIRST.identity(),
                Origin.UNKNOWN,
                plan,
                Phase.FAILED,
                0,
                Set.of(),
                0,
                0,
                0,
                Progress.NONE,
                "",
                null,
                "",
                List.of(),
                0,
                0,
                Scheduling.NONE,
                "",
                SkipReport.NONE);
        return new ClusterStatus(
                ClusterGeneration.FIRST,
                new Leader(1, Address.loopback(1)),
                List.of(),
                List.of(),
                List.of(),
                true,
                CopyStatus.SOUND,
                List.of(run),
                RunSerials.NONE,
                number,
                List.of(),
                List.of(),
                Tombstones.NONE,
                0,
                false,
                0,
                0,
                LeaderHistory.EMPTY,
                0,
                List.of(),
                Set.of());
    }
}
