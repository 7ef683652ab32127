package idem.engine.placement;

import static java.util.Objects.requireNonNull;

import idem.engine.ports.Member;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;

/**
 * Evens out the tasks that nodes have waiting, so that all would be through with them at about the same time. A task is
 * pure, so lending it costs only its bytes, where moving its shard would part that from its neighbours. Nor does it need
 * a forecast: whatever makes a node slow shows in its queue.
 */
public final class Lending {
    private static final long ROUND_NS = 1_000_000_000;
    private static final long HURRIED_ROUND_NS = ROUND_NS / 8;
    private static final long HURRIED_FOR_NS = 2 * ROUND_NS;

    /** Tasks come in bursts, and reports are up to a round old. So a node lends only once it is this far behind the mean. */
    private static final double TOLERATED_SHARE = 0.2;

    private static final long TOLERATED_NS = ROUND_NS / 2;

    /** Less is not worth its packets. */
    private static final long LEAST_SHARE_NS = 100_000_000;

    /** A node that objects keep busy still gets to its tasks now and then. */
    private static final double LEAST_SPARE_CORES = 0.1;

    private final Map<Integer, Backlog> backlogsByNode = new HashMap<>();
    private List<Integer> dedicated = List.of();
    private long dueNs;
    private long hurriedUntilNs;

    /** So much of a node's work that it should lend to another. */
    public record Share(int borrower, long ns) {}

    private static final class Backlog {
        long waitingNs;
        long lendableNs;
        double busyCores;
        double spareCores;

        double timeNs() {
            return (double) waitingNs / spareCores;
        }
    }

    public Lending(long nowNs) {
        dueNs = nowNs;
        hurriedUntilNs = nowNs;
    }

    /** Hears that shards were lost. The run waits until their tasks are done again, so for a while rounds come quickly. */
    public void hurry(long nowNs) {
        hurriedUntilNs = nowNs + HURRIED_FOR_NS;
        dueNs = nowNs;
    }

    /** Hears which nodes have a {@link Dedication}. They borrow nothing, and lend whatever tasks they have. */
    public void spare(List<Integer> nodes) {
        dedicated = nodes;
    }

    /** Hears how long a node's own tasks that could be lent would take, and those that it has borrowed. */
    public void hear(int node, long lendableNs, long borrowedNs, List<ShardLoad> loads) {
        Backlog backlog = backlogsByNode.computeIfAbsent(node, _ -> new Backlog());
        backlog.lendableNs = lendableNs;
        backlog.waitingNs = lendableNs + borrowedNs;
        if (!loads.isEmpty()) {
            backlog.busyCores = loads.stream()
                    .mapToDouble(load -> (double) load.busyNs() / (double) load.elapsedNs())
                    .sum();
        }
    }

    /** Returns what each node should lend now, which is mostly nothing. Ask as often as you like. */
    public Map<Integer, List<Share>> plan(List<Member> members, long nowNs) {
        if (nowNs - dueNs < 0) {
            return Map.of();
        }
        dueNs = nowNs + (nowNs - hurriedUntilNs < 0 ? HURRIED_ROUND_NS : ROUND_NS);
        List<Integer> nodes = new ArrayList<>();
        double allNs = 0;
        double allCores = 0;
        for (Member member : Rebalancer.willing(members)) {
            Backlog backlog = backlogsByNode.get(member.node());
            if (backlog != null) {
                nodes.add(member.node());
                backlog.spareCores = dedicated.contains(member.node())
                        ? LEAST_SPARE_CORES
                        : Math.max(LEAST_SPARE_CORES, member.cores() - backlog.busyCores);
                allNs += (double) backlog.waitingNs;
                allCores += backlog.spareCores;
            }
        }
        backlogsByNode.keySet().retainAll(Set.copyOf(nodes));
        nodes.sort(Comparator.comparingDouble(node -> backlogOf(node).timeNs()));
        return pair(nodes, allNs / allCores);
    }

    /** The furthest behind gets the furthest ahead. Each takes a round's work at most, lest old news mislead. */
    private Map<Integer, List<Share>> pair(List<Integer> aheadFirst, double meanNs) {
        Map<Integer, List<Share>> shares = new TreeMap<>();
        Queue<Integer> borrowers = new ArrayDeque<>(aheadFirst);
        borrowers.removeAll(dedicated);
        for (int node : aheadFirst.reversed()) {
            Backlog lender = backlogOf(node);
            if (lender.timeNs() <= (1 + TOLERATED_SHARE) * meanNs + TOLERATED_NS) {
                break;
            }
            long excessNs = Math.min(lender.lendableNs, lender.waitingNs - (long) (meanNs * lender.spareCores));
            while (excessNs >= LEAST_SHARE_NS && !borrowers.isEmpty()) {
                int other = borrowers.remove();
                Backlog borrower = backlogOf(other);
                long ns = Math.min(
                        excessNs, (long) (Math.min(ROUND_NS, meanNs - borrower.timeNs()) * borrower.spareCores));
                if (ns >= LEAST_SHARE_NS) {
                    shares.computeIfAbsent(node, _ -> new ArrayList<>()).add(new Share(other, ns));
                    excessNs -= ns;
                    lender.lendableNs -= ns;
                    lender.waitingNs -= ns;
                    borrower.waitingNs += ns;
                }
            }
        }
        return shares;
    }

    private Backlog backlogOf(int node) {
        return requireNonNull(backlogsByNode.get(node));
    }
}
