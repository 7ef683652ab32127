package idem.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The properties {@code idem.nodes}, {@code idem.periods} and {@code idem.seed} choose another run, such as one of 600 nodes. */
@Execution(ExecutionMode.CONCURRENT)
class StandardFaultsTest {
    static final int NODES = Integer.getInteger("idem.nodes", 64);
    static final int PERIODS = Integer.getInteger("idem.periods", 800);
    static final long SEED = Long.getLong("idem.seed", 1);

    /**
     * It takes a quarter of the nodes, since each has far more to simulate. Its periods are quicker too, so it has
     * half as many again, or a job that lost little would be over before its sixth fault had been timed.
     */
    @Test
    void aPipelinedJobLosesLittleToEachFault() {
        FaultReport report = StandardFaults.timeOneRound(Pipeline.on(NODES / 4, PERIODS * 3 / 2), NODES / 4, SEED);
        System.out.print(report.describe());

        assertThat(report.verdict().violations()).isEmpty();
        assertThat(report.costs()).hasSizeGreaterThanOrEqualTo(6);
        assertThat(report.meanLostS()).isLessThan(2.5);
    }

    @Test
    void eachFaultGetsOneQuickVerdictAndHealthCostsLittle() {
        FaultReport report = StandardFaults.run(Periods.on(NODES, PERIODS), NODES, SEED);
        System.out.print(report.describe());

        assertThat(report.verdict().violations()).isEmpty();
        assertThat(report.costs()).hasSizeGreaterThanOrEqualTo(6).allSatisfy(cost -> {
            assertThat(cost.verdicts()).as(cost.fault()).isEqualTo(cost.fault().endsWith("reset") ? 0 : 1);
            assertThat(cost.bystanders()).as(cost.fault()).isZero();
            assertThat(cost.verdictS()).as(cost.fault()).isLessThan(1.5);
            assertThat((double) cost.mostPeers()).as(cost.fault()).isLessThanOrEqualTo(3 * Math.sqrt(NODES));
        });
        assertThat(report.meanLostS()).isLessThan(2.5);
        assertThat(report.quantile(FaultReport.Packets::health, 0.5)).isLessThan(10);
    }
}
