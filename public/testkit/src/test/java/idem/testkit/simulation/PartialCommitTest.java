package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.run.ExecutionState;
import idem.engine.run.Phase;
import idem.examples.scenarios.Scenarios;
import idem.examples.stencil.Stencil;
import java.util.List;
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

    /** These save their last results among the first losses, so they owe no number of partial commits. */
    @Test
    void orEndsAmidTheLosses() {
        assertThat(violationsOf(stencil(3000), 0)).isEmpty();
        assertThat(violationsOf(scenarios(12, 60), 0)).isEmpty();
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

    public static List<String> ofRequests() {
        return violationsOf(stencil(6000), LOSSES / 3);
    }

    public static List<String> ofValues() {
        return violationsOf(scenarios(12, 1500), LOSSES / 3);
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

    static Workload scenarios(int portfolios, int days) {
        return Workload.sized(Scenarios.class, "portfolios=" + portfolios, "instruments=400", "days=" + days);
    }

    private static Workload stencil(int steps) {
        return Workload.sized(Stencil.class, "width=4", "height=4", "steps=" + steps, "report_every=150");
    }

    private static List<String> violationsOf(Workload workload, int leastPartialCommits) {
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
                    .isGreaterThanOrEqualTo(leastPartialCommits);
        }
        return verdict.violations().stream().map(Violation::toString).toList();
    }

    static void pass(Script script, int ms) {
        long untilNs = script.cluster.timeline.nowNs() + ms * Timeline.MS;
        var _ = script.reaches(() -> script.cluster.timeline.nowNs() >= untilNs);
    }
}
