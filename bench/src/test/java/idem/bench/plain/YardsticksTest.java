package idem.bench.plain;

import static org.assertj.core.api.Assertions.assertThat;

import idem.bench.jobs.Answers;
import idem.bench.jobs.Job;
import idem.bench.jobs.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class YardsticksTest {
    @ParameterizedTest
    @CsvSource({
        "TURNOVER, sales, 5000",
        "RALLY, rounds, 105",
        "RING, rounds, 25",
        "ARBITER, rounds, 25",
        "AUCTION, rounds, 12",
        "TRANSPOSE, rows, 5",
        "SCENARIOS, instruments, 8"
    })
    void aPlainLoopGivesTheBytesOfTheReference(Workload workload, String key, String value, @TempDir Path folder)
            throws IOException {
        Job job = workload.prepare(0, Map.of(key, value), folder.resolve("input"));
        assertThat(new Answers(folder.resolve("answers")).ofReference(job).difference(Yardsticks.run(job)))
                .isEmpty();
    }
}
