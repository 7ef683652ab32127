package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class HalfDoneTasksTest {
    @Test
    @Timeout(400)
    void tasksThatFitInTurnFinishThoughACheckpointHasThemAllHalfDone(@TempDir Path folder) throws IOException {
        Path jar = folder.resolve("awaited.jar");
        Jars.pack(Path.of("target/test-classes"), "idem/samples/AwaitedTasks", jar);

        var run = Invocation.of(
                "run", jar, "--set=grows=1", "--out", folder.resolve("out"), "--nodes=1", "--heap=256m", "--cores=1");

        assertThat(run.exitCode()).as(run.err()).isZero();
    }
}
