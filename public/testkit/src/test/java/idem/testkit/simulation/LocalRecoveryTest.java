package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.run.RunCommand;
import idem.engine.run.RunCommand.Cause;
import idem.engine.run.RunState;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The checker is shown a recovery from a dead node, which also takes the shard of one that is running. */
class LocalRecoveryTest {
    private final Script script = new Script(Workload.example("stencil"), 3, 3);
    private final Cluster cluster = script.cluster;
    private RunState placed;
    private Node running;

    @BeforeEach
    void finishTheRun() {
        script.runUntilSaved(1);
        placed = script.state();
        running = cluster.nodes.get(placed.ownerOf(1));
        assertThat(script.finish().violations()).isEmpty();
        assertThat(placed.ownerOf(0)).isNotEqualTo(running.number);
        cluster.crash(cluster.nodes.get(placed.ownerOf(0)).machine);
    }

    @Test
    void aCutExcusesThatOnlyForAWhile() {
        Machine other = cluster.addMachine();
        cluster.wires.cut(running.machine, other);
        assertThat(breaches(Cause.PLACEMENT)).hasSize(1);
        pass(7);
        cluster.wires.mend(running.machine, other);
        assertThat(breaches(Cause.PLACEMENT)).isEmpty();

        pass(15);

        assertThat(breaches(Cause.PLACEMENT)).hasSize(1);
    }

    @Test
    void soDoesASuspicion() {
        assertThat(breaches(Cause.LOST_NODE)).hasSize(1);
        cluster.slandered.add(running);
        var _ = new Detector(running, cluster).members();
        cluster.slandered.clear();
        assertThat(breaches(Cause.LOST_NODE)).isEmpty();

        pass(15);

        assertThat(breaches(Cause.LOST_NODE)).hasSize(1);
    }

    private void pass(int seconds) {
        for (long untilNs = cluster.timeline.nowNs() + seconds * SECOND; cluster.timeline.nowNs() < untilNs; ) {
            cluster.timeline.step();
        }
    }

    private List<String> breaches(Cause cause) {
        int heir = placed.ownerOf(2);
        var recovery = new RunCommand.Reassign(
                placed.execution().epoch(),
                List.of(new RunCommand.Move(0, heir, Cause.LOST_NODE), new RunCommand.Move(1, heir, cause)));
        List<String> breaches = new ArrayList<>();
        new LocalRecovery(cluster).committed(placed, recovery, placed.apply(recovery), breaches::add);
        return breaches;
    }
}
