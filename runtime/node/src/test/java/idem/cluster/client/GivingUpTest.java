package idem.cluster.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.cluster.ledger.Origin;
import idem.cluster.protocol.Request;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.FreePorts;
import idem.engine.run.Phase;
import idem.engine.run.RunState;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class GivingUpTest {
    @Test
    void aPauseUsesUpHardlyAnyOfATimeLimit() {
        AtomicLong nowNs = new AtomicLong();
        AwakeDeadline deadline = new AwakeDeadline(Duration.ofSeconds(60), nowNs::get);
        nowNs.addAndGet(Duration.ofHours(1).toNanos());
        int secondsLeft = 0;
        for (; !deadline.hasPassed(); secondsLeft++) {
            nowNs.addAndGet(Duration.ofSeconds(1).toNanos());
        }
        assertThat(secondsLeft).isBetween(55, 61);
    }

    @Test
    void aSubmissionThatGetsNoAnswerIsNamedSinceItMayYetRun() throws IOException {
        var submit = new Request.Submit(
                "an-identity", Origin.UNKNOWN, RunState.stopped(Phase.CANCELLED, List.of(), null, ""));
        try (var client = ClusterClient.connect(ClusterConfig.onLoopback(FreePorts.onLoopback(1)), Duration.ZERO)) {
            assertThatThrownBy(() -> client.submitter().record(submit))
                    .isInstanceOf(UnconfirmedSubmissionException.class)
                    .hasMessageContaining("may yet run, as an-identity");
        }
    }
}
