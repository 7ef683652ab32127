package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Wiring;
import idem.engine.host.HostSettings;
import idem.engine.run.Phase;
import idem.engine.shard.Tuning;
import idem.testkit.simulation.TasksTest.Paced;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.MethodInsnNode;

/** A shard keeps its only task, and idle nodes have room for it. Each request to lend is mail, which goes before that task. */
public class StarvedTaskTest {
    /** The two tasks take a minute. */
    private static final long LIMIT_NS = 180 * SECOND;

    private static final String QUEUE = "idem/engine/tasks/TaskQueue";
    private static final Patch NO_BACK_OFF = Patch.number("idem/engine/host/Lender", "lend", 200, 0);
    private static final Patch OFFERS_IN_VAIN = Patch.result(
            QUEUE, "offeredNs", Patch.load(0), new MethodInsnNode(Opcodes.INVOKEVIRTUAL, QUEUE, "lendableNs", "()J"));

    @Test
    void questionsForLoansDoNotStarveAShardsOnlyTask() {
        assertThat(finishes()).isTrue();
    }

    @Test
    void eitherGuardIsEnough() throws Exception {
        assertThat(finishesWith(NO_BACK_OFF)).isTrue();
        assertThat(finishesWith(OFFERS_IN_VAIN)).isTrue();
    }

    @Test
    void withNeitherTheRunHangs() throws Exception {
        assertThat(finishesWith(NO_BACK_OFF, OFFERS_IN_VAIN)).isFalse();
    }

    public static boolean finishes() {
        var settings = new HostSettings(1, 1 << 30, new Tuning(50 * MS, 8, 1 << 20, false));
        var script = new Script(
                Workload.sized(Unread.class), new Conditions(3, 3, settings, 5 * MS, 50 * MS, MS, MS, SECOND, 0, 0));
        var _ = script.reaches(() -> script.cluster.timeline.nowNs() > LIMIT_NS);
        return script.state().phase() == Phase.FINISHED;
    }

    private static boolean finishesWith(Patch... patches) throws Exception {
        return PatchedIdem.<Boolean>run(List.of(patches), StarvedTaskTest.class, "finishes");
    }

    /** The first task shows the node what one costs. Nobody waits for the second, so it runs only while there is no mail. */
    public static final class Unread implements Program {
        @Override
        public void wire(Wiring wiring) {
            wiring.create("starter", Paced.Starter.class, () -> {
                        var _ = startTask().get();
                        var _ = startTask();
                    })
                    .start();
        }

        private static Future<long[]> startTask() {
            return Idem.task(Paced.Job::run, new Paced.Job(new long[1], 20_000));
        }
    }
}
