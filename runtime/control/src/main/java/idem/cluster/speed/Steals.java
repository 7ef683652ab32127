package idem.cluster.speed;

import idem.engine.ports.ClusterScale;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * What the leader knows of the time that the nodes lose to their hypervisors, whether it is stolen or goes on dear wake-ups.
 *
 * <p>A machine that loses a fifth of its time does so in stalls of up to half a second. That is no case for {@link SlowNodes}, but among
 * hundreds of machines one of them is always in a stall, and a program that works in rounds waits for it while the rest are idle. So
 * the worst are <em>preempted</em>: runs leave them out for as long as the others have time to spare. See journal/stolen-time.md.
 */
public record Steals(Map<Integer, Integer> permilleByNode, Set<Integer> preempted) {
    public static final Steals NONE = new Steals(Map.of(), Set.of());

    private static final int NODES_PER_PREEMPTED = 6;

    /** A preempted node loses at least so much, and so many times what the median node does. */
    private static final int LEAST_PERMILLE = 50;

    private static final int TIMES_THE_MEDIAN = 2;

    /** A node that is preempted already counts as this much worse, since each change costs a round of moves. */
    private static final double INCUMBENCY = 2;

    /** With more of the nodes saturated, the run needs every core. */
    private static final double SATURATED_SHARE = 0.5;

    /** Leaving nodes out is meant to fill the others, so they come back only if nearly all of those are full. */
    private static final double SATURATED_SHARE_WITHOUT_THEM = 0.75;

    /** A machine whose wake-ups take longer than this many of the median one's loses that excess too, on most of its work. */
    private static final double WAKE_UPS_ALIKE = 1.15;

    private static final double SHARE_LIKE_WAKE_UPS = 0.7;

    /** Returns 0 for a node that has lost too little to say so. */
    public int permilleOf(int node) {
        return permilleByNode.getOrDefault(node, 0);
    }

    /** Judges the {@code live} nodes afresh, by their latest reports. A small cluster seldom waits for a stall, and has more need of every core. */
    Steals review(List<Integer> live, Map<Integer, Steal> reports, ClusterScale scale) {
        List<Integer> heard = live.stream().filter(reports::containsKey).toList();
        long[] wakeUps = heard.stream()
                .mapToLong(node -> reports.getOrDefault(node, Steal.NONE).wakeUpNs())
                .filter(ns -> ns > 0)
                .sorted()
                .toArray();
        long usualNs = 2 * wakeUps.length > live.size() ? wakeUps[wakeUps.length / 2] : 0;
        var latest = new Steals(
                heard.stream()
                        .collect(Collectors.toMap(
                                node -> node, node -> lossOf(reports.getOrDefault(node, Steal.NONE), usualNs))),
                Set.of());
        long saturated = heard.stream()
                .filter(node -> reports.getOrDefault(node, Steal.NONE).isSaturated())
                .count();
        if (!scale.isLarge()
                || saturated > (preempted.isEmpty() ? SATURATED_SHARE : SATURATED_SHARE_WITHOUT_THEM) * live.size()) {
            return latest;
        }
        int median = live.stream().mapToInt(latest::permilleOf).sorted().toArray()[live.size() / 2];
        ToDoubleFunction<Integer> weight =
                node -> latest.permilleOf(node) * (preempted.contains(node) ? INCUMBENCY : 1);
        return new Steals(
                latest.permilleByNode,
                heard.stream()
                        .filter(node ->
                                weight.applyAsDouble(node) >= Math.max(LEAST_PERMILLE, TIMES_THE_MEDIAN * median))
                        .sorted(Comparator.comparingDouble(weight).reversed())
                        .limit(live.size() / NODES_PER_PREEMPTED)
                        .collect(Collectors.toSet()));
    }

    private static int lossOf(Steal steal, long usualWakeUpNs) {
        double excess = usualWakeUpNs == 0 || steal.wakeUpNs() == 0
                ? 0
                : Math.max(0, 1 - WAKE_UPS_ALIKE * (double) usualWakeUpNs / (double) steal.wakeUpNs());
        return steal.permille() + (int) (1_000 * SHARE_LIKE_WAKE_UPS * excess);
    }
}
