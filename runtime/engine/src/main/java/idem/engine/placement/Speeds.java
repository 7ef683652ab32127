package idem.engine.placement;

import idem.engine.ports.Member;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Sorts some nodes by their {@link Member#speed}, which says something only among nodes of one size. */
final class Speeds {
    /** Voters have more to do than their warm-up shows. Among this many nodes they are few enough to do without. */
    private static final int VOTERS_STRAGGLE_FROM = 60;

    private static final int NODES_PER_STRAGGLER = 10;

    /** A larger node has so many shards that the placer can give it just its share. */
    private static final int MOST_CORES_OF_STRAGGLER = 2;

    private final List<Member> members;
    private final List<Member> slowestFirst;

    Speeds(List<Member> members) {
        this.members = members;
        List<Member> rated = members.stream()
                .filter(member -> member.speed() > 0 && !member.voter())
                .sorted(Comparator.comparingInt(Member::speed))
                .toList();
        slowestFirst = rated.stream().mapToInt(Member::cores).distinct().count() == 1 ? rated : List.of();
    }

    /** Lists the few nodes that a run is better off without, if each of its rounds waits for the slowest. */
    Set<Integer> stragglers() {
        Stream<Member> slow = slowestFirst.stream()
                .limit(members.size() / NODES_PER_STRAGGLER)
                .filter(member -> 2 * member.speed()
                        < slowestFirst.get(slowestFirst.size() / 2).speed());
        Stream<Member> voters =
                members.stream().filter(member -> member.voter() && members.size() >= VOTERS_STRAGGLE_FROM);
        return Stream.concat(slow, voters)
                .filter(member -> member.cores() <= MOST_CORES_OF_STRAGGLER)
                .map(Member::node)
                .collect(Collectors.toSet());
    }

    /** Lists the fastest quarter. */
    Set<Integer> fastest() {
        return slowestFirst.reversed().stream()
                .limit(slowestFirst.size() / 4)
                .map(Member::node)
                .collect(Collectors.toSet());
    }
}
