package idem.cli.report;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.cache.NodeCache;
import idem.cluster.ledger.Reuse;
import idem.engine.reuse.Tally;
import idem.engine.run.SkipReport;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReuseReportTest {
    @Test
    void namesAFullDiskAsTheCauseOfLittleReuse() {
        assertThat(textOf(1, 0, 1)).endsWith("no room for all of the base's work: 2");
        assertThat(textOf(0, 0, 0)).doesNotContain("room");
    }

    private static String textOf(long... cutShort) {
        return new ReuseReport(
                        new Reuse(true, "base", 1, List.of("base"), "", true),
                        SkipReport.NONE,
                        LongStream.of(cutShort)
                                .mapToObj(node -> Map.of(Tally.REUSED, 0L, NodeCache.BASES_CUT_SHORT, node))
                                .toList())
                .text();
    }
}
