package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.transport.Build;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the tests in {@code public/python/tests} against a real cluster. */
class PythonClientTest {
    private static final Path PACKAGE = Path.of("../../public/python").toAbsolutePath();

    @TempDir
    Path folder;

    @Test
    void itsOwnTestsPass() throws Exception {
        try (var fixture = ClientFixture.start(folder)) {
            Shell ran = Shell.run(
                    folder,
                    Map.of(
                            "PYTHONPATH", PACKAGE.toString(),
                            "IDEM_CLUSTER", fixture.cluster().folder().toString(),
                            "TEST_COMMAND", fixture.command().toString(),
                            "TEST_JAR", fixture.jar().toString(),
                            "TEST_PIDS", fixture.pids().toString()),
                    "exec python3 -B -m unittest discover --verbose --start-directory \"$PYTHONPATH/tests\"",
                    Duration.ofMinutes(15));
            System.out.println(ran.output());

            assertThat(ran.exitCode()).as(ran.output()).isZero();
            assertThat(ran.output()).containsPattern("Ran [1-9]\\d* tests");
        }
    }

    @Test
    void itHasThisReleasesVersion() {
        assertThat(PACKAGE.resolve("pyproject.toml")).content().contains("\nversion = \"" + Build.version() + "\"\n");
    }
}
