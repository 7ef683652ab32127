package idem.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.Checks;
import idem.cluster.ledger.RunOptions;
import idem.cluster.ledger.RunRecord;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.store.RetentionClass;
import idem.cluster.transport.ClusterConfig;
import idem.engine.frames.FaultyCore;
import idem.engine.plan.LoadedProgram;
import idem.engine.run.Phase;
import idem.engine.run.RunState;
import idem.engine.shard.Tuning;
import idem.testkit.simulation.Conditions;
import idem.testkit.simulation.Dice;
import idem.testkit.simulation.Noise;
import idem.testkit.simulation.Subject;
import idem.testkit.simulation.Timeline;
import idem.testkit.simulation.Verdict;
import idem.testkit.simulation.Violation;
import idem.testkit.simulation.Violation.Promise;
import idem.testkit.simulation.Workload;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs with twins on whole simulated nodes. The property {@code idem.trials} says how many seeds each test takes. */
@Execution(ExecutionMode.CONCURRENT)
class TwinTest {
    private static final int NODES = 8;
    private static final Subject SHORT = Periods.on(4, 60);
    private static final Subject LONG = Periods.on(4, 600);
    private static final LoadedProgram FAULTY = FaultyCore.load(
            LONG.inShards(Conditions.standard(NODES).shards()).submission().plan());

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Integer.getInteger("idem.trials", 10));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void faultsCostOnlyTime(long seed) {
        Verdict verdict = ClusterSimulation.onOwnThread(() -> {
            var dice = new Dice(seed);
            ClusterSimulation simulation = cluster(SHORT, Conditions.draw(dice).on(dice.between(6, 9)), seed);
            assertThat(simulation.start()).isTrue();
            return simulation.finish(new RandomFaults(simulation.world, simulation.client)::areOver);
        });

        assertThat(verdict.violations()).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void soDoesARollingUpgrade(long seed) {
        Verdict verdict = ClusterSimulation.onOwnThread(() -> {
            var dice = new Dice(seed);
            ClusterSimulation simulation = cluster(SHORT, Conditions.draw(dice).on(dice.between(6, 9)), seed);
            assertThat(simulation.start()).isTrue();
            simulation.await(
                    "the twin did not come",
                    60 * Timeline.SECOND,
                    () -> simulation.world.history.ledger().run(2).isPresent());
            return simulation.upgradeAndFinish(new RandomFaults(simulation.world, simulation.client));
        });

        assertThat(verdict.violations()).isEmpty();
    }

    /** A chunk that two of a twin's results share is kept only until the first is claimed. */
    @Test
    void aTwinNeedsNoChunkOfWhatItClaims() {
        int recoveries = ClusterSimulation.onOwnThread(() -> {
            Conditions standard = Conditions.standard(4);
            Conditions small =
                    standard.with(new Tuning(standard.settings().tuning().sliceNs(), 64, 1 << 10, false));
            ClusterSimulation simulation = cluster(Noise.of(1, 2, 100 << 10).subject(), small, 1);
            World world = simulation.world;
            assertThat(simulation.start()).isTrue();
            simulation.await(
                    "the twin stored no chunk",
                    60 * Timeline.SECOND,
                    () -> world.history
                            .ledger()
                            .run(2)
                            .filter(twin -> !twin.state().openChunks().isEmpty())
                            .isPresent());
            String chunk =
                    Collections.min(run(simulation, 2).state().openChunks().keySet());
            world.servers.forEach(
                    server -> server.disk.blobs.remove(new ModelDisk.Copy(chunk, new RetentionClass.Durable())));

            simulation.await(
                    "the twin claimed nothing",
                    600 * Timeline.SECOND,
                    () -> !run(simulation, 2).claims().isEmpty());
            return run(simulation, 2).state().recoveries();
        });

        assertThat(recoveries).as("the times that the twin started afresh").isZero();
    }

    /** The run keeps none of its wiring's input, so no node can wire its twin. */
    @Test
    void aRunEndsIfNeitherAClientNorANodeCanGiveItATwin() {
        boolean ended = ClusterSimulation.onOwnThread(() -> {
            ClusterSimulation simulation = cluster(SHORT, Conditions.standard(4), 1);
            long alone = submitUnwirable(simulation);

            boolean stopped = simulation.holdsWithin(
                    120 * Timeline.SECOND, () -> !run(simulation, alone).isRunning());
            assertThat(simulation.world.violations).isEmpty();
            return stopped;
        });

        assertThat(ended).as("the run without a twin has ended").isTrue();
    }

    @Test
    void butItWaitsForAClientThatIsStillWiringOne() {
        boolean waited = ClusterSimulation.onOwnThread(() -> {
            ClusterSimulation simulation = cluster(SHORT, Conditions.standard(4), 1);
            long alone = submitUnwirable(simulation);

            for (int times = 0; times < 10; times++) {
                var _ = simulation.client.ask(new Request.WiringTwin(alone), Reply.Done.class);
                if (simulation.holdsWithin(
                        15 * Timeline.SECOND, () -> !run(simulation, alone).isRunning())) {
                    return false;
                }
            }
            return true;
        });

        assertThat(waited).isTrue();
    }

    @Test
    void aRunGetsItsTwinThoughEveryNodeHasRefusedOnce() {
        RunState state = ClusterSimulation.onOwnThread(() -> {
            ClusterSimulation simulation = cluster(SHORT, Conditions.standard(4), 1);
            simulation.world.servers.forEach(server -> server.wiringsToRefuse = 1);
            long alone = submitAlone(simulation, bare -> bare.withWiringInput(List.of(bare.plan())));
            simulation.await(
                    "it did not end",
                    600 * Timeline.SECOND,
                    () -> !run(simulation, alone).isRunning());
            assertThat(simulation.world.violations).isEmpty();
            return run(simulation, alone).state();
        });

        assertThat(state.error()).isEmpty();
        assertThat(state.phase()).isEqualTo(Phase.FINISHED);
    }

    private long submitUnwirable(ClusterSimulation simulation) {
        return submitAlone(simulation, bare -> bare);
    }

    private long submitAlone(ClusterSimulation simulation, UnaryOperator<RunState> completion) {
        assertThat(simulation.start()).isTrue();
        simulation.await(
                "the first pair did not come",
                60 * Timeline.SECOND,
                () -> simulation.world.history.ledger().run(2).isPresent());
        RunRecord first = run(simulation, 1);
        RunState state = RunState.submitted(
                first.state().plan(),
                first.state().packs(),
                simulation.world.layout.submission().shards());
        var accepted = simulation.client.ask(
                new Request.Submit("alone", first.origin(), completion.apply(state)), Reply.Submitted.class);
        simulation.await("it was not accepted", 60 * Timeline.SECOND, accepted::isDone);
        long alone = accepted.join().run();
        simulation.await(
                "it stayed queued",
                600 * Timeline.SECOND,
                () -> !run(simulation, alone).isQueued());
        return alone;
    }

    /** A flip may be lost with its node before anybody has seen its effect, and the run is then right. */
    @ParameterizedTest
    @MethodSource("seeds")
    void oneWrongBitIsNeverSavedUnderTheStandardFaults(long seed) {
        ClusterSimulation.onOwnThread(() -> {
            ClusterSimulation simulation = cluster(LONG, Conditions.standard(NODES), seed);
            AtomicLong untilFlip = flipOnce(simulation.world, seed % 2 == 0);
            assertThat(simulation.start()).isTrue();
            simulation.await(
                    "it was not placed",
                    60 * Timeline.SECOND,
                    () -> simulation
                            .world
                            .history
                            .run()
                            .filter(run -> run.ownerOf(0) >= 0)
                            .isPresent());
            new StandardFaults(simulation).strikeUntilStopped();
            Verdict verdict = simulation.finish(() -> true);

            RunState run = simulation.world.history.run().orElseThrow();
            System.out.println("seed " + seed + ": " + run.phase() + " after "
                    + run.results().size() + " results and " + run.recoveries() + " recoveries; " + run.error());
            assertThat(untilFlip.get()).isNegative();
            assertThat(verdict.violations()).allMatch(violation -> violation.promise() == Promise.P5);
            assertThat(run.error()).matches("|.*(disagrees with its twin|not deterministic).*");
            return true;
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDisagreementNamesTheObjectThatErredAndAMachineOfEachSide(boolean twinErrs) {
        ClusterSimulation.onOwnThread(() -> {
            ClusterSimulation simulation = cluster(LONG, Conditions.standard(NODES), 1);
            flipOnce(simulation.world, twinErrs);
            assertThat(simulation.start()).isTrue();

            assertThat(simulation.finish(() -> true).violations())
                    .map(Violation::promise)
                    .containsExactly(Promise.P5);
            assertThat(run(simulation, 1).state().error())
                    .contains("they published different bytes as period-")
                    .containsPattern(
                            "the first object that differs is policy-\\d+ by its request \\d+, on machine host[0246] .* and on machine host[1357] ");
            assertThat(run(simulation, 2).state().phase()).isEqualTo(Phase.CANCELLED);
            return true;
        });
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void anObjectThatWasOnlySentTheDifferenceIsNotBlamed(long seed) {
        String error = ClusterSimulation.onOwnThread(() -> {
            Subject subject = Workload.sized(Subtotals.class).subject();
            ClusterSimulation simulation = cluster(subject, Conditions.standard(NODES), seed);
            LoadedProgram faulty =
                    FaultyCore.load(subject.inShards(Conditions.standard(NODES).shards())
                            .submission()
                            .plan());
            var untilFlip = new AtomicLong(simulation.world.dice.upTo(Subtotals.CLAIMS / 2));
            FaultyCore.errAs(product -> untilFlip.getAndDecrement() == 0 ? product ^ 1 : product);
            simulation.world.servers.stream()
                    .filter(server -> server.twin == (seed % 2 == 0))
                    .forEach(server -> server.faultyProgram = faulty);
            assertThat(simulation.start()).isTrue();
            var _ = simulation.finish(() -> true);
            return run(simulation, 1).state().error();
        });

        assertThat(error).contains("the first object that differs is book ");
    }

    @Test
    void norIsItIfBothSidesMoveTheCauseJustBeforeItSends() {
        anObjectThatWasOnlySentTheDifferenceIsNotBlamed(18);
    }

    @Test
    void aTwinThatIsCrowdedOutTakesItsRunBackWithIt() {
        ClusterSimulation.onOwnThread(() -> {
            ClusterSimulation simulation = underWay();
            simulation.client.submit("rival", "", RunOptions.NONE, _ -> {});
            simulation.await(
                    "no rival ran",
                    60 * Timeline.SECOND,
                    () -> run(simulation, 1).ticket().shared());
            simulation.await("nothing was requeued", 60 * Timeline.SECOND, () -> {
                boolean isFirst = run(simulation, 2).ticket().attempt() == 0;
                simulation.world.servers.stream()
                        .filter(server -> isFirst && server.twin)
                        .forEach(server -> server.node.runOutOfMemory(2));
                return !isFirst;
            });

            assertThat(run(simulation, 1).ticket()).isEqualTo(run(simulation, 2).ticket());
            assertThat(simulation.finish(() -> true).violations()).isEmpty();
            return true;
        });
    }

    @Test
    void aRunWaitsWhileItsTwinHasNoNodeAndFailsIfThatIsCancelled() {
        ClusterSimulation.onOwnThread(() -> {
            ClusterSimulation simulation = underWay();
            World world = simulation.world;
            world.servers.stream().filter(server -> server.twin).forEach(server -> world.kill(server, true));
            simulation.await(
                    "it did not say so",
                    60 * Timeline.SECOND,
                    () -> simulation.client.cluster().orElseThrow().runs().stream()
                            .anyMatch(run -> run.blockedReason().contains("--twin")));
            var _ = simulation.client.ask(new Request.Cancel(2), Reply.Done.class);
            simulation.await(
                    "it went on",
                    60 * Timeline.SECOND,
                    () -> !run(simulation, 1).isRunning());

            assertThat(world.violations).isEmpty();
            assertThat(run(simulation, 1).state().error()).isEqualTo("its twin, run 2, was stopped");
            return true;
        });
    }

    private static ClusterSimulation underWay() {
        ClusterSimulation simulation = cluster(LONG, Conditions.standard(NODES), 1);
        assertThat(simulation.start()).isTrue();
        simulation.await("nothing was saved", 60 * Timeline.SECOND, () -> !simulation.client.results.isEmpty());
        return simulation;
    }

    /** Every other machine is for twins. */
    private static ClusterSimulation cluster(Subject subject, Conditions conditions, long seed) {
        var simulation = new ClusterSimulation(subject, conditions, ClusterConfig.USUAL_DIRECT_UP_TO, seed);
        simulation.checks = Checks.CONFIRM;
        World world = simulation.world;
        for (int i = 1; i < world.servers.size(); i += 2) {
            world.servers.get(i).twin = true;
        }
        world.history.observe(entry -> entry.ledger.runs().forEach(run -> {
            boolean isOnOtherSide = entry.ledger.roster().disks().stream()
                    .filter(node -> node.who().twin() != run.isTwin())
                    .anyMatch(node ->
                            IntStream.of(run.state().execution().nodes()).anyMatch(owner -> owner == node.node()));
            if (isOnOtherSide || (run.isTwin() && !run.state().results().isEmpty())) {
                world.breach(Promise.P1)
                        .accept("run " + run.id() + " is on the other side's node, or is a twin with results");
            }
        }));
        return simulation;
    }

    /** Flips a random bit of a random product on one side, and returns the count of products that are still to come before it. */
    private static AtomicLong flipOnce(World world, boolean inTwin) {
        var untilFlip = new AtomicLong(world.dice.upTo(2_500_000));
        long bit = 1L << world.dice.between(0, 63);
        FaultyCore.errAs(product -> untilFlip.getAndDecrement() == 0 ? product ^ bit : product);
        world.servers.stream().filter(server -> server.twin == inTwin).forEach(server -> server.faultyProgram = FAULTY);
        return untilFlip;
    }

    private static RunRecord run(ClusterSimulation simulation, long id) {
        return simulation.world.history.ledger().run(id).orElseThrow();
    }
}
