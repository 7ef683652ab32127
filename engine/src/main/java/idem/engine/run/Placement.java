package idem.engine.run;

import idem.engine.partition.Line;
import idem.engine.ports.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Works out one change of owners. A run goes at the pace of its busiest node, so that is the one to relieve. */
final class Placement {
    /** From this size on, the control group's nodes run no shards: they cost little, and the leader needs its core. */
    private static final int SPARE_VOTERS_FROM = 100;

    /** Below this share of its cores, a node is not what the run waits for. */
    private static final double BUSY = 0.3;

    /** Moves cost a replay, so together they must take at least this share off the busiest node. */
    private static final double WORTHWHILE = 0.07;

    /** A node this close to the mean is left alone. */
    private static final double TOLERANCE = 0.04;

    /** Shards that arrive together replay together, perhaps on a node that has just started and is still slow. */
    private static final int MOST_ARRIVALS_PER_CORE = 2;

    private static final int PARTNERS_TRIED = 8;

    /** A small machine takes many seconds to fetch more, and may seem dead meanwhile. Its other shards can go instead. */
    static final long MAX_MOVED_BYTES = 16 << 20;

    private final Course course;
    private final Loads loads;
    private final NavigableSet<Host> hosts = new TreeSet<>(
            Comparator.<Host>comparingDouble(host -> host.share(0)).thenComparingInt(host -> host.member.node()));
    private final List<Integer> homeless = new ArrayList<>();
    private final List<RunCommand.Move> moves = new ArrayList<>();

    /** {@code back} is the shard that comes in return, or -1. */
    private record Trade(Host partner, int shard, int back, double peak) {}

    private Placement(Course course, Loads loads, List<Member> live, Set<Integer> leaving) {
        this.course = course;
        this.loads = loads;
        List<Member> willing = live.stream()
                .filter(member -> !member.draining() && !(member.voter() && live.size() >= SPARE_VOTERS_FROM))
                .toList();
        Map<Integer, Host> byNode = new HashMap<>();
        (willing.isEmpty() ? live : willing)
                .forEach(member ->
                        byNode.put(member.node(), new Host(member, member.cores() / loads.slownessOf(member.node()))));
        for (int shard = 0; shard < course.shards().size(); shard++) {
            Host host = byNode.get(course.shards().get(shard).owner().node());
            if (host == null || leaving.contains(shard)) {
                homeless.add(shard);
            } else {
                host.load += loads.of(shard);
                host.movable.add(shard);
            }
        }
        hosts.addAll(byNode.values());
    }

    /** Finds new owners for {@code shards}. */
    static List<RunCommand.Move> place(List<Integer> shards, Course course, Loads loads, List<Member> live) {
        return new Placement(course, loads, live, new HashSet<>(shards)).house(shards);
    }

    /** Gives each node a stretch of the line, and deals the other shards out. */
    static List<RunCommand.Move> first(Line line, Course course, List<Member> live) {
        var placement = new Placement(course, new Loads(course.shards().size()), live, Set.of());
        placement.stretch(line);
        Set<Integer> lined = IntStream.of(line.shards()).boxed().collect(Collectors.toSet());
        return placement.house(placement.homeless.stream()
                .filter(shard -> !lined.contains(shard))
                .toList());
    }

    /** Deals all the shards out in turn, which parts those with neighbouring numbers. */
    static List<RunCommand.Move> deal(Course course, List<Member> live) {
        return place(course.allShards(), course, new Loads(course.shards().size()), live);
    }

    /** Returns moves that empty the nodes that should run nothing. */
    static List<RunCommand.Move> evacuate(Course course, Loads loads, List<Member> live) {
        var placement = new Placement(course, loads, live, Set.of());
        return placement.house(placement.homeless);
    }

    /** Returns moves that relieve the busiest nodes, or none if that would gain too little. */
    static List<RunCommand.Move> improve(Course course, Loads loads, List<Member> live) {
        return new Placement(course, loads, live, Set.of()).balance();
    }

    /** Says whether no node would have enough to do after {@code moves} for {@link #improve} to relieve it. */
    static boolean staysCalm(List<RunCommand.Move> moves, Course course, Loads loads, List<Member> live) {
        Course moved =
                course.reassign(new RunCommand.Reassign(course.epoch(), RunCommand.Cause.PLACEMENT, moves, List.of()));
        return new Placement(moved, loads, live, Set.of()).isCalm();
    }

    /** Says whether enough nodes run nothing for it to be worth finding them work at once. */
    static boolean hasManyIdle(Course course, Loads loads, List<Member> live) {
        return new Placement(course, loads, live, Set.of()).areMany(host -> host.movable.isEmpty());
    }

    /**
     * Deals the shards out, the heaviest first, each to the node that then has the least to do. The run waits for their
     * replays, so no node gets more than its share of them.
     */
    private List<RunCommand.Move> house(List<Integer> shards) {
        int cores = hosts.stream().mapToInt(host -> host.member.cores()).sum();
        for (int shard : shards.stream()
                .sorted(Comparator.comparingDouble(shard -> -loads.of(shard)))
                .toList()) {
            Host host = hosts.removeFirst();
            receive(host, shard);
            if ((long) host.arrivals * cores < (long) shards.size() * host.member.cores()) {
                hosts.add(host);
            }
        }
        return moves;
    }

    private void stretch(Line line) {
        List<Host> inOrder = List.copyOf(hosts);
        hosts.clear();
        double cores = inOrder.stream().mapToDouble(host -> host.capacity).sum();
        // No shard can use more than a core, so it needs no more room than that.
        int most = Math.max(1, (int) (IntStream.of(line.weights()).sum() / cores));
        int[] weights = IntStream.of(line.weights())
                .map(weight -> Math.min(weight, most))
                .toArray();
        double left = IntStream.of(weights).sum();
        int next = 0;
        for (Host host : inOrder) {
            double share = left * host.capacity / cores;
            double taken = 0;
            for (; next < weights.length && taken + weights[next] / 2.0 <= share; next++) {
                taken += weights[next];
                moves.add(new RunCommand.Move(line.shards()[next], host.member.node()));
            }
            host.load = taken;
            left -= taken;
            cores -= host.capacity;
        }
        hosts.addAll(inOrder);
    }

    private List<RunCommand.Move> balance() {
        double before = hosts.last().share(0);
        double mean = IntStream.range(0, course.shards().size())
                        .mapToDouble(loads::of)
                        .sum()
                / hosts.stream().mapToDouble(host -> host.capacity).sum();
        if (isCalm()) {
            return List.of();
        }
        hosts.forEach(host -> host.roomy = host.share(0) < mean / 2);
        // Nodes that have just come, or come back, need no measurement to show their room.
        boolean roomToSpare = areMany(host -> host.roomy);
        double doubt = roomToSpare ? Math.min(loads.uncertainty(), TOLERANCE) : loads.uncertainty();
        double worthwhile = roomToSpare ? TOLERANCE : WORTHWHILE + 2 * doubt;
        boolean relieved = true;
        while (relieved && hosts.last().share(0) > mean * (1 + Math.max(TOLERANCE, doubt))) {
            relieved = relieve(hosts.last());
        }
        return 1 - hosts.last().share(0) / before > worthwhile ? moves : List.of();
    }

    private boolean isCalm() {
        return hosts.last().share(0) * loads.meanCores() < BUSY;
    }

    /** A few nodes among many add little. */
    private boolean areMany(Predicate<Host> test) {
        return hosts.stream().filter(test).count() > WORTHWHILE * hosts.size();
    }

    private boolean relieve(Host busiest) {
        double enough = busiest.share(0) * (1 - TOLERANCE / 4);
        Trade best = new Trade(busiest, -1, -1, enough);
        List<Integer> offered = busiest.movable.stream().filter(this::isSmall).toList();
        for (Host partner : hosts.headSet(busiest).stream()
                .filter(Host::takesMore)
                .limit(PARTNERS_TRIED)
                .toList()) {
            for (int shard : offered) {
                best = better(best, busiest, partner, shard, -1);
                for (int back : partner.movable) {
                    best = isSmall(back) ? better(best, busiest, partner, shard, back) : best;
                }
            }
        }
        if (best.shard() < 0) {
            return false;
        }
        move(best.shard(), busiest, best.partner());
        if (best.back() >= 0) {
            move(best.back(), best.partner(), busiest);
        }
        return true;
    }

    private Trade better(Trade best, Host busiest, Host partner, int shard, int back) {
        double load = loads.of(shard) - (back < 0 ? 0 : loads.of(back));
        double peak = Math.max(busiest.share(-load), partner.share(load));
        // A swap is two replays, so it must be clearly better than a move.
        peak *= back < 0 ? 1 : 1 + TOLERANCE / 2;
        return peak < best.peak() ? new Trade(partner, shard, back, peak) : best;
    }

    private void move(int shard, Host from, Host to) {
        hosts.remove(from);
        hosts.remove(to);
        from.movable.remove(Integer.valueOf(shard));
        from.load -= loads.of(shard);
        receive(to, shard);
        hosts.add(from);
        hosts.add(to);
    }

    private void receive(Host host, int shard) {
        host.load += loads.of(shard);
        host.arrivals++;
        moves.add(new RunCommand.Move(shard, host.member.node()));
    }

    private boolean isSmall(int shard) {
        return course.shards().get(shard).checkpointBytes() <= MAX_MOVED_BYTES;
    }

    private static final class Host {
        final Member member;

        /** In cores of the median node's speed. */
        final double capacity;

        /** Its shards, but for those that it has only just been given. */
        final List<Integer> movable = new ArrayList<>();

        double load;
        int arrivals;

        /** Whether it had so little to do that it has time for any replay, and would take many rounds to fill. */
        boolean roomy;

        Host(Member member, double capacity) {
            this.capacity = capacity;
            this.member = member;
        }

        boolean takesMore() {
            return roomy || arrivals < MOST_ARRIVALS_PER_CORE * member.cores();
        }

        double share(double extraLoad) {
            return (load + extraLoad) / capacity;
        }
    }
}
