package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.run.ExecutionState;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.InsnNode;

/** Twelve of twenty nodes are lost one after another, while one round of checkpoints is under way. */
public class ManyLossesTest {
    enum Loss {
        /** Only the leader gives the node up, and the others go on writing to its disk. */
        SUSPECTED,
        SUSPECTED_BY_ALL,
        CRASHED
    }

    @Test
    void aRoundWhoseLayersHaveLostTheirHoldersIsAbandoned() {
        ExecutionState committed = afterManyLosses(Loss.SUSPECTED).state().execution();

        assertThat(committed.layersInUse()).allMatch(layer -> layer.epoch() > ExecutionState.FIRST_INCARNATION);
        assertThat(committed.shards()).allMatch(shard -> shard.checkpoint().size() <= 3);
    }

    @ParameterizedTest
    @EnumSource(names = {"SUSPECTED_BY_ALL", "CRASHED"})
    void afterManyLossesACommitHasFewLayersAndEachHasItsCopies(Loss loss) {
        Script script = afterManyLosses(loss);

        ExecutionState committed = script.state().execution();
        List<Integer> lost = script.cluster.slandered.stream()
                .map(node -> node.machine.disk.id)
                .toList();
        assertThat(committed.layersInUse())
                .allMatch(layer -> layer.epoch() > ExecutionState.FIRST_INCARNATION)
                .allMatch(layer ->
                        layer.blob().holders().stream().filter(lost::contains).count() <= 1);
        assertThat(committed.shards())
                .as("an image, values and batches")
                .allMatch(shard -> shard.checkpoint().size() <= 3);
    }

    /** On a large cluster many losses may well miss the holders, and the patch stands for that. */
    @Test
    void manyLossesBeforeOneCommitAddOnlyOneLayer() throws Exception {
        Patch never =
                Patch.result("idem/engine/coordinator/OpenEpoch", "hasFrailLayer", new InsnNode(Opcodes.ICONST_0));

        assertThat(PatchedIdem.<Integer>run(List.of(never), ManyLossesTest.class, "mostLayersAfterManyLosses"))
                .as("an image, values and batches")
                .isBetween(2, 3);
    }

    public static int mostLayersAfterManyLosses() {
        return afterManyLosses(Loss.SUSPECTED).state().execution().shards().stream()
                .mapToInt(shard -> shard.checkpoint().size())
                .max()
                .orElseThrow();
    }

    private static Script afterManyLosses(Loss loss) {
        var script = new Script(PartialCommitTest.scenarios(40, 60), 20, 40);
        Cluster cluster = script.cluster;
        cluster.shunsSlandered = loss == Loss.SUSPECTED_BY_ALL;
        assertThat(script.reachesCallForCheckpoints()).isTrue();

        for (Machine machine : cluster.machines.subList(cluster.log.voters.size(), 17)) {
            // The reports for each epoch are still on their way when the next loss ends it.
            Machine leader = Objects.requireNonNull(cluster.log.leader()).node.machine;
            cluster.wires.slowDown(cluster.machines.getLast(), leader, 300 * Timeline.MS);
            cluster.slandered.add(machine.node);
            if (loss == Loss.CRASHED) {
                cluster.crash(machine);
            }
            PartialCommitTest.pass(script, 200);
        }
        assertThat(script.state().committedEpoch()).isZero();
        script.runUntil(() -> script.state().committedEpoch() > 0);

        assertThat(script.state().recoveries()).isEqualTo(12);
        return script;
    }
}
