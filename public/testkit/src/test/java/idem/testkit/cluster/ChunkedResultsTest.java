package idem.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import idem.testkit.simulation.Campaign;
import idem.testkit.simulation.Scribes;
import idem.testkit.simulation.Subject;
import org.junit.jupiter.api.Test;

/** Random schedules of faults on whole nodes, while results are written in pieces. */
class ChunkedResultsTest {
    private static final int SCHEDULES = Integer.getInteger("idem.schedules", 40);

    @Test
    void everyScheduleKeepsEveryPromise() {
        Subject subject = Scribes.workload().subject();

        Campaign campaign = Campaign.run(
                seed -> ClusterSimulation.run(subject, 0, seed), Integer.getInteger("idem.skip", 0), SCHEDULES, 3);

        assertThat(campaign.failures())
                .as(() -> campaign.describeFailure(seed -> "seed " + seed))
                .isEmpty();
        assertThat(campaign.coverage().of("records of chunks")).isGreaterThan(SCHEDULES);
    }
}
