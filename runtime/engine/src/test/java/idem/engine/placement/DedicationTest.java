package idem.engine.placement;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.partition.Graphs;
import idem.engine.partition.Partition;
import idem.engine.ports.Member;
import idem.engine.trace.ResultTrace;
import idem.engine.trace.Span;
import idem.engine.trace.WaitKind;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DedicationTest {
    private static final int NODES = 96;

    private final List<int[]> graph = Graphs.scatterAndMerge(600, 39_000, 100);
    private final Partition partition = Partition.of(graph, 6 * NODES, NODES);
    private final int[] hubs = partition.line().dedicated();
    private final List<Member> members =
            IntStream.range(0, NODES).mapToObj(node -> member(node, false)).toList();
    private final Rebalancer rebalancer = new Rebalancer(partition.line(), partition.shards(), members, 0);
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
    void aLostHubGoesToAFastNode() {
        List<Member> left = members.stream()
                .filter(member -> member.node() != owners[hubs[0]])
                .toList();

        assertThat(members.get(rebalancer.house(owners, left, Map.of()).get(hubs[0]))
                        .speed())
                .isEqualTo(200);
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

    @Test
    void theSlowestNodesGetNoShardsAndPassNothingOnButStillBorrow() {
        List<Integer> slow = List.of(20, 41, 77);
        List<Member> uneven = members.stream()
                .map(member -> slow.contains(member.node())
                        ? new Member(member.node(), member.node(), member.node(), 1, false, false, 60)
                        : member)
                .toList();

        assertThat(apply(rebalancer.start(uneven, 0)).values()).doesNotContainAnyElementsOf(slow);
        assertThat(IntStream.of(owners).distinct()).hasSize(NODES - slow.size());
        assertThat(rebalancer.spared(owners, uneven)).containsAll(slow);
        assertThat(Dedication.borrowers(uneven, Dedication.nodesOf(partition.line(), owners, uneven)))
                .containsAll(slow);
        List<Member> left =
                uneven.stream().filter(member -> member.node() % 10 != 9).toList();
        assertThat(rebalancer.house(owners, left, Map.of()).values())
                .isNotEmpty()
                .doesNotContainAnyElementsOf(slow);
    }

    @Test
    void aNodeThatResultsKeepWaitingForIsLeftOneShard() {
        int slow = owners[100];
        int once = owners[200];
        var _ = rebalancer.improve(owners.clone(), members, 0);
        hearOfWait(once, 0, 2_000);
        for (int round = 0; round < 40; round++) {
            hearOfWait(round % 2 == 0 ? slow : owners[hubs[0]], 2_000 + 80 * round, 80);
            hearOfWait(slow, 2_040 + 80 * round, 80);
        }
        List<Integer> before = IntStream.of(shardsOn(slow)).boxed().toList();

        Map<Integer, Integer> moves = apply(rebalancer.improve(owners.clone(), members, 6_000_000_000L));

        assertThat(before).containsAll(moves.keySet());
        assertThat(shardsOn(slow)).hasSize(1);
        assertThat(moves.values()).doesNotHaveDuplicates();
        assertThat(rebalancer.spared(owners, members)).contains(slow).doesNotContain(once);
    }

    private void hearOfWait(int node, long fromMs, long lengthMs) {
        long startUs = 1000 * fromMs;
        long endUs = startUs + 1000 * lengthMs;
        var wait = new Span(WaitKind.CORE, node, Span.NO_NODE, "", "", startUs, endUs, endUs - startUs);
        rebalancer.hear(
                new ResultTrace(
                        "", WaitKind.UNTRACED, Span.NO_NODE, startUs, List.of(wait), Map.of(), node, endUs, endUs),
                1000 * endUs);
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
        return new Member(node, node, node, 1, node < 5, draining, node % 3 == 0 ? 200 : 100);
    }
}
