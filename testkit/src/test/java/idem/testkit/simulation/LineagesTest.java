package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Chains of children, in which each keeps the next. */
class LineagesTest {
    @Test
    void chainsThatAreLetGoServeEachRequestOnceUnderAnySchedule() {
        Campaign campaign = Campaign.run(
                Workload.sized(Lineages.class).subject(),
                Integer.getInteger("idem.skip", 0),
                Integer.getInteger("idem.schedules", 40),
                Math.min(6, Runtime.getRuntime().availableProcessors()));

        assertThat(campaign.failures())
                .withFailMessage(() -> campaign.describeFailure(seed -> "-Didem.schedules=1 -Didem.skip=" + seed))
                .isEmpty();
    }
}
