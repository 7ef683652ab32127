package idem.engine.run;

import idem.engine.ports.Member;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/** Chooses owners for shards, from the share of a core that each has been measured to use. */
final class Placement {
    /** From this size on, the control group's nodes run no shards: they cost little, and the leader needs its core. */
    private static final int SPARE_VOTERS_FROM = 100;

    /** Makes shards that have not been measured, or do nothing, spread by number. */
    private static final double LEAST_LOAD = 0.002;

    private static final double NEW_SAMPLE_WEIGHT = 0.5;

    /** Below this share of its cores, a node is not what the run waits for. */
    private static final double BUSY = 0.3;

    /** A move costs a replay, so it must take at least this share off the busiest node. */
    private static final double WORTHWHILE = 0.06;

    private static final long MAX_MOVED_BYTES = 64 << 20;

    private final double[] loads;

    Placement(int shards) {
        loads = new double[shards];
        Arrays.fill(loads, LEAST_LOAD);
    }

    void measured(int shard, double load) {
        double sample = Math.max(load, LEAST_LOAD);
        loads[shard] += loads[shard] == LEAST_LOAD ? sample - LEAST_LOAD : NEW_SAMPLE_WEIGHT * (sample - loads[shard]);
    }

    /** Places {@code shards}, the heaviest first, each on the node that then has the least to do. */
    List<RunCommand.Move> place(List<Integer> shards, Course course, List<Member> live) {
        NavigableSet<Host> hosts = hosts(course, live, new TreeSet<>(shards));
        List<RunCommand.Move> moves = new ArrayList<>();
        for (int shard : shards.stream()
                .sorted(Comparator.comparingDouble(shard -> -loads[shard]))
                .toList()) {
            Host host = hosts.removeFirst();
            host.add(shard);
            hosts.add(host);
            moves.add(new RunCommand.Move(shard, host.member.node()));
        }
        return moves;
    }

    /** Returns moves that empty the nodes that should run nothing, or else relieve the busiest, or else none. */
    List<RunCommand.Move> improve(Course course, List<Member> live) {
        NavigableSet<Host> hosts = hosts(course, live, new TreeSet<>());
        TreeSet<Integer> misplaced = new TreeSet<>();
        for (int shard = 0; shard < loads.length; shard++) {
            misplaced.add(shard);
        }
        hosts.forEach(host -> host.shards.forEach(misplaced::remove));
        if (!misplaced.isEmpty()) {
            return place(List.copyOf(misplaced), course, live);
        }
        double before = hosts.last().share(0);
        double mean = Arrays.stream(loads).sum()
                / hosts.stream().mapToInt(host -> host.member.cores()).sum();
        List<RunCommand.Move> moves = new ArrayList<>();
        boolean relieved = before > BUSY;
        while (relieved && hosts.size() > 1 && hosts.last().share(0) > mean * (1 + WORTHWHILE)) {
            relieved = relieve(hosts, course, moves);
        }
        return hosts.last().share(0) < before * (1 - WORTHWHILE) ? moves : List.of();
    }

    private boolean relieve(NavigableSet<Host> hosts, Course course, List<RunCommand.Move> moves) {
        Host from = hosts.removeLast();
        Host to = hosts.removeFirst();
        int best = -1;
        double bestPeak = from.share(0) * (1 - WORTHWHILE / 4);
        for (int shard : from.shards) {
            ShardRecord record = course.shards().get(shard);
            double peak = Math.max(from.share(-loads[shard]), to.share(loads[shard]));
            if (peak < bestPeak && record.owner().node() == from.member.node() && bytes(record) <= MAX_MOVED_BYTES) {
                best = shard;
                bestPeak = peak;
            }
        }
        if (best >= 0) {
            from.shards.remove(Integer.valueOf(best));
            from.load -= loads[best];
            to.add(best);
            moves.add(new RunCommand.Move(best, to.member.node()));
        }
        hosts.add(from);
        hosts.add(to);
        return best >= 0;
    }

    private static long bytes(ShardRecord record) {
        return record.checkpoint().stream()
                .mapToLong(layer -> layer.blob().size())
                .sum();
    }

    private NavigableSet<Host> hosts(Course course, List<Member> live, Set<Integer> leaving) {
        List<Member> willing = live.stream()
                .filter(member -> !member.draining() && !(member.voter() && live.size() >= SPARE_VOTERS_FROM))
                .toList();
        Map<Integer, Host> byNode = new HashMap<>();
        (willing.isEmpty() ? live : willing).forEach(member -> byNode.put(member.node(), new Host(member)));
        for (int shard = 0; shard < loads.length; shard++) {
            Host host = byNode.get(course.shards().get(shard).owner().node());
            if (host != null && !leaving.contains(shard)) {
                host.add(shard);
            }
        }
        NavigableSet<Host> hosts = new TreeSet<>(
                Comparator.<Host>comparingDouble(host -> host.share(0)).thenComparingInt(host -> host.member.node()));
        hosts.addAll(byNode.values());
        return hosts;
    }

    private final class Host {
        final Member member;
        final List<Integer> shards = new ArrayList<>();
        double load;

        Host(Member member) {
            this.member = member;
        }

        void add(int shard) {
            shards.add(shard);
            load += loads[shard];
        }

        double share(double extraLoad) {
            return (load + extraLoad) / member.cores();
        }
    }
}
