package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.host.HostSettings;
import idem.engine.run.BlockedReason;
import java.util.Objects;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The nodes that are up take the shards of those that are away, but only as far as there is room. */
class ShelterTest {
    private static final long MIB = 1 << 20;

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
        assertThat(blockedReason(script)).map(BlockedReason::lack).contains(BlockedReason.Lack.ROOM);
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
        int epoch = script.state().execution().epoch();
        script.runUntil(() -> script.state().committedEpoch() >= epoch);

        assertThat(Footprint.bytesOnFullestNode(script.cluster)).isGreaterThan(heapBytes / 2);
        GatheringTest.assertFinishes(script);
    }

    private static Script ringOf32MiB(long heapBytes) {
        var script = new Script(
                Workload.sized(Ring.class, "stops=64", "tokens=1", "laps=60", "table_words=65536", "filled=1"),
                new Conditions(16, 64, HostSettings.of(1, heapBytes), MS / 10, MS, MS, MS, SECOND, 0, 0));
        script.runUntil(() -> script.state().committedEpoch() > 0);
        return script;
    }

    private static void suspectAllButTheVoters(Script script) {
        script.cluster.machines.stream()
                .skip(script.cluster.log.voters.size())
                .forEach(machine -> script.cluster.slandered.add(machine.node));
    }

    private static Optional<BlockedReason> blockedReason(Script script) {
        return Objects.requireNonNull(script.cluster.log.leader()).blockedReason();
    }

    private static void pass(Script script, long durationNs) {
        Timeline timeline = script.cluster.timeline;
        for (long untilNs = timeline.nowNs() + durationNs; timeline.nowNs() < untilNs; ) {
            timeline.step();
        }
    }
}
