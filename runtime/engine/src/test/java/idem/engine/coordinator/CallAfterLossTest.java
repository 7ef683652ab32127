package idem.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.ports.BlobRef;
import idem.engine.ports.Blobs;
import idem.engine.ports.Member;
import idem.engine.ports.Network;
import idem.engine.protocol.Direction;
import idem.engine.protocol.ReplayAgreement;
import idem.engine.protocol.Report;
import idem.engine.protocol.WorkAtRisk;
import idem.engine.run.Progress;
import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import idem.engine.wire.PacketKind;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A run's only shard is lost, and its new owner keeps reporting. */
class CallAfterLossTest {
    private static final long STEP_MS = 100;
    private static final Blobs UNUSED =
            (Blobs) Proxy.newProxyInstance(Blobs.class.getClassLoader(), new Class<?>[] {Blobs.class}, (_, _, _) -> {
                throw new AssertionError("nothing here is stored");
            });

    private long nowMs;

    private boolean called;
    private RunState state = RunState.submitted(new BlobRef("ab", 1, List.of(0)), List.of(), 1);
    private final Coordinator coordinator =
            new Coordinator(new Listening(), UNUSED, this::apply, () -> nowMs * 1_000_000);

    @ParameterizedTest
    @CsvSource({"1, 4000, 2500", "1000, 4000, 4000", "1000, 1000, 2500", "1000, 60000, 10000"})
    void checkpointsWaitForALargeReplayButNotForEver(long inflowMiB, long replayMs, long calledMs) {
        state = state.apply(new RunCommand.Reassign(1, List.of(new RunCommand.Move(0, 0, RunCommand.Cause.PLACEMENT))));
        update();

        while (!called) {
            nowMs += STEP_MS;
            report(inflowMiB << 20, nowMs >= replayMs);
            update();
        }

        assertThat(state.recoveries()).isEqualTo(1);
        assertThat(nowMs).isEqualTo(calledMs);
    }

    private void update() {
        coordinator.update(state, List.of(new Member(1, 1, 1, 1, true, false)));
    }

    private void report(long inflowBytes, boolean caughtUp) {
        int epoch = state.execution().epoch();
        var status = new Report.Status(
                epoch,
                false,
                false,
                false,
                false,
                true,
                0,
                List.of(),
                Progress.NONE,
                WorkAtRisk.NONE.withInflow(inflowBytes),
                List.of(),
                false,
                0,
                new ReplayAgreement(caughtUp ? epoch : 0, List.of()),
                List.of());
        coordinator.receive(1, status.toPacket());
    }

    private CompletableFuture<?> apply(RunCommand command) {
        state = state.apply(command);
        return CompletableFuture.completedFuture(null);
    }

    private final class Listening implements Network {
        @Override
        public void toHost(int node, byte[] packet) {
            if (Direction.CODEC.decode(PacketKind.body(packet)) instanceof Direction.View view) {
                called |= view.standing().checkpointWanted();
            }
        }

        @Override
        public void toCoordinator(byte[] packet) {}
    }
}
