package idem.engine.placement;

import static java.util.Objects.requireNonNull;

import idem.engine.partition.PlacementOrder;
import idem.engine.ports.Member;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps a machine for each of a run's {@linkplain PlacementOrder#dedicated heaviest hubs}. It is given no other shards and borrows
 * no tasks, and the other nodes spare it their frames and checkpoints.
 *
 * <p>A hub that is lost goes to a warm node, like any shard, and that node is dedicated from then on. If it has one core, it sheds its
 * other shards in the next round of moves. A larger one keeps them, unless their loads make it worth moving them.
 */
public final class Dedication {
    /** A cluster that has shrunk to fewer nodes than this for each hub can't spare any. */
    private static final int LEAST_NODES_PER_HUB = 12;

    /** Every round waits for a hub, so it leaves a machine that loses so much to its hypervisor, and twice what the median one does. */
    private static final int MOST_STOLEN_PERMILLE = 100;

    private final int[] shards;
    private final BitSet covered = new BitSet();

    Dedication(PlacementOrder line, int nodes) {
        shards = nodes >= LEAST_NODES_PER_HUB * Math.max(2, line.dedicated().length) ? line.dedicated() : new int[0];
        IntStream.of(shards).forEach(covered::set);
    }

    /** Lists the dedicated nodes among the {@code live} ones, given the owner of each shard. */
    public static List<Integer> nodesOf(PlacementOrder line, int[] owners, List<Member> live) {
        return new Dedication(line, Rebalancer.willing(live).size()).nodes(owners);
    }

    /** Lists the {@code live} nodes that may borrow tasks. No round waits for a loan, so those that are preempted may. */
    public static List<Integer> borrowers(List<Member> live, List<Integer> dedicated) {
        Set<Integer> spared = Set.copyOf(dedicated);
        Stream<Member> preempted = live.stream().filter(member -> member.preempted() && !member.voter());
        return Stream.concat(Rebalancer.willing(live).stream(), preempted)
                .map(Member::node)
                .filter(node -> !spared.contains(node))
                .distinct()
                .sorted()
                .toList();
    }

    List<Integer> nodes(int[] owners) {
        return IntStream.of(shards).mapToObj(shard -> owners[shard]).toList();
    }

    /** Lists the hubs whose machines are stalled too often, and the other shards that share a hub's only core. */
    IntStream misplaced(int[] owners, List<Member> members) {
        Set<Integer> dedicated = Set.copyOf(nodes(owners));
        var crowded = new BitSet();
        members.stream()
                .filter(member -> member.cores() == 1 && dedicated.contains(member.node()))
                .forEach(member -> crowded.set(member.node()));
        return IntStream.concat(
                stalled(owners, members),
                IntStream.range(0, owners.length).filter(shard -> !covers(shard) && crowded.get(owners[shard])));
    }

    private IntStream stalled(int[] owners, List<Member> members) {
        int mostStolen = Math.max(MOST_STOLEN_PERMILLE, 2 * stolenAt(members.size() / 2, members));
        Set<Integer> nodes = members.stream()
                .filter(member -> member.stolenPermille() > mostStolen)
                .map(Member::node)
                .collect(Collectors.toSet());
        return IntStream.of(shards).filter(shard -> nodes.contains(owners[shard]));
    }

    boolean isInForce() {
        return shards.length > 0;
    }

    boolean covers(int shard) {
        return covered.get(shard);
    }

    /**
     * Lists the fastest quarter of the nodes that have a speed and do not vote. If their hypervisors take unequal shares, it lists the
     * faster half of the third that lose least.
     */
    static Set<Integer> fastestOf(List<Member> members) {
        List<Member> rated = slowestFirst(members);
        int littleStolen = stolenAt(rated.size() / 3, rated);
        List<Member> steady = rated.reversed().stream()
                .filter(member -> member.stolenPermille() <= littleStolen)
                .toList();
        return steady.stream()
                .limit(Math.min(rated.size() / 4, steady.size() / 2))
                .map(Member::node)
                .collect(Collectors.toSet());
    }

    /** Lists the slowest quarter of them, but none that is as fast as the median, and the quarter that lose most to their hypervisors. */
    static Set<Integer> slowestOf(List<Member> members) {
        List<Member> rated = slowestFirst(members);
        int muchStolen = stolenAt(3 * rated.size() / 4, rated);
        return Stream.concat(
                        rated.stream()
                                .limit(rated.size() / 4)
                                .filter(member -> member.speed()
                                        < rated.get(rated.size() / 2).speed()),
                        rated.stream().filter(member -> member.stolenPermille() > muchStolen))
                .map(Member::node)
                .collect(Collectors.toSet());
    }

    /** Returns the loss that has some {@code place} among the members', counted from the least. */
    private static int stolenAt(int place, List<Member> members) {
        return members.stream()
                .mapToInt(Member::stolenPermille)
                .sorted()
                .skip(place)
                .findFirst()
                .orElse(0);
    }

    private static List<Member> slowestFirst(List<Member> members) {
        return members.stream()
                .filter(member -> member.speed() > 0 && !member.voter())
                .sorted(Comparator.comparingInt(Member::speed))
                .toList();
    }

    /** Gives each hub the fast node nearest to where the {@code deal} puts it, which is among its senders, and deals the rest again. */
    Map<Integer, Integer> deal(List<Member> members, Function<List<Member>, Map<Integer, Integer>> deal) {
        Map<Integer, Integer> even = deal.apply(members);
        if (shards.length == 0) {
            return even;
        }
        Set<Integer> fastest = fastestOf(members);
        List<Member> others = new ArrayList<>(members);
        Map<Integer, Integer> hubs = new HashMap<>();
        for (int shard : shards) {
            int near = requireNonNull(even.get(shard));
            Member chosen = Collections.min(
                    others,
                    Comparator.comparing(Member::voter)
                            .thenComparing(member -> !fastest.contains(member.node()))
                            .thenComparingInt(member -> Math.abs(member.node() - near)));
            others.remove(chosen);
            hubs.put(shard, chosen.node());
        }
        Map<Integer, Integer> nodes = deal.apply(others);
        nodes.putAll(hubs);
        return nodes;
    }

    /** Returns the line with no room in it for these hubs. */
    PlacementOrder withoutRoomIn(PlacementOrder line) {
        int[] weights = line.weights().clone();
        Arrays.setAll(weights, place -> covers(line.shards()[place]) ? 0 : weights[place]);
        return new PlacementOrder(line.shards(), weights, line.firstHub());
    }
}
