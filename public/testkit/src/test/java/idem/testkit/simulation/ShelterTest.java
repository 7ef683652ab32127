package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.host.HostSettings;
import idem.engine.ports.Room;
import idem.engine.run.Holdup;
import idem.engine.run.Phase;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The nodes that are up take the shards of those that are away, but only as far as there is room. */
class ShelterTest {
    private static final long MIB = 1 << 20;

    /** What the other runs on a node shelter. */
    private final List<Long> neighbours = new ArrayList<>();

    @Test
    void shardsThatDoNotFitWaitUntilTheNodesAreBack() {
        long heapBytes = 8 * MIB;
        Script script = ringOf32MiB(heapBytes);

        suspectAllButTheVoters(script);
        long peakBytes = 0;
        for (int step = 0; step < 200; step++) {
            pass(script, 10 * MS);
            peakBytes = Math.max(peakBytes, Footprint.bytesOnFullestNode(script.cluster));
        }

        assertThat(peakBytes).as("bytes on the fullest node").isLessThan(heapBytes);
        assertThat(holdup(script)).map(Holdup::lack).contains(Holdup.Lack.ROOM);
        script.cluster.slandered.clear();
        GatheringTest.assertFinishes(script);
    }

    /** They take over half of each heap, which is far more than a move would ever put there. */
    @Test
    void thoseThatFitDoNotWait() {
        long heapBytes = 18 * MIB;
        Script script = ringOf32MiB(heapBytes);

        suspectAllButTheVoters(script);
        script.runUntil(() -> script.state().recoveries() > 0);
        int epoch = script.state().course().epoch();
        script.runUntil(() -> script.state().committedEpoch() >= epoch);

        assertThat(Footprint.bytesOnFullestNode(script.cluster)).isGreaterThan(heapBytes / 2);
        GatheringTest.assertFinishes(script);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRunDoesNotFailOfWhatAnotherShelters(boolean nodeReturns) {
        Script script = alone();
        int full = script.state().ownerOf(0);
        script.cluster.slandered.add(script.cluster.nodes.get(full == 3 ? 2 : 3));
        pass(script, SECOND / 2);
        neighbours.add(MIB);

        fill(script, full);
        pass(script, 5 * SECOND);

        assertThat(script.state().phase()).isEqualTo(Phase.RUNNING);
        assertThat(holdup(script)).map(Holdup::lack).contains(Holdup.Lack.ROOM);
        if (nodeReturns) {
            script.cluster.slandered.clear();
        } else {
            neighbours.clear();
        }
        GatheringTest.assertFinishes(script);
    }

    @Test
    void itStillFailsBesideARunThatSheltersNothing() {
        Script script = alone();
        neighbours.add(0L);

        fill(script, script.state().ownerOf(0));

        var _ = script.finish();
        assertThat(script.state().error()).isEqualTo("the heap is full");
    }

    private static Script ringOf32MiB(long heapBytes) {
        var script = new Script(
                Workload.sized(Ring.class, "stops=64", "tokens=1", "laps=60", "table_words=65536", "filled=1"),
                new Conditions(16, 64, HostSettings.of(1, heapBytes), MS / 10, MS, MS, MS, SECOND, 0, 0));
        script.runUntil(() -> script.state().committedEpoch() > 0);
        return script;
    }

    /** No deal could part a run of one shard. */
    private static Script alone() {
        var settings = new HostSettings(1, 1 << 30, Script.TUNING);
        var script = new Script(
                Workload.sized(Stepper.class, "rates=1"),
                new Conditions(4, 1, settings, 10 * MS, MS, MS, MS, SECOND, 0, 0));
        script.runUntilSaved(1);
        return script;
    }

    private void fill(Script script, int node) {
        script.cluster.nodes.get(node).host.useRoom(new Room() {
            @Override
            public boolean isFull() {
                return false;
            }

            @Override
            public List<Long> neighbours() {
                return neighbours;
            }
        });
        GatheringTest.fill(script, node);
    }

    private static void suspectAllButTheVoters(Script script) {
        script.cluster.machines.stream()
                .skip(script.cluster.log.voters.size())
                .forEach(machine -> script.cluster.slandered.add(machine.node));
    }

    private static Optional<Holdup> holdup(Script script) {
        return Objects.requireNonNull(script.cluster.log.leader()).holdup();
    }

    private static void pass(Script script, long durationNs) {
        Timeline timeline = script.cluster.timeline;
        for (long untilNs = timeline.nowNs() + durationNs; timeline.nowNs() < untilNs; ) {
            timeline.step();
        }
    }
}
