package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cli.report.NodeNames;
import idem.cli.report.ResultsOverTime;
import idem.cluster.client.ClusterClient;
import idem.cluster.transport.ClusterConfig;
import idem.engine.trace.ResultTrace;
import idem.engine.trace.RunTrace;
import idem.engine.trace.Span;
import idem.engine.trace.WaitKind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The dashboard's plot of results, for a run in which one of two objects lost its node and published after 6 s. */
class LostNodeMarkTest {
    private static final long SECOND_US = 1_000_000;
    private static final String MARK = "\"faults\":[{";

    @TempDir
    Path folder;

    @Test
    void aLostNodeIsMarkedIfTheLastResultWaitedForIt() throws IOException {
        assertThat(plotIfTheOtherPublishesAt(SECOND_US)).contains(MARK);
    }

    @Test
    void itIsMarkedAlsoIfAnotherResultTookLonger() throws IOException {
        assertThat(plotIfTheOtherPublishesAt(9 * SECOND_US)).as("the plot").contains(MARK);
    }

    @Test
    void andIfNoResultWaitedForItAtAll() throws IOException {
        RunTrace trace = RunTrace.EMPTY
                .withLosses(List.of(new RunTrace.Loss(7, 4 * SECOND_US)))
                .with(List.of(result("undisturbed", WaitKind.START, 0, 9 * SECOND_US)));

        assertThat(plotOf(trace)).contains(MARK + "\"ms\":4000");
    }

    private String plotIfTheOtherPublishesAt(long timeUs) throws IOException {
        return plotOf(RunTrace.EMPTY.with(List.of(
                result("undisturbed", WaitKind.START, 0, timeUs),
                result("recovered", WaitKind.FAILOVER, 5 * SECOND_US, 6 * SECOND_US))));
    }

    private String plotOf(RunTrace trace) throws IOException {
        try (var node = new OneNode(folder);
                var client = ClusterClient.connect(ClusterConfig.load(node.cluster()))) {
            return new ResultsOverTime(2, trace, new NodeNames(client.status()))
                    .json()
                    .toString();
        }
    }

    private static ResultTrace result(String name, WaitKind after, long startUs, long endUs) {
        var ran = new Span(WaitKind.RUNNING, 1, Span.NO_NODE, "Worker", name, startUs, endUs, endUs - startUs);
        return new ResultTrace(name, after, 7, startUs, List.of(ran), Map.of(), 1, endUs, endUs);
    }
}
