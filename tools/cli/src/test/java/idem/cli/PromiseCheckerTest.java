package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the judge in {@code testing/promises} on the records of real audits. */
class PromiseCheckerTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"sound", "upgraded"})
    void aSoundRecordPassesAndEveryMistakeThatIsPlantedInItIsNoticed(String record) throws Exception {
        Shell ran = check(record, "cat", "--plant");

        assertThat(ran.exitCode()).as(ran.output()).isZero();
        assertThat(ran.output()).contains("noticed, as P1", "broken=none").doesNotContain("MISSED");
    }

    @Test
    void tooFewDeletionsAreNeitherAPassNorABreach() throws Exception {
        Shell ran = check("sound", "sed 1s/lost_state/deleted_runs/", "");

        assertThat(ran.exitCode()).as(ran.output()).isEqualTo(2);
        assertThat(ran.output()).contains("broken=none", "could not tell: too few deletions");
    }

    private Shell check(String record, String filter, String options) throws Exception {
        return Shell.run(
                folder,
                Map.of(
                        "CHECKER",
                        Path.of("../../testing/promises").toAbsolutePath().toString()),
                "gunzip <\"$CHECKER/%s-record.jsonl.gz\" | %s >record && \"$CHECKER/audit\" --check record %s"
                        .formatted(record, filter, options));
    }
}
