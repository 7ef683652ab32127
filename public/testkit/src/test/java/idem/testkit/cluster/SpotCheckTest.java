package idem.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import idem.bugs.OpenBug;
import idem.cluster.ledger.Checks;
import idem.cluster.transport.ClusterConfig;
import idem.engine.frames.FaultyCore;
import idem.engine.run.RunState;
import idem.testkit.simulation.Conditions;
import idem.testkit.simulation.Subject;
import idem.testkit.simulation.Timeline;
import idem.testkit.simulation.Verdict;
import idem.testkit.simulation.Violation.Promise;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Spot checks on whole simulated nodes. The property {@code idem.trials} says how many seeds each test takes. */
@Execution(ExecutionMode.CONCURRENT)
class SpotCheckTest {
    private static final int NODES = 8;
    private static final Subject JOB = Periods.on(NODES, 1000);

    private record Caught(String faulty, String error, Set<String> replaying) {
        boolean isByItself() {
            return error.contains("a spot check on machine " + faulty);
        }
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Integer.getInteger("idem.trials", 3));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void faultsRaiseNoAlarm(long seed) {
        Verdict verdict = ClusterSimulation.onOwnThread(() -> {
            ClusterSimulation simulation = cluster(seed);
            assertThat(simulation.start()).isTrue();
            simulation.await("nothing was saved", 60 * Timeline.SECOND, () -> !simulation.client.results.isEmpty());
            new StandardFaults(simulation).strikeUntilStopped();
            return simulation.finish(() -> true);
        });

        assertThat(verdict.violations()).isEmpty();
        assertThat(verdict.coverage().counts().get("stretches replayed")).isPositive();
    }

    /** A simulated node does few operations in its time, so this one errs in far more of them than a real one would. */
    @Test
    void anyNodeThatKeepsErringFailsTheRunAndIsNamed() {
        List<Caught> all = seeds().mapToObj(SpotCheckTest::runWithFaultyNode).toList();

        assertThat(all).allMatch(caught -> RunState.disputesResults(caught.error));
        // A move replays work too, and may find the fault first.
        List<Caught> bySpotChecks = all.stream()
                .filter(caught -> !caught.error.contains("a replay sent other messages"))
                .toList();
        System.out.println("spot checks found " + bySpotChecks.size() + " of " + all.size() + ", and "
                + all.stream().filter(Caught::isByItself).count() + " of those on the faulty machine itself");
        assertThat(bySpotChecks)
                .allSatisfy(caught -> assertThat(caught.error).contains("repeated work of machine " + caught.faulty))
                .anyMatch(caught -> !caught.isByItself());
        assertThat(bySpotChecks)
                .as("a machine checks itself only while no other replays")
                .filteredOn(Caught::isByItself)
                .allSatisfy(caught -> assertThat(caught.replaying).containsExactly(caught.faulty));
    }

    @Test
    @OpenBug(name = "one-wrong-bit-is-saved", symptom = "the saved results that are wrong")
    void oneWrongBitIsNotSaved() {
        Verdict verdict = ClusterSimulation.onOwnThread(() -> {
            var simulation = new ClusterSimulation(
                    Periods.on(4, 60), Conditions.standard(4), ClusterConfig.USUAL_DIRECT_UP_TO, 1);
            simulation.checks = Checks.SPOT;
            var products = new AtomicLong();
            FaultyCore.errAs(product -> products.incrementAndGet() == 500 ? product ^ 1 : product);
            var faulty = FaultyCore.load(simulation.world.layout.submission().plan());
            simulation.world.servers.forEach(server -> server.faultyProgram = faulty);
            assertThat(simulation.start()).isTrue();
            return simulation.finish(() -> true);
        });

        assertThat(verdict.violations())
                .as("the saved results that are wrong")
                .noneMatch(violation -> violation.promise() == Promise.P1);
    }

    private static Caught runWithFaultyNode(long seed) {
        return ClusterSimulation.onOwnThread(() -> {
            ClusterSimulation simulation = cluster(seed);
            var products = new AtomicLong();
            FaultyCore.errAs(product -> products.incrementAndGet() % 500 == 0 ? product ^ 1 : product);
            simulation.world.servers.get((int) seed % NODES).faultyProgram =
                    FaultyCore.load(simulation.world.layout.submission().plan());
            assertThat(simulation.start()).isTrue();
            while (simulation.client.stopped().isEmpty()) {
                simulation.world.timeline.step();
            }
            return new Caught(
                    "host" + seed % NODES,
                    simulation.client.stopped().orElseThrow().error(),
                    simulation.world.replaying);
        });
    }

    private static ClusterSimulation cluster(long seed) {
        var simulation = new ClusterSimulation(JOB, Conditions.standard(NODES), ClusterConfig.USUAL_DIRECT_UP_TO, seed);
        simulation.checks = Checks.SPOT;
        return simulation;
    }
}
