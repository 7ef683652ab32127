package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cli.command.ExitCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A mistake in a file's last row is refused with its line, before any result. */
@Timeout(180)
class LateInvalidInputTest {
    @TempDir
    Path input;

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"reference", "run"})
    void anObjectRefusesItAsTheWiringWould(String command) throws IOException {
        Files.writeString(
                input.resolve("claims.csv"),
                "region,date,loss\n" + "north,2027-01-08,1\n".repeat(500) + "south,2027-01-08,n/a\n");
        Path out = folder.resolve("out");
        Invocation ran = Invocation.of(command, "rollup", "--input", input, "--set", "split_kib=1", "--out", out);

        assertThat(ran.err()).endsWith("idem: claims.csv:502: loss must be a decimal number, but is \"n/a\"\n");
        assertThat(ran.exitCode()).isEqualTo(ExitCode.BAD_USAGE_OR_INPUT);
        assertThat(out).isEmptyDirectory();
    }

    @Test
    void theMainJobsWiringChecksEveryEventThoughItKeepsNone() throws IOException {
        assertThat(Invocation.of("generate", "small", 1, input).exitCode()).isZero();
        Files.writeString(input.resolve("events.csv"), "10000,0,0,1,1,1\n", StandardOpenOption.APPEND);
        Invocation checked = Invocation.of("check", "catloss", "--input", input);

        assertThat(checked.err()).startsWith("idem: events.csv:10002: year must be at least the previous event's");
        assertThat(checked.exitCode()).isEqualTo(ExitCode.BAD_USAGE_OR_INPUT);
    }
}
