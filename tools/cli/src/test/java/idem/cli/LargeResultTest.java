package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.transport.Sha256;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The program of {@code bench/large-result}, at a size that still exceeds each node's heap. */
@Timeout(300)
class LargeResultTest {
    private static final String NAME = "noise/all.bin";

    @TempDir
    Path folder;

    @Test
    void aResultLargerThanANodesHeapIsSavedFetchedAndVerified() throws Exception {
        Path classes = Files.createDirectory(folder.resolve("classes"));
        Path jar = folder.resolve("noise.jar");
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(
                                null,
                                null,
                                null,
                                "-proc:none",
                                "-d",
                                classes.toString(),
                                "../../bench/large-result/Noise.java"))
                .isZero();
        Jars.pack(classes, "", jar);
        Path cluster = folder.resolve("cluster");

        succeed(
                "run",
                jar,
                "--set",
                "mib=200",
                "--nodes",
                2,
                "--heap",
                "160m",
                "--keep",
                cluster,
                "--out",
                folder.resolve("run"));
        succeed("verify", jar, "--complete", "--fast", "--out", folder.resolve("run"));
        succeed("reference", jar, "--set", "mib=200", "--fast", "--out", folder.resolve("reference"));
        succeed("results", "--data", cluster, "--out", folder.resolve("offline"));

        Path expected = folder.resolve("reference").resolve(NAME);
        assertThat(expected).hasSize(200 << 20);
        assertThat(Sha256.of(expected))
                .isEqualTo(Sha256.of(folder.resolve("run").resolve(NAME)))
                .isEqualTo(Sha256.of(folder.resolve("offline").resolve(NAME)));
    }

    private static void succeed(Object... arguments) {
        Invocation done = Invocation.of(arguments);
        assertThat(done.exitCode()).as(done.out() + done.err()).isZero();
    }
}
