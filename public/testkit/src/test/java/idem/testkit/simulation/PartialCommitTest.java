package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.run.ExecutionState;
import idem.engine.run.Phase;
import idem.examples.scenarios.Scenarios;
import idem.examples.stencil.Stencil;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/** A node is lost while checkpoints are being taken, and then every shard is restored from what the survivors commit. */
public class PartialCommitTest {
    private static final int MACHINES = 8;
    private static final int LOSSES = 12;

    @Test
    void theRunGoesOnFromAPartialCommit() {
        assertThat(ofRequests()).isEmpty();
        assertThat(ofValues()).isEmpty();
        assertThat(ofRandomSchedules()).isEmpty();
    }

    @Test
    void itWouldNotIfSurvivorsDidNotSealAgain() throws Exception {
        Patch never = Patch.result("idem/engine/links/Links", "hasLostReceiverSince", new InsnNode(Opcodes.ICONST_0));

        assertThat(PatchedIdem.<List<String>>run(List.of(never), PartialCommitTest.class, "ofRequests"))
                .isNotEmpty();
    }

    @Test
    void norIfTheyTrustedTheAcksOfANewOwner() throws Exception {
        Patch never = Patch.result("idem/engine/links/OutLink", "wasReplacedAfter", new InsnNode(Opcodes.ICONST_0));
        Patch always = Patch.result("idem/engine/links/Links", "hasLostReceiverSince", new InsnNode(Opcodes.ICONST_1));

        assertThat(PatchedIdem.<List<String>>run(List.of(never, always), PartialCommitTest.class, "ofRandomSchedules"))
                .isNotEmpty();
    }

    @Test
    void norIfTheyForgotFutures() throws Exception {
        Patch full = Patch.prologue(
                "idem/engine/shard/ShardImage",
                "commit",
                new InsnNode(Opcodes.ICONST_0),
                new VarInsnNode(Opcodes.ISTORE, 2));

        assertThat(PatchedIdem.<List<String>>run(List.of(full), PartialCommitTest.class, "ofRandomSchedules"))
                .isNotEmpty();
    }

    @Test
    void aRoundWhoseLayersHaveLostTheirHoldersIsAbandoned() {
        ExecutionState committed = afterManyLosses(false).state().execution();

        assertThat(committed.layersInUse()).allMatch(layer -> layer.epoch() > ExecutionState.FIRST_INCARNATION);
        assertThat(committed.shards()).allMatch(shard -> shard.checkpoint().size() <= 3);
    }

    /** The model of the store goes on writing to a node that is only suspected, so these are down. */
    @Test
    void afterManyLossesACommitHasFewLayersAndEachHasItsCopies() {
        Script script = afterManyLosses(true);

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

        assertThat(PatchedIdem.<Integer>run(List.of(never), PartialCommitTest.class, "mostLayersAfterManyLosses"))
                .as("an image, values and batches")
                .isBetween(2, 3);
    }

    public static int mostLayersAfterManyLosses() {
        return afterManyLosses(false).state().execution().shards().stream()
                .mapToInt(shard -> shard.checkpoint().size())
                .max()
                .orElseThrow();
    }

    private static Script afterManyLosses(boolean crashed) {
        var script = new Script(scenarios(40, 60), 20, 40);
        Cluster cluster = script.cluster;
        assertThat(script.reachesCallForCheckpoints()).isTrue();

        for (Machine machine : cluster.machines.subList(cluster.log.voters.size(), 17)) {
            // The reports for each epoch are still on their way when the next loss ends it.
            Machine leader = Objects.requireNonNull(cluster.log.leader()).node.machine;
            cluster.wires.slowDown(cluster.machines.getLast(), leader, 300 * Timeline.MS);
            cluster.slandered.add(machine.node);
            if (crashed) {
                cluster.crash(machine);
            }
            pass(script, 200);
        }
        assertThat(script.state().committedEpoch()).isZero();
        script.runUntil(() -> script.state().committedEpoch() > 0);

        assertThat(script.state().recoveries()).isEqualTo(12);
        return script;
    }

    public static List<String> ofRequests() {
        return violationsOf(Workload.sized(Stencil.class, "width=4", "height=4", "steps=6000", "report_every=150"));
    }

    public static List<String> ofValues() {
        return violationsOf(scenarios(12, 1500));
    }

    public static List<String> ofRandomSchedules() {
        Subject subject = Workload.sized(LargeValuesTest.Heirlooms.class).subject();
        return LongStream.range(0, 400)
                .boxed()
                .flatMap(seed -> Simulation.runRented(subject, seed).violations().stream())
                .limit(1)
                .map(Violation::toString)
                .toList();
    }

    private static Workload scenarios(int portfolios, int days) {
        return Workload.sized(Scenarios.class, "portfolios=" + portfolios, "instruments=400", "days=" + days);
    }

    private static List<String> violationsOf(Workload workload) {
        var script = new Script(workload, MACHINES, 2 * MACHINES);
        for (int loss = 0; loss < LOSSES && script.reachesCallForCheckpoints(); loss++) {
            ExecutionState called = script.state().execution();
            // Each loss finds the checkpoints at a later stage.
            pass(script, loss);
            script.restart(script.cluster.nodes.get(
                            called.nodes()[loss % called.shards().size()])
                    .machine);
            var _ = script.reaches(() -> script.state().committedEpoch() >= called.epoch());
            // In every other round the survivors live on, to act on the commit.
            if (loss % 2 == 0) {
                script.cluster.machines.forEach(script::restart);
            } else if (script.state().phase() == Phase.RUNNING) {
                script.restart(script.cluster.nodes.get(
                                script.state().ownerOf(loss % called.shards().size()))
                        .machine);
            }
        }

        Verdict verdict = script.finish();
        if (verdict.violations().isEmpty()) {
            assertThat(verdict.coverage().of("epochs committed without a lost node"))
                    .isGreaterThanOrEqualTo(LOSSES / 3);
        }
        return verdict.violations().stream().map(Violation::toString).toList();
    }

    private static void pass(Script script, int ms) {
        long untilNs = script.cluster.timeline.nowNs() + ms * Timeline.MS;
        var _ = script.reaches(() -> script.cluster.timeline.nowNs() >= untilNs);
    }
}
