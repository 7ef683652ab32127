package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.links.Header;
import idem.engine.run.RunCommand;
import idem.engine.wire.PacketKind;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader has seen a value whose home is recovered, and then a third shard is. Nothing else goes from the reader to that home. */
class SightingsTest {
    private final Script script = new Script(Workload.sized(DivergenceTest.Mirror.class), 6, 3).withoutCheckpoints();

    /** Until all have agreed, the third shard may have passed on a value that nobody has compared. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHomeIsToldAgainWhatWasSeenOnlyUntilAllHaveAgreedWithItsReplay(boolean allAgree) {
        script.runUntilSaved(2);
        int home = script.shardOf("source");
        int third = 3 - home - script.shardOf("reader");
        Node bystander = recover(third);
        if (!allAgree) {
            script.cluster.wires.slowDown(bystander.machine, script.leader().node.machine, Timeline.SECOND);
        }
        recover(home);
        var batches = new AtomicInteger();
        Predicate<byte[]> lost = script.cluster.lost;
        script.cluster.lost = packet -> {
            batches.addAndGet(PacketKind.of(packet) == PacketKind.BATCH && Header.toShard(packet) == home ? 1 : 0);
            return lost.test(packet);
        };

        recover(third);

        assertThat(script.state().recoveries()).isEqualTo(3);
        assertThat(batches.get() == 0).isEqualTo(allAgree);
    }

    private Node recover(int shard) {
        List<Integer> owners = List.of(
                script.state().ownerOf(0),
                script.state().ownerOf(1),
                script.state().ownerOf(2));
        Node empty = script.cluster.running().stream()
                .filter(node -> !owners.contains(node.number) && node != script.leader().node)
                .findFirst()
                .orElseThrow();
        var move = new RunCommand.Move(shard, empty.number, RunCommand.Cause.LOST_NODE);
        var _ = script.leader()
                .propose(new RunCommand.Reassign(script.state().execution().epoch(), List.of(move)));
        long untilNs = script.cluster.timeline.nowNs() + 100 * Timeline.MS;
        script.runUntil(() -> script.cluster.timeline.nowNs() >= untilNs);
        return empty;
    }
}
