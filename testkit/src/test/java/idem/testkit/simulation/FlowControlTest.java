package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** What senders are allowed to queue, and what is left of that after a fault. */
class FlowControlTest {
    private static final String STALLS = "epochs committed, widening a stall";

    @Test
    void aSenderKeepsItsOverdraftThroughCrashes() {
        long calm = deepQueue().finish().coverage().of(STALLS);

        Script script = deepQueue();
        for (int crash = 0; crash < calm - 1; crash++) {
            long committed = script.state().committedEpoch();
            script.runUntil(() -> script.state().committedEpoch() > committed
                    && script.state().course().slackWords() > 0);
            script.restart(script.machineOf("loader"));
        }

        Verdict verdict = script.finish();
        assertThat(verdict.violations()).isEmpty();
        assertThat(verdict.coverage().of(STALLS)).isEqualTo(calm).isGreaterThan(3);
    }

    private static Script deepQueue() {
        return new Script(Workload.sized(Floods.AfterADeepQueue.class, "waiting=512", "blocks=10"), 4, 12);
    }
}
