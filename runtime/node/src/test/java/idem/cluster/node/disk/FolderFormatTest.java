package idem.cluster.node.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.upgrade.Importer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FolderFormatTest {
    private static final ClusterConfig CONFIG = ClusterConfig.onLoopback(List.of(new Address("127.0.0.1", 7700)));

    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "4 4.mirror",
                "4 4.mirror 5",
                "4.mirror 5 5.mirror",
                "5 5.mirror 6",
                "5.mirror 6 6.mirror",
                "6 6.mirror 7",
                "6.mirror 7 7.mirror",
                "7 7.mirror 8",
                "7.mirror 8 8.mirror",
                "8 8.mirror 9",
                "8.mirror 9 9.mirror",
                "9 9.mirror 10",
                "9.mirror 10 10.mirror",
                "10 10.mirror 11",
                "10.mirror 11 11.mirror",
                "11 11.mirror 12",
                "11.mirror 12 12.mirror",
                "12 12.mirror 13",
                "12.mirror 13 13.mirror",
                "13 13.mirror 14",
                "13.mirror 14 14.mirror",
                "14 14.mirror 15",
                "14.mirror 15 15.mirror"
            })
    void aChangeOfMarksThatWasCutOffIsFinished(String marks) throws IOException {
        folderMarked(marks);
        Importer.prepareOnlyMarks(root);

        new DataFolder(root, CONFIG).close();

        assertThat(marks()).containsExactly("format-15", "format-15.mirror");
        assertThat(Importer.isUnfinished(root)).isFalse();
    }

    /** Ratis and the index make their files again, if the folder vanishes under them. */
    @Test
    void aFolderThatVanishedAndWasMadeAgainInPartIsNotTakenForAnOldOne() throws IOException {
        Files.createDirectories(DataFolder.controlIn(root).resolve("1-a"));
        DataFolder.openIndexIn(root).keepLastRun(7);

        try (var data = new DataFolder(root, CONFIG)) {
            assertThat(data.openIndex().lastRun()).isEqualTo(7);
        }
    }

    @Test
    void anotherClustersFolderKeepsItsMarks() throws IOException {
        folderMarked("4 4.mirror");

        assertThatThrownBy(() -> new DataFolder(root, ClusterConfig.onLoopback(CONFIG.founders())).close())
                .hasMessageContaining("another cluster");
        assertThat(marks()).containsExactly("format-4", "format-4.mirror");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "3 3.mirror 4 4.mirror",
                "3 3.mirror 5 5.mirror",
                "4 4.mirror 5 5.mirror",
                "5 5.mirror 6 6.mirror",
                "6 6.mirror 7 7.mirror",
                "7 7.mirror 8 8.mirror",
                "8 8.mirror 9 9.mirror",
                "9 9.mirror 10 10.mirror"
            })
    void aFolderOverWhichAnOlderBackupWasCopiedIsRefused(String marks) throws IOException {
        folderMarked(marks);

        assertThatThrownBy(() -> new DataFolder(root, CONFIG).close()).hasMessageContaining("into an empty folder");
    }

    @Test
    void aFolderWhoseRecordsAreNotOfItsEarlierFormatIsRefused() throws IOException {
        folderMarked("3 3.mirror");

        assertThatThrownBy(() -> new DataFolder(root, CONFIG).close()).hasMessageContaining("no known build wrote");
        assertThat(marks()).containsExactly("format-3", "format-3.mirror");
    }

    @Test
    void aFolderThatALaterBuildBeganToTakeOverIsRefused() throws IOException {
        folderMarked("15 15.mirror 16");

        assertThatThrownBy(() -> new DataFolder(root, CONFIG).close()).hasMessageContaining("in format 16");
        assertThat(marks()).containsExactly("format-15", "format-15.mirror", "format-16");
    }

    @Test
    void aFolderThatAnotherProcessMakesMeanwhileIsNotTakenForAnOldOne() throws IOException {
        int format = FolderFormat.of(root, folder -> {
            try (var _ = new DataFolder(folder, CONFIG)) {
                return DataFolder.hasBeenUsed(folder);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });

        assertThat(format).isEqualTo(FolderFormat.CURRENT);
    }

    private void folderMarked(String marks) throws IOException {
        try (var _ = new DataFolder(root, CONFIG)) {
            for (String mark : marks()) {
                Files.delete(root.resolve(mark));
            }
            for (String mark : List.of(marks.split(" "))) {
                Files.createFile(root.resolve("format-" + mark));
            }
        }
    }

    private List<String> marks() throws IOException {
        try (Stream<Path> files = Files.list(root)) {
            return files.map(file -> file.toFile().getName())
                    .filter(name -> name.startsWith("format-"))
                    .sorted()
                    .toList();
        }
    }
}
