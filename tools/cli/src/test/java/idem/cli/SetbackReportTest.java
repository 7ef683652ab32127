package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cli.report.NodeNames;
import idem.cli.report.SetbackReport;
import idem.cluster.client.ClusterClient;
import idem.cluster.transport.ClusterConfig;
import idem.engine.trace.Setback;
import idem.engine.trace.Span;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SetbackReportTest {
    @Test
    void itNamesSlowNodesAndSaysForHowLongResultsWereWithheld(@TempDir Path folder) throws IOException {
        List<Setback> setbacks = List.of(
                new Setback(Setback.Kind.SLOW_NODE, 0, 6, 2_000_000, 7_000_000),
                new Setback(Setback.Kind.WITHHELD, Span.NO_NODE, 0, 3_000_000, 4_500_000));
        try (var node = new OneNode(folder);
                var client = ClusterClient.connect(ClusterConfig.load(node.cluster()))) {
            var names = new NodeNames(client.status());

            assertThat(String.join("\n", new SetbackReport(setbacks, names).lines(3)))
                    .containsPattern("SLOW NODES.*\n *node 0.* 2.000 +6 +5.000")
                    .containsPattern("RESULTS WITHHELD.*\n.* 1.500 +3.000 +4.500");
            assertThat(new SetbackReport(List.of(), names).lines(3)).isEmpty();
        }
    }
}
