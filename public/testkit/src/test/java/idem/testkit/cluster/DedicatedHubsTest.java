package idem.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.transport.ClusterConfig;
import idem.engine.run.RunState;
import idem.testkit.simulation.Conditions;
import idem.testkit.simulation.Subject;
import idem.testkit.simulation.Timeline;
import idem.testkit.simulation.Verdict;
import idem.testkit.simulation.Workload;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The property {@code idem.hubs} makes a longer search. */
@Execution(ExecutionMode.CONCURRENT)
class DedicatedHubsTest {
    private static final int NODES = 64;

    static LongStream seeds() {
        return LongStream.range(0, Integer.getInteger("idem.hubs", 2));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aRunWhoseHubsHaveMachinesOfTheirOwnKeepsEveryPromiseUnderFaults(long seed) {
        Subject subject = Workload.sized(Funnel.class).subject();
        Verdict verdict = ClusterSimulation.onOwnThread(() -> {
            var simulation =
                    new ClusterSimulation(subject, Conditions.standard(NODES), ClusterConfig.USUAL_DIRECT_UP_TO, seed);
            History history = simulation.world.history;
            assertThat(simulation.start()).isTrue();
            assertThat(simulation.holdsWithin(
                            60 * Timeline.SECOND,
                            () -> history.run()
                                    .filter(run -> !run.results().isEmpty())
                                    .isPresent()))
                    .isTrue();
            RunState run = history.run().orElseThrow();
            assertThat(run.line().dedicated()).hasSize(3);
            assertThat(run.execution().nodes())
                    .containsOnlyOnce(IntStream.of(run.line().dedicated())
                            .map(run::ownerOf)
                            .toArray());

            int hub = run.ownerOf(run.line().dedicated()[(int) (seed % 3)]);
            Server victim = history.ledger().roster().disks().stream()
                    .filter(record -> record.node() == hub)
                    .map(record -> simulation.world.serverAt(record.address()))
                    .findAny()
                    .orElseThrow();
            simulation.world.pause(victim, 15 * Timeline.SECOND);
            return simulation.finish(new RandomFaults(simulation.world, simulation.client)::areOver);
        });

        assertThat(verdict.violations()).isEmpty();
    }
}
