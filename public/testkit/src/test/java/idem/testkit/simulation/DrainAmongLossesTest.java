package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.host.HostSettings;
import idem.engine.run.RunCommand;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node is drained while the run keeps losing another shard. */
class DrainAmongLossesTest {
    private final Script script = new Script(
            Workload.sized(WithheldResultsTest.Ticker.class),
            new Conditions(7, 3, new HostSettings(1, 4 << 20, Script.TUNING), MS / 10, MS, MS, MS, SECOND, 0, 0));

    @Test
    void lossesThatComeFasterThanSearchesDoNotHoldItUp() {
        script.runUntilSaved(1);

        assertThat(isDrainedWithin(6)).isTrue();
        assertThat(script.finish().violations()).isEmpty();
    }

    private boolean isDrainedWithin(int seconds) {
        Node drained = script.machineOf("ticker").node;
        replay("talker");
        drained.draining = true;
        for (int second = 0; second < seconds; second++) {
            long untilNs = script.cluster.timeline.nowNs() + SECOND;
            script.runUntil(() -> script.cluster.timeline.nowNs() >= untilNs);
            if (IntStream.of(script.state().execution().nodes()).noneMatch(node -> node == drained.number)) {
                return true;
            }
            replay("talker");
        }
        return false;
    }

    /** A move that meets another entry has no effect, and is proposed again. */
    private void replay(String object) {
        int shard = script.shardOf(object);
        int before = script.state().execution().shards().get(shard).owner().since();
        while (script.state().execution().shards().get(shard).owner().since() == before) {
            int epoch = script.state().execution().epoch();
            var move = new RunCommand.Move(
                    shard, script.nodeWithout("talker", "listener", "ticker").number, RunCommand.Cause.PLACEMENT);
            var _ = script.leader().propose(new RunCommand.Reassign(epoch, List.of(move)));
            script.runUntil(() -> script.state().execution().epoch() > epoch);
        }
    }
}
