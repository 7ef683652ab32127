package idem.engine.placement;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.partition.Graph;
import idem.engine.partition.Graphs;
import idem.engine.partition.Partition;
import idem.engine.ports.ClusterScale;
import idem.engine.ports.Member;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DedicationTest {
    private static final int NODES = 96;

    private final List<int[]> graph = Graphs.scatterAndMerge(600, 39_000, 100);
    private final Partition partition = Partition.of(new Graph(graph), 6 * NODES, NODES);
    private final int[] hubs = partition.line().dedicated();
    private final List<Member> members =
            IntStream.range(0, NODES).mapToObj(node -> member(node, false)).toList();
    private final Rebalancer rebalancer =
            new Rebalancer(partition.line(), partition.shards(), members, ClusterScale.SMALL, 0);
    private final int[] owners = new int[partition.shards()];

    DedicationTest() {
        apply(rebalancer.start(members, 0));
    }

    @Test
    void theTotalAndTheLargestMergeStartAloneOnFastNodesThatDoNotVote() {
        int[] shardOf = partition.shardOf();
        assertThat(hubs).containsExactly(shardOf[graph.size() - 1], shardOf[graph.size() - 101]);
        for (int hub : hubs) {
            assertThat(shardsOn(owners[hub])).containsExactly(hub);
            assertThat(members.get(owners[hub]).voter()).isFalse();
            assertThat(members.get(owners[hub]).speed()).isEqualTo(200);
        }
    }

    @Test
    void runsWithDifferentTurnsHaveTheirHubsOnDifferentNodes() {
        assertThat(Stream.of(0.0, 0.5, 0.25, 0.75)
                        .map(turn -> rebalancer.start(members, 0, turn))
                        .flatMap(nodes -> IntStream.of(hubs).mapToObj(nodes::get)))
                .hasSize(8)
                .doesNotHaveDuplicates();
    }

    @Test
    void theyStayAloneWhenOtherNodesAreLost() {
        List<Integer> dedicated = Dedication.nodesOf(partition.line(), owners, members);
        List<Member> left = members.stream()
                .filter(member -> member.node() % 3 > 0 || dedicated.contains(member.node()))
                .toList();

        assertThat(apply(rebalancer.house(owners, left, Map.of())).values())
                .isNotEmpty()
                .doesNotContainAnyElementsOf(dedicated);
    }

    @Test
    void aHubLeavesADrainingNodeAndItsNextOneIsDedicated() {
        int drained = owners[hubs[0]];
        List<Member> draining = members.stream()
                .map(member -> member(member.node(), member.node() == drained))
                .toList();
        var _ = rebalancer.improve(owners.clone(), draining, 0);
        apply(rebalancer.improve(owners.clone(), draining, 60_000_000_000L));

        assertThat(shardsOn(drained)).isEmpty();
        assertThat(Dedication.nodesOf(partition.line(), owners, draining))
                .hasSize(2)
                .doesNotHaveDuplicates()
                .doesNotContain(drained);
    }

    @Test
    void hubsStartOnTheBestMachines() {
        List<Member> unequal = members.stream()
                .map(member -> rated(member.node() % 7 == 0 ? 210 : member.speed(), member))
                .toList();

        assertThat(Stream.of(0.0, 0.1, 0.2, 0.3, 0.4, 0.5)
                        .map(turn -> rebalancer.start(unequal, 0, turn))
                        .flatMap(nodes -> IntStream.of(hubs).mapToObj(nodes::get)))
                .allMatch(node -> node % 7 == 0);
    }

    @Test
    void aHubLeavesAMachineThatHasBecomeBadAndItsNextIsClearedInTheSameRound() {
        int stalled = owners[hubs[0]];
        List<Member> later = members.stream()
                .map(member -> rated(member.node() == stalled ? 60 : member.speed(), member))
                .toList();
        var _ = rebalancer.improve(owners.clone(), later, 0);
        int[] before = owners.clone();

        Map<Integer, Integer> moves = apply(rebalancer.improve(owners.clone(), later, 60_000_000_000L));

        assertThat(owners[hubs[0]]).isNotEqualTo(stalled);
        assertThat(shardsOn(owners[hubs[0]])).containsExactly(hubs[0]);
        assertThat(moves.keySet()).allMatch(shard -> shard == hubs[0] || before[shard] == owners[hubs[0]]);
    }

    @Test
    void aLostHubsNewNodeShedsItsOtherShards() {
        List<Member> left = members.stream()
                .filter(member -> member.node() != owners[hubs[0]])
                .toList();
        apply(rebalancer.house(owners, left, Map.of()));
        assertThat(shardsOn(owners[hubs[0]])).hasSizeGreaterThan(1);

        // A search waits for two seconds after any change of owners, since the new ones may still be replaying.
        assertThat(rebalancer.improve(owners.clone(), left, 58_000_000_000L)).isEmpty();
        apply(rebalancer.improve(owners.clone(), left, 60_000_000_000L));

        assertThat(shardsOn(owners[hubs[0]])).containsExactly(hubs[0]);
    }

    @Test
    void itKeepsThemIfNoOtherNodeHasRoom() {
        int guest = partition.shards() / 2;
        owners[guest] = owners[hubs[0]];
        long[] sizes = new long[owners.length];
        sizes[guest] = 1 << 20;
        rebalancer.hearSizes(sizes);
        members.forEach(
                member -> rebalancer.hear(member.node(), member.node() == owners[guest] ? 1 << 30 : 1, List.of(), 0));
        var _ = rebalancer.improve(owners.clone(), members, 58_000_000_000L);

        assertThat(rebalancer.improve(owners.clone(), members, 60_000_000_000L)).isEmpty();
    }

    private static Member rated(int speed, Member member) {
        int node = member.node();
        return new Member(node, node, node, 1, member.voter(), false, speed, false);
    }

    @Test
    void aLostHubGoesToAFastNode() {
        List<Member> left = members.stream()
                .filter(member -> member.node() != owners[hubs[0]])
                .toList();

        assertThat(members.get(rebalancer.house(owners, left, Map.of()).get(hubs[0]))
                        .speed())
                .isEqualTo(200);
    }

    @Test
    void otherLostShardsShunTheSlowestNodesEvenIfThoseHaveLeastToDo() {
        int lost = owners[partition.shards() / 2];
        List<Member> left = members.stream()
                .filter(member -> member.node() != lost)
                .map(member -> member.node() % 8 == 7
                        ? new Member(member.node(), member.node(), member.node(), 1, false, false, 80, false)
                        : member)
                .toList();
        left.stream()
                .filter(member -> member.speed() == 80)
                .forEach(member -> IntStream.of(shardsOn(member.node()))
                        .skip(1)
                        .forEach(shard -> owners[shard] = member.node() - 1));

        assertThat(rebalancer.house(owners, left, Map.of()).values())
                .isNotEmpty()
                .noneMatch(node -> node % 8 == 7);
    }

    @Test
    void aClusterThatHasShrunkUsesEveryNode() {
        apply(rebalancer.start(members.subList(0, 8), 0));

        assertThat(IntStream.range(0, 8))
                .allSatisfy(node -> assertThat(shardsOn(node)).hasSizeGreaterThan(1));
    }

    @Test
    void aDedicatedNodeBorrowsNoTasks() {
        List<Integer> dedicated = Dedication.nodesOf(partition.line(), owners, members);

        assertThat(Dedication.borrowers(members, dedicated))
                .hasSize(NODES - hubs.length)
                .doesNotContainAnyElementsOf(dedicated);
    }

    private Map<Integer, Integer> apply(Map<Integer, Integer> moves) {
        moves.forEach((shard, node) -> owners[shard] = node);
        return moves;
    }

    private int[] shardsOn(int node) {
        return IntStream.range(0, owners.length)
                .filter(shard -> owners[shard] == node)
                .toArray();
    }

    private static Member member(int node, boolean draining) {
        return new Member(node, node, node, 1, node < 5, draining, node % 3 == 0 ? 200 : 100, false);
    }
}
