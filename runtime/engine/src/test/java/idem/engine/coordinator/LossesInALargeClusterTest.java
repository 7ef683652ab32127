package idem.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.partition.PlacementOrder;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A run with a dedicated hub on 500 nodes, whose reports have yet to get through to the leader. */
class LossesInALargeClusterTest {
    private static final int NODES = 500;
    private static final Blobs UNUSED =
            (Blobs) Proxy.newProxyInstance(Blobs.class.getClassLoader(), new Class<?>[] {Blobs.class}, (_, _, _) -> {
                throw new AssertionError("nothing here is stored");
            });

    private final List<Member> members = new ArrayList<>(IntStream.range(0, NODES)
            .mapToObj(node -> new Member(node, node, node, 1, false, false))
            .toList());
    private final List<Integer> askedToFetch = new ArrayList<>();
    private long nowMs;
    private boolean called;
    private int views;
    private RunState state = RunState.submitted(new BlobRef("ab", 1, List.of(0)), List.of(), NODES)
            .along(PlacementOrder.EMPTY.withDedicated(new int[] {0}));
    private final Coordinator coordinator =
            new Coordinator(new Listening(), UNUSED, this::apply, () -> nowMs * 1_000_000);

    LossesInALargeClusterTest() {
        pass(100);
    }

    @Test
    void aLossJustAfterACallDoesNotWasteTheCheckpoints() {
        pass(6_000);
        assertThat(called).isTrue();
        int epoch = state.execution().epoch();

        loseOwnerOf(7);

        assertThat(state.execution().checkpointEpoch()).isEqualTo(epoch);
    }

    @Test
    void aSeriesOfLossesCallsForNoCheckpointsWhileTheyAreReplayed() {
        loseOwnerOf(7);
        loseOwnerOf(8);
        pass(2_000);

        assertThat(state.recoveries()).isEqualTo(2);
        assertThat(called).isFalse();
    }

    @Test
    void anAlarmHasTheSuccessorFetchTheShardOnce() {
        Set<Integer> alarmed = Set.of(state.ownerOf(7));
        coordinator.alarmed(alarmed);
        coordinator.alarmed(alarmed);
        loseOwnerOf(7);

        assertThat(askedToFetch).contains(state.ownerOf(7)).doesNotHaveDuplicates();
    }

    @Test
    void aNodeThatIsBackFromACutGetsNoLostShardUntilItHasReconnected() {
        int back = state.ownerOf(7);
        loseOwnerOf(7);
        members.add(new Member(back, back, back, 1, false, false));
        pass(1_000);

        loseOwnerOf(100);
        assertThat(state.execution().nodes()).doesNotContain(back);

        pass(5_000);
        loseOwnerOf(200);
        assertThat(state.execution().nodes()).contains(back);
    }

    @Test
    void aHostIsRemindedOfALossOnlyOnceItsStatusCannotHaveCrossedTheView() {
        byte[] stale = new Report.Status(
                        state.execution().epoch(),
                        false,
                        false,
                        false,
                        false,
                        true,
                        0,
                        List.of(),
                        Progress.NONE,
                        WorkAtRisk.NONE,
                        List.of(),
                        false,
                        0,
                        ReplayAgreement.NONE,
                        List.of())
                .toPacket();
        loseOwnerOf(7);
        int announced = views;

        coordinator.receive(state.ownerOf(100), stale);
        assertThat(views).isEqualTo(announced);

        pass(1_000);
        coordinator.receive(state.ownerOf(100), stale);
        assertThat(views).isEqualTo(announced + 1);
    }

    private void loseOwnerOf(int shard) {
        members.removeIf(member -> member.node() == state.ownerOf(shard));
        pass(500);
    }

    private void pass(long ms) {
        for (long endMs = nowMs + ms; nowMs < endMs; nowMs += 50) {
            coordinator.update(state, List.copyOf(members));
        }
    }

    private CompletableFuture<?> apply(RunCommand command) {
        state = state.apply(command);
        return CompletableFuture.completedFuture(null);
    }

    private final class Listening implements Network {
        @Override
        public void toHost(int node, byte[] packet) {
            switch (Direction.CODEC.decode(PacketKind.body(packet))) {
                case Direction.View view -> {
                    views++;
                    called |= view.standing().checkpointWanted();
                }
                case Direction.Prefetch _ -> askedToFetch.add(node);
                default -> {}
            }
        }

        @Override
        public void toCoordinator(byte[] packet) {}
    }
}
