package idem.engine.placement;

import idem.engine.ports.Member;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Places shards in turn, knowing nothing of them. It stands in for a {@link Rebalancer} that has thrown, so it shares no search with that. */
final class PlainPlacement {
    private PlainPlacement() {}

    static Map<Integer, Integer> deal(int shards, List<Member> members) {
        List<Member> willing = Rebalancer.willing(members);
        Map<Integer, Integer> nodes = new TreeMap<>();
        for (int shard = 0; shard < shards; shard++) {
            nodes.put(shard, willing.get(shard % willing.size()).node());
        }
        return nodes;
    }

    /** Finds nodes among {@code members} for the shards whose owners are not {@code staying}. */
    static Map<Integer, Integer> house(int[] owners, List<Member> staying, List<Member> members) {
        Set<Integer> kept = staying.stream().map(Member::node).collect(Collectors.toSet());
        List<Member> willing = Rebalancer.willing(members);
        Map<Integer, Integer> moves = new TreeMap<>();
        for (int shard = 0; shard < owners.length; shard++) {
            if (!kept.contains(owners[shard])) {
                moves.put(
                        shard,
                        willing.get((owners[shard] + 1 + moves.size()) % willing.size())
                                .node());
            }
        }
        return moves;
    }
}
