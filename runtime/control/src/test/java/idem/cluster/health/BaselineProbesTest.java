package idem.cluster.health;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.DiskReconciliation;
import idem.cluster.ledger.NodeIdentity;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.NodeState;
import idem.cluster.transport.Address;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BaselineProbesTest {
    private static final List<NodeRecord> LIVE = IntStream.range(0, 64)
            .mapToObj(node -> new NodeRecord(
                    node,
                    node,
                    node,
                    new NodeIdentity(node, "", Address.loopback(1000 + node), "", 1),
                    NodeState.LIVE,
                    false,
                    0,
                    DiskReconciliation.OPEN,
                    0))
            .toList();

    @ParameterizedTest
    @CsvSource({"5, 32, 25", "4, 32, 750", "4, 17, 750", "4, 6, 25", "3, 6, 750", "0, 32, 750", "0, 8, 750"})
    void theTimeThatItTakesToAccuseNodesCountsOnlyIfTheyAreNoMinority(int answering, int owing, long usualDelayMs) {
        var baselineProbes = new BaselineProbes();
        List<NodeRecord> called = baselineProbes.begin(LIVE, _ -> true, 0, 0);
        assertThat(called).hasSize(8);
        for (int i = 0; i < called.size(); i++) {
            baselineProbes.strikeOff(called.get(i).node(), i < answering, owing, i < answering ? 25 : 750);
        }

        assertThat(baselineProbes.usualDelayMs(800)).isEqualTo(usualDelayMs);
    }

    @ParameterizedTest
    @CsvSource({
        "a lull, 4, 300, 775",
        "a long lull, 30, 300, 775",
        "a lighter load that lasts, 40, 300, 300",
        "the end of the overload, 4, 0, 0"
    })
    void aSlowRoundCountsThroughALullButNoLonger(String what, int rounds, long tookMs, long usualDelayMs) {
        var baselineProbes = new BaselineProbes();
        answerRound(baselineProbes, 0, 775);
        long nowMs = 775;
        for (int i = 0; i < rounds; i++) {
            answerRound(baselineProbes, nowMs, tookMs);
            nowMs += 300;
        }

        assertThat(baselineProbes.usualDelayMs(nowMs)).as(what).isEqualTo(usualDelayMs);
    }

    private static void answerRound(BaselineProbes baselineProbes, long begunMs, long tookMs) {
        baselineProbes
                .begin(LIVE, _ -> true, 0, begunMs)
                .forEach(node -> baselineProbes.strikeOff(node.node(), true, 0, begunMs + tookMs));
    }
}
