package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class SharedTasksTest {
    @Test
    void tasksThatFitInTheHeapOnlyInTurnAreNotRunOnAllCoresAtOnce(@TempDir Path folder) throws IOException {
        Path jar = folder.resolve("large.jar");
        Jars.pack(Path.of("target/test-classes"), "idem/samples/LargeTasks", jar);
        Path out = folder.resolve("out");

        var run = Invocation.of("run", jar, "--out", out, "--nodes", 1, "--heap", "256m", "--cores", 12, "--json");

        assertThat(run.exitCode()).as(run.err()).isZero();
        assertThat(run.out()).contains("\"recoveries\":0");
        assertThat(out.resolve("total.txt")).hasContent("8200");
    }

    @Test
    void norIfAllAreAwaitedAtOnceOnOneCore(@TempDir Path folder) throws IOException {
        Path jar = folder.resolve("awaited.jar");
        Jars.pack(Path.of("target/test-classes"), "idem/samples/AwaitedTasks", jar);
        Path out = folder.resolve("out");

        var run = Invocation.of("run", jar, "--out", out, "--nodes", 1, "--heap", "256m", "--cores", 1);

        assertThat(run.exitCode()).as(run.err()).isZero();
        assertThat(out.resolve("total.txt")).hasContent(Long.toString(20L * 20_000 * 128 * 200));
    }

    @Test
    void norDoTheyFailTheRunIfTheyFollowSmallOnes(@TempDir Path folder) throws IOException {
        Path jar = folder.resolve("growing.jar");
        Jars.pack(Path.of("target/test-classes"), "idem/samples/GrowingTasks", jar);
        Path out = folder.resolve("out");

        var run = Invocation.of("run", jar, "--out", out, "--nodes", 1, "--heap", "256m", "--cores", 8);

        assertThat(run.exitCode()).as(run.err()).isZero();
        assertThat(out.resolve("total.txt")).hasContent("262000000");
    }
}
