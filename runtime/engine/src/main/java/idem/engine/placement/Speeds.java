package idem.engine.placement;

import idem.engine.ports.Member;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Picks nodes by how they did in their warm-ups. Speeds can be compared only if the nodes are all of one size. */
final class Speeds {
    /** A node with less than this share of the median's speed is slow. */
    private static final double SLOW = 0.85;

    private static final int NODES_PER_SLOW = 8;

    private Speeds() {}

    /** Lists the fastest quarter. */
    static Set<Integer> fastestOf(List<Member> members) {
        List<Member> rated = slowestFirst(members);
        return rated.reversed().stream()
                .limit(rated.size() / 4)
                .map(Member::node)
                .collect(Collectors.toSet());
    }

    /** Lists the few that are well behind the rest, if any are. */
    static Set<Integer> slowestOf(List<Member> members) {
        List<Member> rated = slowestFirst(members);
        return rated.stream()
                .limit(rated.size() / NODES_PER_SLOW)
                .filter(member ->
                        member.speed() < SLOW * rated.get(rated.size() / 2).speed())
                .map(Member::node)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Voters have other work during their warm-ups, and so are left out. */
    private static List<Member> slowestFirst(List<Member> members) {
        List<Member> rated = members.stream()
                .filter(member -> member.speed() > 0 && !member.voter())
                .sorted(Comparator.comparingInt(Member::speed))
                .toList();
        return rated.stream().mapToInt(Member::cores).distinct().count() == 1 ? rated : List.of();
    }
}
