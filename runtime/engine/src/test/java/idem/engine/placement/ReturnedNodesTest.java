package idem.engine.placement;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.partition.PlacementOrder;
import idem.engine.ports.ClusterScale;
import idem.engine.ports.Member;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults follow each other so closely that shards move only when they are lost. */
class ReturnedNodesTest {
    private static final int NODES = 64;
    private static final int CORES = 8;
    private static final int SHARDS_PER_NODE = 20;

    private final List<Member> members = new ArrayList<>();
    private final int[] owners = new int[NODES * SHARDS_PER_NODE];
    private final BitSet warm = new BitSet();
    private Rebalancer rebalancer;
    private int joined;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void lostShardsFillTheNodesThatHaveComeBack(long seed) {
        var random = new Random(seed);
        while (members.size() < NODES) {
            join();
        }
        elect();
        rebalancer.start(members, 0).forEach((shard, node) -> owners[shard] = node);

        for (int minute = 0; minute < 10; minute++) {
            kill(random);
            members.addAll(lose(1, random));
            elect();
            kill(random);
            members.addAll(lose(NODES / 10, random));
            kill(random);

            assertThat(members.stream().mapToLong(this::shardsOn).max().orElseThrow())
                    .isLessThanOrEqualTo(SHARDS_PER_NODE * 9 / 5);
        }
    }

    private void join() {
        members.add(new Member(joined, joined, joined, CORES, false, false));
        joined++;
    }

    private void elect() {
        rebalancer = new Rebalancer(PlacementOrder.EMPTY, owners.length, members, ClusterScale.SMALL, 0);
        warm.stream().forEach(rebalancer::hearWarm);
    }

    private void kill(Random random) {
        lose(1, random).forEach(_ -> join());
    }

    private List<Member> lose(int count, Random random) {
        IntStream.of(owners).forEach(warm::set);
        Collections.shuffle(members, random);
        List<Member> lost = List.copyOf(members.subList(0, count));
        members.removeAll(lost);
        Map<Integer, Integer> moves = rebalancer.house(owners.clone(), members, Map.of());
        moves.forEach((shard, node) -> owners[shard] = node);
        assertThat(members)
                .as("each replay has a core")
                .allMatch(member -> Collections.frequency(moves.values(), member.node()) <= CORES / 2);
        return lost;
    }

    private long shardsOn(Member member) {
        return IntStream.of(owners).filter(owner -> owner == member.node()).count();
    }
}
