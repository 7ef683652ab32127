package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.host.HostSettings;
import idem.engine.host.RunHost;
import idem.engine.run.Course;
import idem.engine.run.Phase;
import idem.examples.stencil.Stencil;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A small program on many nodes with slow links, which is much faster on one. */
class HuddleTest {
    private static Script script(int steps, int machines, long backlogBytes, int faults) {
        var settings = new HostSettings(1, backlogBytes, Script.TUNING);
        return new Script(
                Workload.sized(Stencil.class, "width=5", "height=4", "steps=" + steps, "report_every=" + steps / 20),
                new Conditions(machines, 20, settings, MS / 500, MS / 50, 20 * MS, MS, SECOND, faults, 6 * SECOND));
    }

    private static long owners(Script script) {
        return owners(script.state().course());
    }

    static long owners(Course course) {
        return course.shards().stream()
                .map(shard -> shard.owner().node())
                .distinct()
                .count();
    }

    private static void runUntilHuddled(Script script) {
        script.runUntil(() -> script.state().committedEpoch() > 0 && owners(script) == 1);
    }

    /** Its successor begins by spreading any huddle. */
    static void restartLeader(Script script) {
        script.restart(Objects.requireNonNull(script.cluster.log.leader()).node.machine);
    }

    @Test
    void itIsSeveralTimesFasterThanOnAClusterTooSmallForThat() {
        Script large = script(3000, 20, 1 << 30, 0);
        Script small = script(3000, 6, 1 << 30, 0);
        assertThat(large.finish().violations()).isEmpty();
        assertThat(small.finish().violations()).isEmpty();
        assertThat(large.cluster.timeline.nowNs()).isLessThan(small.cluster.timeline.nowNs() / 4);
    }

    @Test
    void itSurvivesTheLossOfThatNodeAndHuddlesOnAnother() {
        Script script = script(3000, 20, 1 << 30, 0);
        runUntilHuddled(script);
        script.cluster.crash(script.machineOf("cell-0-0"));
        script.runUntil(() -> script.state().recoveries() == 1);
        assertThat(owners(script)).isGreaterThan(15);
        runUntilHuddled(script);

        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.state().phase()).isEqualTo(Phase.FINISHED);
    }

    @Test
    void itGoesOnWithoutANodeThatItHasFilledAndHuddlesNoMore() {
        Script script = script(6000, 20, 1 << 30, 0);
        runUntilHuddled(script);
        int saved = script.state().results().size();
        script.runUntilSaved(saved + 1);
        int filled = script.state().ownerOf(0);

        script.cluster.nodes.get(filled).host.outOfMemory("the heap is full");
        script.runUntil(() -> owners(script) > 1);
        restartLeader(script);
        script.runUntil(() -> script.state().results().size() >= saved + 3 || owners(script) == 1);

        assertThat(owners(script)).isGreaterThan(15);
        assertThat(script.state().course().shards())
                .noneMatch(shard -> shard.owner().node() == filled);
        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.state().phase()).isEqualTo(Phase.FINISHED);
    }

    @Test
    void aNodeThatFillsUpWhileTheRunIsBeingSpreadWithdrawsToo() {
        Script script = script(6000, 20, 1 << 30, 0);
        runUntilHuddled(script);
        RunHost host = script.cluster.nodes.get(script.state().ownerOf(0)).host;
        long shards = script.state().course().shards().size();
        restartLeader(script);
        script.runUntil(() -> owners(script) > 1 && host.counters().get("shards") < shards);

        host.outOfMemory("the heap is full");

        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.state().phase()).isEqualTo(Phase.FINISHED);
    }

    @Test
    void aRunThatFillsANodeOnceItHasBeenSpreadFails() {
        Script script = script(6000, 20, 1 << 30, 0);
        runUntilHuddled(script);
        RunHost host = script.cluster.nodes.get(script.state().ownerOf(0)).host;
        restartLeader(script);
        script.runUntil(() -> owners(script) > 1);
        int firstSpread = script.state().course().epoch();
        script.runUntil(() -> script.state().committedEpoch() > firstSpread);
        assertThat(owners(script)).isGreaterThan(1);

        host.outOfMemory("the heap is full");
        var _ = script.finish();

        assertThat(script.state().phase()).isEqualTo(Phase.FAILED);
        assertThat(script.state().error()).isEqualTo("the heap is full");
    }

    @Test
    void aRunDoesNotHuddleIfOnlyItsCheckpointsAreSmall() {
        Workload emptyTables =
                Workload.sized(Ring.class, "stops=40", "tokens=2", "laps=60", "table_words=262144", "filled=0");
        var settings = new HostSettings(1, 1 << 30, Script.TUNING);
        var script =
                new Script(emptyTables, new Conditions(20, 20, settings, MS / 500, MS / 50, 20 * MS, MS, SECOND, 0, 0));
        script.runUntil(() -> script.state().committedEpoch() > 0);
        script.runUntil(() -> owners(script) == 1 || script.state().results().size() == 6);
        assertThat(owners(script)).as("nodes that hold 80 MiB of tables").isGreaterThan(1);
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
