package idem.engine.run;

import static idem.engine.run.Courses.members;
import static idem.engine.run.Courses.moved;
import static idem.engine.run.Courses.placed;
import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.ports.Member;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementTest {
    private static final int NODES = 20;
    private static final int SHARDS = 6 * NODES;

    private final List<Member> members = members(NODES);
    private final Loads loads = new Loads(SHARDS);
    private Course course = placed(SHARDS, loads, members);

    @Test
    void leavesAnEvenRunAlone() {
        runEpochs(6, _ -> 1);
        assertThat(course.shards().stream()
                        .filter(shard -> shard.owner().incarnation() > 2)
                        .count())
                .isEqualTo(0);
    }

    @Test
    void relievesANodeThatHasSlowedDown() {
        runEpochs(3, _ -> 1);
        runEpochs(3, node -> node == 7 ? 2 : 1);
        assertThat(shardsOn(7)).isLessThanOrEqualTo(4);
    }

    @Test
    void relievesANodeThatWasAlwaysSlow() {
        runEpochs(4, node -> node == 7 ? 2 : 1);
        assertThat(shardsOn(7)).isLessThanOrEqualTo(4);
    }

    @Test
    void spreadsALostNodesShards() {
        List<Integer> lost = IntStream.range(0, SHARDS)
                .filter(shard -> ownerOf(shard) == 0)
                .boxed()
                .toList();
        List<RunCommand.Move> moves = Placement.place(lost, course, loads, members.subList(1, NODES));
        assertThat(moves.stream().map(RunCommand.Move::node).distinct().count()).isEqualTo(lost.size());
    }

    @Test
    void doesNotHeapALostNodesShardsOnAnEmptyOne() {
        List<Integer> lost = IntStream.range(0, SHARDS)
                .filter(shard -> ownerOf(shard) == 0)
                .boxed()
                .toList();
        List<Member> withNewcomer = members(NODES + 1).subList(1, NODES + 1);
        assertThat(Placement.place(lost, course, loads, withNewcomer))
                .filteredOn(move -> move.node() == NODES)
                .hasSize(1);
    }

    @Test
    void givesNodesThatComeBackTheirShareInOneRound() {
        runEpochs(3, _ -> 1);
        List<Member> grown = members(NODES + 4);
        assertThat(Placement.hasManyIdle(course, loads, grown)).isTrue();
        course = moved(course, Placement.improve(course, loads, grown));
        assertThat(shardsOn(NODES)).isEqualTo(5);
        assertThat(Placement.hasManyIdle(course, loads, grown)).isFalse();
    }

    @Test
    void doesNotHurryForOneIdleNodeAmongMany() {
        assertThat(Placement.hasManyIdle(course, loads, members(NODES + 1))).isFalse();
    }

    @Test
    void sparesTheVotersOfALargeCluster() {
        course = placed(600, new Loads(600), members(100));
        assertThat(IntStream.range(0, 5).mapToLong(this::shardsOn).sum()).isEqualTo(0);
    }

    /** Has every shard do the same work, at a cost that depends on its node, and makes whatever moves are proposed. */
    private void runEpochs(int epochs, IntToDoubleFunction slownessOfNode) {
        var layer = new RunCommand.NewLayer(List.of(), 0);
        for (int i = 0; i < epochs; i++) {
            loads.measure(
                    IntStream.range(0, SHARDS)
                            .mapToObj(shard -> new Report.Checkpoint(
                                    shard,
                                    layer,
                                    Census.NOTHING,
                                    new Report.Usage(
                                            0.08 * slownessOfNode.applyAsDouble(ownerOf(shard)),
                                            1_000,
                                            0,
                                            0,
                                            Report.Usage.NO_RECEIVER)))
                            .toList(),
                    course);
            course = moved(course, Placement.improve(course, loads, members));
        }
    }

    private int ownerOf(int shard) {
        return course.shards().get(shard).owner().node();
    }

    private long shardsOn(int node) {
        return course.shards().stream()
                .filter(shard -> shard.owner().node() == node)
                .count();
    }
}
