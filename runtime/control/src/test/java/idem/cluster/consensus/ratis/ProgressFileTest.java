package idem.cluster.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.consensus.ReconfigurationMarker;
import idem.cluster.ledger.LeaderHistory;
import idem.cluster.protocol.CommitWatermark;
import idem.cluster.protocol.LogPosition;
import idem.cluster.protocol.NotedProgress;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterGeneration;
import idem.engine.wire.RecordCodec;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class ProgressFileTest {
    private static final LogPosition POSITION = new LogPosition(3, 40);
    private static final CommitWatermark MARK = new CommitWatermark(POSITION, 77, 30, LeaderHistory.Point.START);
    private static final Address NODE = Address.loopback(1000);

    @TempDir
    Path root;

    @Test
    void aNoteOfFormat9StillCounts() throws IOException {
        MirroredFile.write(
                root.resolve("progress-0-0-127.0.0.1_1000"),
                RecordCodec.of(LogPosition.class).encode(POSITION));

        assertThat(fileIn(root, null).read().watermark().log()).isEqualTo(POSITION);
    }

    /** A limit on the size of files stands for a disk that has no further block. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void aNoteThatCannotGrowIsKeptWithoutItsLeaders() throws Exception {
        Process writer = new ProcessBuilder(
                        "bash",
                        "-c",
                        "ulimit -f 4 && exec \"$@\"",
                        "-",
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-XX:-UsePerfData",
                        "-cp",
                        System.getProperty("java.class.path"),
                        getClass().getName(),
                        root.toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(writer.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(writer.waitFor()).as(output).isZero();
        assertThat(fileIn(root, null).read().watermark()).isEqualTo(MARK);
    }

    public static void main(String[] folder) throws IOException {
        Set<Long> nonces = new Random(1).longs(1000).boxed().collect(Collectors.toSet());
        fileIn(Path.of(folder[0]), null).write(new NotedProgress(MARK, nonces));
    }

    @Test
    void theFirstNoteOfAnyGenerationGoesIntoFilesThatWereMadeBefore() throws IOException {
        fileIn(root, null).keepRoom();
        List<Object> before = inodesOf("*");

        new ProgressFile(root, null, NODE, ClusterGeneration.FIRST.next()).write(new NotedProgress(MARK, Set.of()));

        assertThat(inodesOf("progress-*")).hasSize(2).isSubsetOf(before);
    }

    /** Even root can't write to a folder that is missing. */
    @Test
    void aNoteGoesToTheSpareFolderAndIsStillFoundOnceTheUsualOneCanBeWritten() throws IOException {
        Path usual = root.resolve("cluster");
        Path spare = root.resolve("home/.cache");
        var note = new NotedProgress(MARK, Set.of(77L));
        var file = fileIn(usual, spare);

        assertThat(file.isPermitted()).isTrue();
        file.write(note);

        assertThat(fileIn(Files.createDirectory(usual), spare).read()).isEqualTo(note);
    }

    /** Even root can't delete a folder that is not empty, as the first copy of each note here is. */
    @Test
    void notesThatCannotBeDeletedAreHiddenByTheSpareFolder() throws IOException {
        Path usual = Files.createDirectory(root.resolve("cluster"));
        Path spare = Files.createDirectory(root.resolve("spare"));
        fileIn(usual, null).write(new NotedProgress(MARK, Set.of()));
        fileIn(spare, null).write(new NotedProgress(MARK, Set.of()));
        new ReconfigurationMarkerFile(spare, NODE, ClusterGeneration.FIRST).write(ReconfigurationMarker.NONE);
        for (String kind : List.of("progress-mark", "growth")) {
            Path first = usual.resolve(kind + "-0-0-127.0.0.1_1000");
            Files.deleteIfExists(first);
            Files.createDirectories(first.resolve("content"));
        }

        new ReconfigurationMarkerFile(usual, spare, NODE, ClusterGeneration.FIRST).delete();

        var notes = new ReconfigurationMarkerFile(usual, spare, NODE, ClusterGeneration.FIRST);
        assertThat(notes.progress().read()).isEqualTo(NotedProgress.NONE);
        assertThat(notes.read()).isEqualTo(ReconfigurationMarker.NONE);
    }

    private static ProgressFile fileIn(Path usual, Path spare) {
        return new ProgressFile(usual, spare, NODE, ClusterGeneration.FIRST);
    }

    private List<Object> inodesOf(String pattern) throws IOException {
        List<Object> inodes = new ArrayList<>();
        try (var files = Files.newDirectoryStream(root, pattern)) {
            for (Path file : files) {
                inodes.add(Files.getAttribute(file, "fileKey"));
            }
        }
        return inodes;
    }
}
