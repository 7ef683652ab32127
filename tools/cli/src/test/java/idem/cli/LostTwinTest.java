package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Faults that strike when a run has been accepted, and its twin has not. */
class LostTwinTest {
    @TempDir
    Path folder;

    @BeforeEach
    void startCluster() {
        ask("cluster", "init", "--nodes", 1, "--confirm");
        assertThat(ask("cluster", "up", "--heap", "256m").exitCode()).isZero();
        assertThat(ask("cluster", "add", "--twin").exitCode()).isZero();
    }

    @AfterEach
    void stopCluster() {
        ask("cluster", "down");
    }

    @Test
    void aTwinWhoseSubmissionBreaksOffIsSubmittedAgain() throws IOException, InterruptedException {
        Process client = submit();
        awaitTwinsProcess(client).destroyForcibly();

        assertThat(client.waitFor()).as(Files.readString(folder.resolve("log"))).isZero();
    }

    @Test
    @Timeout(240)
    void aKilledClientLeavesNoRunThatCannotEnd() throws IOException, InterruptedException {
        Process client = submit();
        ProcessHandle twin = awaitTwinsProcess(client);
        client.destroyForcibly();
        twin.destroyForcibly();

        Invocation end = ask("wait", 1, "--out", folder.resolve("out"));

        assertThat(end.exitCode()).as(end.err()).isZero();
        assertThat(folder.resolve("out/hello.txt")).hasContent("Hello, world!");
        assertThat(ask("runs").out()).contains("twin of hello").doesNotContain("running");
    }

    private Process submit() throws IOException {
        return new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx256m",
                        "-XX:-OmitStackTraceInFastThrow",
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        IdemCommand.class.getName(),
                        "submit",
                        "hello",
                        "--cluster=" + folder.resolve("cluster"))
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("log").toFile())
                .start();
    }

    /** Only the start of its long command line can be seen. */
    private ProcessHandle awaitTwinsProcess(Process client) throws IOException, InterruptedException {
        while (client.isAlive()) {
            Optional<ProcessHandle> twin = client.children()
                    .filter(child -> child.info().commandLine().orElse("").contains("-Xss8m"))
                    .findAny();
            if (twin.isPresent()) {
                return twin.get();
            }
            Thread.sleep(5);
        }
        throw new IllegalStateException(Files.readString(folder.resolve("log")));
    }

    private Invocation ask(Object... arguments) {
        return Invocation.of(Stream.concat(Stream.of(arguments), Stream.of("--cluster", folder.resolve("cluster")))
                .toArray());
    }
}
