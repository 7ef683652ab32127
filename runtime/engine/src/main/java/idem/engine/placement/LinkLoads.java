package idem.engine.placement;

import static idem.engine.placement.PlacementProblem.NOWHERE;

import java.util.Arrays;
import java.util.List;

/** What each node's link would carry. Nobody knows what a link can carry, so each is judged against the others. */
final class LinkLoads {
    /** Fewer nodes keep much of their traffic to themselves, or are processes of one machine. */
    private static final int LEAST_NODES = 16;

    /** A link that is less full than this holds nothing up. */
    private static final double CALM = 0.25;

    /** No move may leave a link with more than so many times the mean. */
    private static final double FULL = 1.2;

    /** A link with more than so many times the mean is relieved. */
    private static final double OVERLOADED = 1.6;

    private final List<PlacementProblem.Node> nodes;
    private final Bandwidth[] loads;
    private final double meanShare;

    /** Starts with every link empty. */
    LinkLoads(PlacementProblem problem) {
        nodes = problem.nodes();
        loads = new Bandwidth[nodes.size()];
        Arrays.fill(loads, Bandwidth.NONE);
        int usedCores = problem.shards().stream()
                .mapToInt(PlacementProblem.Shard::node)
                .filter(node -> node != NOWHERE)
                .distinct()
                .map(node -> nodes.get(node).cores())
                .sum();
        Bandwidth total = problem.shards().stream()
                .map(PlacementProblem.Shard::bandwidth)
                .reduce(Bandwidth.NONE, Bandwidth::plus);
        meanShare = total.cores() / Math.max(1, usedCores);
    }

    void add(int node, Bandwidth more) {
        loads[node] = loads[node].plus(more);
    }

    void remove(int node, Bandwidth less) {
        add(node, less.times(-1));
    }

    /** Returns how much a node's link is busy in the directions that a shard needs, weighed by those {@code needs}. */
    double contention(int node, Bandwidth needs) {
        return needs.overlap(loads[node]) / nodes.get(node).cores();
    }

    /** Says whether a link has room in the direction that a shard mostly needs. */
    boolean hasRoom(int node, Bandwidth needs) {
        return !exceeds(node, loads[node].plus(needs).coresAlong(needs), FULL);
    }

    /** Says whether a link holds the run up. */
    boolean isOverloaded(int node) {
        return exceeds(node, loads[node].cores(), OVERLOADED);
    }

    /** Says whether a shard adds to what fills its node's link, and is not heavy. */
    boolean wouldRelieve(int node, Bandwidth needs) {
        return exceeds(node, loads[node].coresAlong(needs), 1) && needs.cores() > 0 && !isHeavy(node, needs);
    }

    /** Says whether one shard could overload a link that is already full. */
    boolean isHeavy(int node, Bandwidth needs) {
        return needs.cores()
                >= (OVERLOADED - FULL) * meanShare * nodes.get(node).cores();
    }

    private boolean exceeds(int node, double cores, double timesMean) {
        return nodes.size() >= LEAST_NODES && cores / nodes.get(node).cores() > Math.max(CALM, timesMean * meanShare);
    }
}
