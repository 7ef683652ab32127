package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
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

    /** All but the first are what a crash, or the loss of a file, may leave. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "1 1.mirror",
                "1.mirror",
                "1 1.mirror 2",
                "1 1.mirror 2.mirror",
                "1 1.mirror 2 2.mirror",
                "1.mirror 2 2.mirror",
                "2 2.mirror",
                "2 2.mirror 3",
                "2.mirror 3 3.mirror"
            })
    void aFolderOfAnEarlierFormatIsTakenOver(String marks) throws IOException {
        DataFolder.Identity identity = folderMarked(marks);
        assertThat(new DiskReader(root).contents().unreadable()).isEmpty();

        try (var data = new DataFolder(root, CONFIG)) {
            assertThat(data.identity()).isEqualTo(identity);
            assertThat(marks()).containsExactly("format-3", "format-3.mirror");
        }
    }

    @Test
    void aFolderThatALaterBuildBeganToTakeOverIsRefused() throws IOException {
        folderMarked("3 3.mirror 4");

        assertThatThrownBy(() -> new DataFolder(root, CONFIG).close()).hasMessageContaining("in format 4");
        assertThat(marks()).containsExactly("format-3", "format-3.mirror", "format-4");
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

    private DataFolder.Identity folderMarked(String marks) throws IOException {
        try (var data = new DataFolder(root, CONFIG)) {
            for (String mark : marks()) {
                Files.delete(root.resolve(mark));
            }
            for (String mark : List.of(marks.split(" "))) {
                Files.createFile(root.resolve("format-" + mark));
            }
            return data.identity();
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
