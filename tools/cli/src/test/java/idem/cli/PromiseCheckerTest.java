package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests the judge in {@code testing/promises} on the record of a real audit. */
class PromiseCheckerTest {
    @TempDir
    Path folder;

    @Test
    void aSoundRecordPassesAndEveryMistakeThatIsPlantedInItIsNoticed() throws Exception {
        Shell ran = Shell.run(
                folder,
                Map.of(
                        "CHECKER",
                        Path.of("../../testing/promises").toAbsolutePath().toString()),
                "gunzip <\"$CHECKER/sound-record.jsonl.gz\" >record && \"$CHECKER/audit\" --check record --plant");

        assertThat(ran.exitCode()).as(ran.output()).isZero();
        assertThat(ran.output()).contains("noticed, as P1", "broken=none").doesNotContain("MISSED");
    }
}
