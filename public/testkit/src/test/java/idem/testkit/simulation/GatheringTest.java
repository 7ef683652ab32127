package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.host.HostSettings;
import idem.engine.host.RunHost;
import idem.engine.run.ExecutionState;
import idem.engine.run.Phase;
import idem.examples.stencil.Stencil;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A small program on many nodes with slow links, which is much faster on one. */
class GatheringTest {
    static Script script(int steps, int machines, long backlogBytes, int faults) {
        var settings = new HostSettings(1, backlogBytes, Script.WITH_SHORTCUTS);
        return new Script(
                Workload.sized(Stencil.class, "width=5", "height=4", "steps=" + steps, "report_every=" + steps / 20),
                new Conditions(machines, 20, settings, MS / 500, MS / 50, 20 * MS, MS, SECOND, faults, 6 * SECOND));
    }

    static long owners(Script script) {
        return owners(script.state().execution());
    }

    static long owners(ExecutionState execution) {
        return execution.shards().stream()
                .map(shard -> shard.owner().node())
                .distinct()
                .count();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 6, 20})
    void itTakesOnlySecondsLongerThanOnOneMachine(int machines) {
        Script script = script(6000, machines, 1 << 30, 0);
        Script alone = script(6000, 1, 1 << 30, 0);

        assertThat(script.finish().violations()).isEmpty();
        assertThat(alone.finish().violations()).isEmpty();
        assertThat(script.cluster.timeline.nowNs()).isLessThan(alone.cluster.timeline.nowNs() + 5 * SECOND);
    }

    /** The slower such a run is, the fewer of its shards' ties show in any one second. */
    @ParameterizedTest
    @ValueSource(ints = {12, 50})
    void soDoesOneWhoseShardsSeldomMeetTwice(int machines) {
        assertThat(secondsOfErrands(machines, 6 * machines)).isLessThan(secondsOfErrands(1, 6 * machines) + 10);
    }

    private static long secondsOfErrands(int machines, int shards) {
        var settings = new HostSettings(1, 1 << 30, Script.WITH_SHORTCUTS);
        var script = new Script(
                Workload.sized(Errands.class),
                new Conditions(machines, shards, settings, MS / 500, MS / 50, 40 * MS, MS, SECOND, 0, 0));
        assertFinishes(script);
        return script.cluster.timeline.nowNs() / SECOND;
    }

    @Test
    void itSurvivesTheLossOfThatNodeAndGathersOnAnother() {
        Script script = script(20_000, 20, 1 << 30, 0);
        runUntilGathered(script);
        script.cluster.crash(script.machineOf("cell-0-0"));
        script.runUntil(() -> script.state().recoveries() == 1);
        assertThat(owners(script)).isGreaterThan(15);
        runUntilGathered(script);
        assertFinishes(script);
    }

    @Test
    void onceItHasFilledThatNodeTheSameLeaderDoesNotGatherItAgain() {
        Script script = runningOnOneNode();
        fill(script, script.state().ownerOf(0));
        script.runUntil(() -> owners(script) > 1);
        long untilNs = script.cluster.timeline.nowNs() + 15 * SECOND;

        script.runUntil(() -> owners(script) <= 15 || script.cluster.timeline.nowNs() > untilNs);

        assertThat(owners(script)).isGreaterThan(15);
    }

    @Test
    void itSurvivesFillingThatNodeAndAnotherOnWhichANewLeaderGathersIt() {
        Script script = runningOnOneNode();
        fill(script, script.state().ownerOf(0));
        script.runUntil(() -> owners(script) > 1);
        assertThat(owners(script)).isGreaterThan(15);

        restartLeader(script);
        script.runUntil(() -> owners(script) <= 2);
        script.runUntilSaved(script.state().results().size() + 1);
        fill(script, script.state().ownerOf(0));

        assertFinishes(script);
    }

    @Test
    void itSurvivesFillingThatNodeAgainWhileItIsBeingSpread() {
        Script script = runningOnOneNode();
        int node = script.state().ownerOf(0);
        fill(script, node);
        script.runUntil(() -> owners(script) > 1);
        fill(script, node);
        assertFinishes(script);
    }

    @Test
    void itSurvivesFillingThatNodeWhileThereIsNoLeader() {
        Script script = runningOnOneNode();
        int node = script.state().ownerOf(0);
        assertThat(Objects.requireNonNull(script.cluster.log.leader()).node.number)
                .isNotEqualTo(node);
        restartLeader(script);
        fill(script, node);
        assertFinishes(script);
    }

    @Test
    void aRunDoesNotGatherIfOnlyItsCheckpointsAreSmall() {
        Workload emptyTables =
                Workload.sized(Ring.class, "stops=40", "tokens=2", "laps=60", "table_words=262144", "filled=0");
        var settings = new HostSettings(1, 32 << 20, Script.WITH_SHORTCUTS);
        var script =
                new Script(emptyTables, new Conditions(20, 20, settings, MS / 500, MS / 50, 20 * MS, MS, SECOND, 0, 0));
        script.runUntil(() -> script.state().committedEpoch() > 0);
        script.runUntil(() -> owners(script) < 3 || script.state().results().size() == 6);
        assertThat(owners(script)).as("nodes that hold 80 MiB of tables").isGreaterThanOrEqualTo(3);
    }

    /** Returns once that node has heard of the moves, and started every shard. */
    private static Script runningOnOneNode() {
        Script script = script(20_000, 20, 1 << 30, 0);
        runUntilGathered(script);
        RunHost host = script.cluster.nodes.get(script.state().ownerOf(0)).host;
        script.runUntil(() -> host.counters().get("shards")
                == script.state().execution().shards().size());
        return script;
    }

    static void restartLeader(Script script) {
        script.restart(Objects.requireNonNull(script.cluster.log.leader()).node.machine);
    }

    static void fill(Script script, int node) {
        script.cluster.nodes.get(node).host.outOfMemory("the heap is full");
    }

    static void assertFinishes(Script script) {
        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.state().phase()).isEqualTo(Phase.FINISHED);
    }

    static void runUntilGathered(Script script) {
        script.runUntil(() -> script.state().committedEpoch() > 0 && owners(script) == 1);
    }

    @ParameterizedTest
    @CsvSource({
        "3000, 7",
        "3000, 9",
        "3000, 12",
        "3000, 17",
        "3000, 20",
        "3000, 24",
        "6000, 17",
        "6000, 18",
        "6000, 19",
        "6000, 20",
        "6000, 22",
        "6000, 24"
    })
    void itKeepsEveryPromiseUnderFaults(int steps, int machines) {
        assertThat(script(steps, machines, 1 << 22, 12).finish().violations()).isEmpty();
    }
}
