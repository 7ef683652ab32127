package idem.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.partition.PlacementOrder;
import idem.engine.ports.BlobRef;
import idem.engine.ports.Effort;
import idem.engine.ports.Member;
import idem.engine.ports.Network;
import idem.engine.protocol.Direction;
import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import idem.engine.wire.PacketKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A hundred hosts, of which the first ten are the leader's neighbours, and each has nine others behind it. */
class ViewBroadcasterTest {
    private static final int NODES = 100;
    private static final int NEIGHBOURS = 10;

    private final Map<Integer, Direction> sent = new HashMap<>();
    private final NodePool pool = new NodePool(() -> 0);
    private final ViewBroadcaster broadcaster = new ViewBroadcaster(new Grid(), pool, new Effort(), () -> 1);
    private final List<Member> members = IntStream.range(0, NODES)
            .mapToObj(node -> new Member(node, node, node, 1, false, false))
            .toList();
    private RunState state = RunState.submitted(new BlobRef("ab", 1, List.of(0)), List.of(), NODES);

    ViewBroadcasterTest() {
        pool.see(members, List.of());
        move(IntStream.range(0, NODES)
                .mapToObj(shard -> new RunCommand.Move(shard, shard, RunCommand.Cause.PLACEMENT))
                .toList());
    }

    @Test
    void onlyNeighboursGetPacketsAndEveryHostGetsItsOwnView() {
        Views views = views();

        broadcaster.announce(views, 0, false);

        assertThat(sent).hasSize(NEIGHBOURS);
        Map<Integer, byte[]> told = new HashMap<>();
        sent.forEach((deputy, direction) -> {
            var bundle = (Direction.Views) direction;
            told.put(deputy, bundle.own().toPacket());
            bundle.followers()
                    .forEach(follower -> told.put(
                            follower.node(), follower.tailor(bundle.own()).toPacket()));
        });
        assertThat(told).hasSize(NODES);
        told.forEach((node, packet) ->
                assertThat(packet).isEqualTo(views.forHost(node, 0, false).toPacket()));
    }

    @Test
    void aShardsNewOwnerIsToldDirectly() {
        int before = state.execution().epoch();
        move(List.of(new RunCommand.Move(3, 57, RunCommand.Cause.PLACEMENT)));

        broadcaster.announce(views(), before, false);

        assertThat(sent).hasSize(NEIGHBOURS + 1);
        assertThat(sent.get(57)).isInstanceOf(Direction.View.class);
    }

    @Test
    void theHostsBehindALostDeputyAreToldDirectlyOnce() {
        Views views = views();
        broadcaster.announce(views, 0, false);
        sent.clear();
        pool.see(members.subList(1, NODES), members.subList(0, 1));

        broadcaster.bypassFailedDeputies(views, false);

        assertThat(sent).containsOnlyKeys(10, 20, 30, 40, 50, 60, 70, 80, 90);
        sent.clear();
        broadcaster.bypassFailedDeputies(views, false);
        assertThat(sent).isEmpty();
    }

    @Test
    void aDeputyThatHasMissedItsViewGetsItsFollowersAgainToo() {
        Views views = views();
        broadcaster.announce(views, 0, false);
        var first = (Direction.Views) sent.remove(4);

        broadcaster.remind(views, 4, 0, false);

        assertThat(sent.get(4)).usingRecursiveComparison().isEqualTo(first);
    }

    @Test
    void aHostThatCannotUseALargeViewIsRemindedWhileThatIsStillGoingOut() {
        int shards = 100_000;
        state = RunState.submitted(new BlobRef("ab", 1, List.of(0)), List.of(), shards);
        scatterFirst(shards);
        int before = state.execution().epoch();
        scatterFirst(shards * 2 / 5);
        Views views = views();
        broadcaster.announce(views, before, false);
        sent.clear();

        broadcaster.remind(views, 57, before, false);
        broadcaster.remind(views, 58, 0, false);

        assertThat(sent).containsOnlyKeys(58);
    }

    @Test
    void aRunWithTooFewNodesOfItsOwnToDedicateAnySparesOnlyTheSlowOnesOfOtherRuns() {
        state = state.along(PlacementOrder.EMPTY.withDedicated(new int[] {0, 1, 2}));
        assertThat(views().spared()).containsExactly(0, 1, 2);

        pool.see(members.subList(0, NODES / 4), List.of());
        pool.setBystanders(Stream.concat(
                        members.subList(NODES / 4, NODES).stream(),
                        Stream.of(new Member(NODES, NODES, NODES, 1, false, false, 1, true)))
                .toList());

        assertThat(views().spared()).containsExactly(NODES);
    }

    private void scatterFirst(int shards) {
        var random = new Random(shards);
        move(IntStream.range(0, shards)
                .mapToObj(shard -> new RunCommand.Move(shard, random.nextInt(NODES), RunCommand.Cause.PLACEMENT))
                .toList());
    }

    private void move(List<RunCommand.Move> moves) {
        state = state.apply(new RunCommand.Reassign(state.execution().epoch(), moves));
    }

    private Views views() {
        var results = new ResultCommitter(new Grid(), new Proposer(this, _ -> new CompletableFuture<>()), 0);
        return new Views(state, pool, results, () -> pool.laggards(Set.of()));
    }

    private final class Grid implements Network {
        @Override
        public void toHost(int node, byte[] packet) {
            sent.put(node, Direction.CODEC.decode(PacketKind.body(packet)));
        }

        @Override
        public int firstHop(int node) {
            return node % NEIGHBOURS;
        }

        @Override
        public void toCoordinator(byte[] packet) {}
    }
}
