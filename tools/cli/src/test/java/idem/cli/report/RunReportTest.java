package idem.cli.report;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.client.RunInspection;
import idem.cluster.ledger.Origin;
import idem.cluster.protocol.RunStatus;
import idem.cluster.protocol.Scheduling;
import idem.engine.ports.BlobRef;
import idem.engine.run.Phase;
import idem.engine.run.Progress;
import idem.engine.run.SkipReport;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RunReportTest {
    private static final RunStatus RUN = new RunStatus(
            1,
            "a",
            Origin.UNKNOWN,
            new BlobRef("", 0, List.of()),
            Phase.RUNNING,
            5,
            Set.of("x", "y"),
            0,
            0,
            7,
            Progress.NONE,
            "",
            null,
            "",
            List.of(3),
            0,
            0,
            Scheduling.NONE,
            "",
            SkipReport.NONE);

    @Test
    void aCheckpointsAgeIsUnknownWhileNoNodeWithShardsAnswers() {
        RunReport report = new RunReport(RunInspection.of(RUN, Map.of()));

        assertThat(report.lines()).contains("  the last checkpoint's age is unknown");
        assertThat(report.json().toString()).contains("\"checkpoint_age_seconds\":null");
    }

    @Test
    void aCountOfResultsSaysHowManyAreUnconfirmed() {
        assertThat(StatusReport.line(RUN)).contains("results: 5, of which unconfirmed: 2,");
        assertThat(StatusReport.json(RUN).toString()).contains("\"results\":5", "\"unconfirmed_results\":2");
    }
}
