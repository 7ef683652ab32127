package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cli.command.ExitCode;
import idem.cluster.index.ResultIndex;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Twins on node processes. The simulator's TwinTest has the faults. */
class ConfirmTest {
    @TempDir
    Path folder;

    @Test
    void aConfirmedRunHasTheReferencesResultsAndItsManifestSaysHowItWasChecked() {
        Path out = folder.resolve("out");
        Invocation run = Invocation.of(
                "run", "tangle", "--set", "seed=7", "--confirm", "--nodes", 1, "--heap", "256m", "--out", out);

        assertThat(run.exitCode()).as(run.err()).isZero();
        assertThat(folder.resolve("out.manifest")).content().containsPattern("(?m)^run \\S+ confirmed$");
        assertThat(Invocation.of("verify", "tangle", "--complete", "--out", out).exitCode())
                .isZero();
    }

    @Test
    void aClusterCanConfirmByDefaultAndATwinCanBeWiredElsewhere() throws IOException {
        ask("cluster", "init", "--nodes", 1, "--confirm");
        try {
            assertThat(ask("cluster", "up", "--heap", "256m").exitCode()).isZero();
            assertThat(ask("submit", "hello").err()).contains("idem cluster add --twin");
            assertThat(ask("submit", "hello", "--no-confirm", "--key", "plain").exitCode())
                    .isZero();
            assertThat(ask("cluster", "add", "--twin").exitCode()).isZero();
            assertThat(ask("submit", "hello", "--key", "plain").err()).contains("without --confirm");
            assertThat(ask("submit", "hello", "--twin-of", 1).err())
                    .contains("only a run that was submitted with --confirm");

            assertThat(ask("submit", "hello", "--twin-elsewhere", "--detach").out())
                    .startsWith("2");
            assertThat(ask("wait", 2, "--timeout", 3).exitCode()).isEqualTo(ExitCode.NOT_OVER);
            assertThat(ask("results", 2, "--json").out()).doesNotContain("sha256");
            assertThat(ask("submit", "tangle", "--twin-of", 2).err()).contains("another program or input");
            assertThat(ask("submit", "hello", "--twin-of", 2).out()).startsWith("3");
            assertThat(ask("submit", "hello", "--twin-of", 2).out()).startsWith("3");

            Invocation waited = ask("wait");
            assertThat(waited.exitCode()).as(waited.err()).isZero();
            assertThat(ask("results", "--json").out()).contains("\"run\":2", "sha256");
            assertThat(ask("results", 3, "--json").out()).doesNotContain("sha256");
            assertThat(ResultIndex.read(folder.resolve("cluster/node-0/data/index")))
                    .filteredOn(listed -> listed.number() == 3)
                    .as("what a disk lists of the twin")
                    .isNotEmpty()
                    .allMatch(listed -> listed.results().isEmpty());
            assertThat(ask("runs").out()).contains("twin of hello");
            assertThat(ask("submit", "hello", "--input-from", 3).err()).contains("is a twin");
            assertThat(ask("archive", 3, "--archive", folder).err()).contains("is a twin");

            Files.writeString(
                    folder.resolve("cluster/cluster.properties"), "confirm=False\n", StandardOpenOption.APPEND);
            assertThat(ask("submit", "hello").err()).contains("write true or false");
        } finally {
            ask("cluster", "down");
        }
    }

    private Invocation ask(Object... arguments) {
        return Invocation.of(Stream.concat(Stream.of(arguments), Stream.of("--cluster", folder.resolve("cluster")))
                .toArray());
    }
}
