package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.examples.stencil.Stencil;
import org.junit.jupiter.api.Test;

class LeaderLossTest {
    @Test
    void survivorsKeepTheCheckpointsThatALostLeaderHadCalledFor() {
        var script = new Script(
                Workload.sized(Stencil.class, "width=4", "height=4", "steps=1500", "report_every=150"), 8, 16);
        assertThat(script.reachesCallForCheckpoints()).isTrue();
        PartialCommitTest.pass(script, 3);

        script.restart(script.leader().node.machine);

        Verdict verdict = script.finish();
        assertThat(verdict.violations()).isEmpty();
        assertThat(verdict.coverage().of("epochs committed without a lost node"))
                .isOne();
    }
}
