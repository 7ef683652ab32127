package idem.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The pipelined job of {@link StandardFaultsTest}, at a length at which it ends near its sixth fault if it loses little. */
class ShortPipelineTest {
    @Test
    void itLosesLittleToEveryFaultThatItOutlasts() {
        FaultReport report = StandardFaults.run(
                Pipeline.on(StandardFaultsTest.NODES / 4, StandardFaultsTest.PERIODS),
                StandardFaultsTest.NODES / 4,
                StandardFaultsTest.SEED);
        System.out.print(report.describe());

        assertThat(report.verdict().violations()).isEmpty();
        assertThat(report.costs()).hasSizeGreaterThanOrEqualTo(5);
        assertThat(report.meanLostS()).isLessThan(2.5);
    }
}
