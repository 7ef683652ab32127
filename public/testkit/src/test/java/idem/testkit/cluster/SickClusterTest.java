package idem.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.transport.ClusterConfig;
import idem.testkit.cluster.TimedRun.Trouble;
import idem.testkit.simulation.Campaign;
import idem.testkit.simulation.Conditions;
import idem.testkit.simulation.SickMachines;
import idem.testkit.simulation.Subject;
import idem.testkit.simulation.Timeline;
import idem.testkit.simulation.Workload;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Whole nodes, some on sick machines. The properties {@code idem.nodes}, {@code idem.periods} and {@code idem.seed} choose another
 * run to time, and {@code idem.schedules} makes a longer search.
 */
class SickClusterTest {
    private static final int NODES = Integer.getInteger("idem.nodes", 8);
    private static final int PERIODS = Integer.getInteger("idem.periods", 100);
    private static final long SEED = Long.getLong("idem.seed", 1);
    private static final int SCHEDULES_EACH = Integer.getInteger("idem.schedules", 1);
    private static final int THREADS = Math.min(6, Runtime.getRuntime().availableProcessors());

    @Test
    void aPipelinedJobIsTimedWithAndWithoutEachTrouble() {
        Subject subject = Pipeline.on(NODES, PERIODS);
        for (Set<Trouble> troubles : List.of(
                EnumSet.noneOf(Trouble.class),
                EnumSet.of(Trouble.STANDARD_FAULTS),
                EnumSet.of(Trouble.SICK_MACHINES),
                EnumSet.allOf(Trouble.class))) {
            TimedRun run = TimedRun.of(subject, NODES, SEED, troubles);
            System.out.println(troubles + ": " + run.pace().describe() + "\n  " + run.describeMachines());

            assertThat(run.verdict().violations()).isEmpty();
            assertThat(run.pace().firstS()).isPositive().isLessThan(run.pace().totalS());
            assertThat(run.pace().endAfterLastS()).isNotNegative();
            assertThat(run.speeds().stream().anyMatch(speed -> speed <= 0.05))
                    .isEqualTo(troubles.contains(Trouble.SICK_MACHINES));
        }
    }

    @Test
    void eachCoreIsAsSlowAsTheTimetableSaysThroughRestartsToo() {
        var simulation = new ClusterSimulation(
                Periods.on(8, 10), Conditions.standard(8), ClusterConfig.USUAL_DIRECT_UP_TO, SEED);
        World world = simulation.world;
        world.servers.forEach(server -> server.slowness = 1);
        simulation.sicken();
        assertThat(simulation.holdsWithin(Timeline.SECOND, () -> false)).isFalse();
        assertSlowedAsIn(SickMachines.BEFORE_SUBMISSION, world);

        assertThat(simulation.start()).isTrue();
        assertSlowedAsIn(0, world);

        world.servers.forEach(server -> world.kill(server, true));
        world.servers.forEach(world::boot);
        assertThat(simulation.holdsWithin(SickMachines.SPELL.toNanos(), () -> false))
                .isFalse();
        assertSlowedAsIn(1, world);
    }

    @ParameterizedTest
    @MethodSource("idem.testkit.cluster.ClusterSchedulesTest#workloads")
    void everyScheduleKeepsEveryPromise(Workload workload) {
        Subject subject = workload.subject();
        long firstSeed = Integer.toUnsignedLong(workload.toString().hashCode()) * 100_000;

        Campaign campaign =
                Campaign.run(seed -> ClusterSimulation.runSick(subject, 0, seed), firstSeed, SCHEDULES_EACH, THREADS);

        assertThat(campaign.failures()).isEmpty();
    }

    private static void assertSlowedAsIn(int spell, World world) {
        var sick = new SickMachines(world.servers.size(), SEED);
        for (int machine = 0; machine < sick.machines(); machine++) {
            Core core = Objects.requireNonNull(world.servers.get(machine).node).core;
            assertThat(core.scaled(1)).as("machine %d", machine).isEqualTo(sick.slowdown(machine, spell));
        }
    }
}
