package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The definition, and the simulator of the engine under it. The property {@code idem.schedules} makes a longer search. */
class SickMachinesTest {
    private static final int SCHEDULES_EACH = Integer.getInteger("idem.schedules", 3);
    private static final int THREADS = Math.min(10, Runtime.getRuntime().availableProcessors());

    @ParameterizedTest
    @CsvSource({"6,2", "7,2", "64,2", "299,2", "600,6", "1000,10"})
    void oneInAHundredIsAlwaysSickAndAsManyOthersAreNewInEachSpell(int machines, int count) {
        var sick = new SickMachines(machines, 1);
        List<Integer> chronic = slowedBy(20, sick, SickMachines.BEFORE_SUBMISSION);

        assertThat(chronic).hasSize(count);
        assertThat(slowedBy(1, sick, SickMachines.BEFORE_SUBMISSION)).hasSize(machines - count);
        for (int spell = 0; spell < sick.spellsInCycle(); spell++) {
            assertThat(slowedBy(20, sick, spell)).isEqualTo(chronic);
            assertThat(slowedBy(10, sick, spell))
                    .hasSize(count)
                    .doesNotContainAnyElementsOf(slowedBy(10, sick, spell + 1))
                    .isEqualTo(slowedBy(10, sick, spell + sick.spellsInCycle()));
        }
    }

    @Test
    void theSeedChoosesTheMachines() {
        assertThat(slowedBy(20, new SickMachines(600, 1), 0))
                .isEqualTo(slowedBy(20, new SickMachines(600, 1), 0))
                .isNotEqualTo(slowedBy(20, new SickMachines(600, 2), 0));
    }

    @Test
    void aClusterWithTooFewMachinesIsRefused() {
        assertThatThrownBy(() -> new SickMachines(5, 1)).hasMessageContaining("at least 6");
    }

    @Test
    void aSickMachineHearsLateAndComputesSlowly() {
        Subject subject = Workload.example("stencil").subject();
        Conditions conditions = Conditions.calm(6, 6, Script.TUNING);
        var well = new Simulation(subject, conditions, 1);
        var sick = new Simulation(subject, conditions, 1);
        sick.sicken();

        assertThat(well.finish().violations()).isEmpty();
        assertThat(sick.finish().violations()).isEmpty();
        assertThat(sick.cluster.timeline.nowNs()).isGreaterThan(3 * well.cluster.timeline.nowNs());
    }

    @ParameterizedTest
    @MethodSource("idem.testkit.simulation.Workload#examples")
    void everyScheduleKeepsEveryPromise(Workload workload) {
        Subject subject = workload.subject();

        Campaign campaign = Campaign.run(
                seed -> Simulation.runSick(subject, seed),
                SchedulesTest.firstSeedOf(workload),
                SCHEDULES_EACH,
                THREADS);

        assertThat(campaign.failures()).isEmpty();
    }

    private static List<Integer> slowedBy(int slowdown, SickMachines sick, int spell) {
        return IntStream.range(0, sick.machines())
                .filter(machine -> sick.slowdown(machine, spell) == slowdown)
                .boxed()
                .toList();
    }
}
