package idem.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.checkpoint.Layer;
import idem.engine.checkpoint.NewLayers;
import idem.engine.ports.BlobRef;
import idem.engine.ports.Member;
import idem.engine.ports.Network;
import idem.engine.protocol.Report;
import idem.engine.run.ExecutionState;
import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The holder of a run's commit and of its fallback is live, and gives neither. */
class ShelfTest {
    private static final long OVERDUE_MS = 15_000;
    private static final long STEP_MS = 100;
    private static final List<Member> MEMBERS = List.of(new Member(0, 0, 0, 1, true, false));

    private RunState state = RunState.submitted(new BlobRef("ab", 1, List.of(0)), List.of(), 1);
    private long nowMs;

    @Test
    void theRunSpendsMuchOfItsTimeComputingAndStillAsksAgain() {
        var _ = apply(new RunCommand.Reassign(1, List.of(new RunCommand.Move(0, 0, RunCommand.Cause.PLACEMENT))));
        commitAnHour("f1");
        var _ = apply(new RunCommand.BeginFallback());
        commitAnHour("c2");
        var coordinator = new Coordinator(new Deaf(), null, this::apply, () -> nowMs * 1_000_000);

        long computedMs = 0;
        long startedMs = 0;
        for (int incarnation = 0; nowMs < 600_000; nowMs += STEP_MS) {
            coordinator.update(state, MEMBERS);
            ExecutionState execution = state.execution();
            if (!execution.isCurrent(0, incarnation)) {
                incarnation = execution.shards().getFirst().owner().incarnation();
                startedMs = nowMs;
            } else if (execution.ranMs() == 0) {
                computedMs += STEP_MS;
            } else if (nowMs - startedMs > OVERDUE_MS) {
                coordinator.receive(0, new Report.CheckpointAway(0, incarnation, true).toPacket());
            }
        }

        assertThat(computedMs).isBetween(200_000L, 500_000L);
    }

    private void commitAnHour(String sha256) {
        int epoch = state.execution().epoch();
        var layers = new NewLayers(List.of(new Layer(epoch, new BlobRef(sha256, 1, List.of(0)), 0, 1)), 0);
        var _ = apply(new RunCommand.Commit(epoch, List.of(layers), RunCommand.Verdict.MOVING, 3_600_000));
    }

    private CompletableFuture<?> apply(RunCommand command) {
        state = state.apply(command);
        return CompletableFuture.completedFuture(null);
    }

    private static final class Deaf implements Network {
        @Override
        public void toHost(int node, byte[] packet) {}

        @Override
        public void toCoordinator(byte[] packet) {}
    }
}
