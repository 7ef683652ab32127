package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchException;

import idem.cli.command.Errors;
import idem.cli.command.ExitCode;
import idem.cluster.client.ClusterClient;
import idem.cluster.client.ResultsInput;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.FreePorts;
import idem.engine.ports.BlobRef;
import idem.engine.run.SavedResult;
import idem.examples.tally.Tally;
import idem.verifier.FolderInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class OutageInTheWiringTest {
    @Test
    void anEarlierRunsResultThatCannotBeFetchedIsNoMistakeOfTheUsers(@TempDir Path empty) throws IOException {
        var result = new SavedResult("settings.csv", new BlobRef("0".repeat(64), 10, List.of(0)));
        var err = new StringWriter();
        CommandLine command = new CommandLine(CommandLine.Model.CommandSpec.create()).setErr(new PrintWriter(err));
        try (var client =
                ClusterClient.connect(ClusterConfig.onLoopback(FreePorts.onLoopback(1)), Duration.ofSeconds(1))) {
            var input = new ResultsInput(client, List.of(result), new FolderInput(empty));

            Exception thrown = catchException(() -> Verifier.check(ProgramSource.ofClass(Tally.class), input));

            assertThat(Errors.failed(thrown, command, command.parseArgs())).isEqualTo(ExitCode.RUN_FAILED);
            assertThat(err.toString()).contains("settings.csv: ");
        }
    }
}
