package idem.cluster.health;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.Account;
import idem.cluster.ledger.Applicant;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.Standing;
import idem.cluster.transport.Address;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RollCallTest {
    private static final List<NodeRecord> LIVE = IntStream.range(0, 64)
            .mapToObj(node -> new NodeRecord(
                    node,
                    node,
                    node,
                    new Applicant(node, "", Address.loopback(1000 + node), "", 1),
                    Standing.LIVE,
                    false,
                    0,
                    Account.OPEN,
                    0))
            .toList();

    @ParameterizedTest
    @CsvSource({"5, 25", "4, 750", "0, 750"})
    void theTimeThatItTakesToAccuseNodesCountsOnlyIfTheyAreNoMinority(int answering, long usualDelayMs) {
        var rollCall = new RollCall();
        List<NodeRecord> called = rollCall.begin(LIVE, _ -> true, 0, 0);
        assertThat(called).hasSize(8);
        for (int i = 0; i < called.size(); i++) {
            rollCall.strikeOff(called.get(i).node(), i < answering, i < answering ? 25 : 750);
        }

        assertThat(rollCall.usualDelayMs(800)).isEqualTo(usualDelayMs);
    }
}
