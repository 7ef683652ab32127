package idem.cluster.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Fills a real file system that has few inodes, in a mount namespace of its own. */
class FreeSpaceTest {
    private static final int INODES = 800;

    @TempDir
    Path root;

    @Test
    void smallResultsLeaveInodesForTheControlGroup() throws Exception {
        assumeTrue(onASmallDisk("true").waitFor() == 0, "this user can't mount");

        Process filling = onASmallDisk(
                Path.of(System.getProperty("java.home"), "bin/java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                FreeSpaceTest.class.getName(),
                root.toString());

        String output = filling.inputReader().readAllAsString();
        assertThat(filling.waitFor()).as(output).isZero();
    }

    public static void main(String[] arguments) throws IOException {
        Path disk = Path.of(arguments[0]);
        var folder = new BlobFolder(disk.resolve("blobs"), System::nanoTime);
        assertThatThrownBy(() -> {
                    for (int result = 0; result < INODES; result++) {
                        byte[] bytes = String.valueOf(result).getBytes(StandardCharsets.UTF_8);
                        folder.write(Content.of(new RetentionClass.Durable(), bytes)
                                .writes(1)
                                .iterator()
                                .next());
                    }
                })
                .isInstanceOf(IOException.class);

        for (int file = 0; file < 50; file++) {
            Files.createFile(disk.resolve("log-" + file));
        }
        assertThat(BlobStore.isFull(folder.freeBytes())).isTrue();
    }

    private Process onASmallDisk(String... command) throws IOException {
        String mount = "mount -t tmpfs -o size=256m,nr_inodes=" + INODES + " none \"$0\" && exec \"$@\"";
        return new ProcessBuilder(Stream.concat(
                                Stream.of(
                                        "env",
                                        "unshare",
                                        "--map-root-user",
                                        "--mount",
                                        "sh",
                                        "-c",
                                        mount,
                                        root.toString()),
                                Stream.of(command))
                        .toList())
                .redirectErrorStream(true)
                .start();
    }
}
