package idem.engine.placement;

import idem.engine.trace.ResultTrace;
import idem.engine.trace.Span;
import idem.engine.trace.WaitKind;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Finds the nodes that a run's results keep waiting for. Loads don't show those: a machine that its host stops for a tenth of a second
 * now and then is half idle, and yet ends every round last.
 */
final class Bottlenecks {
    /**
     * How much waiting convicts a node.
     *
     * @param longestCountedUs a longer wait is mostly a lost packet, a checkpoint or cold code, and says no more about the next round
     * @param share of dozens of nodes, one that has this much of the waiting is there by no chance
     */
    private record Rule(double memoryNs, long longestCountedUs, double share) {
        /** So that a few early results convict nobody. */
        double leastTotalUs() {
            return 2 * memoryNs / 1_000;
        }
    }

    private static final Rule USUAL = new Rule(3e9, 60_000, 0.15);

    /** Larger machines have longer rounds, and more to lose by a wrong move. See journal/what-million-waits-for.md. */
    private static final Rule ON_SEVERAL_CORES = new Rule(6e9, 450_000, 0.28);

    /** These say nothing of a node's speed. */
    private static final Set<WaitKind> RECOVERY =
            EnumSet.of(WaitKind.FAILOVER, WaitKind.UNTRACED, WaitKind.FETCH, WaitKind.RESTORE, WaitKind.REPLAY);

    private final Rule rule;
    private final Map<Integer, Double> waitedUsByNode = new TreeMap<>();
    private double totalUs;
    private long heardNs;
    private long publishedUs;

    Bottlenecks(boolean severalCores, long nowNs) {
        rule = severalCores ? ON_SEVERAL_CORES : USUAL;
        heardNs = nowNs;
    }

    /** A hop counts against both its ends. */
    void hear(ResultTrace trace, long nowNs) {
        // A result is offered again until it is saved.
        if (trace.publishedUs() <= publishedUs) {
            return;
        }
        publishedUs = trace.publishedUs();
        double kept = Math.exp((double) (heardNs - nowNs) / rule.memoryNs);
        heardNs = nowNs;
        waitedUsByNode.replaceAll((_, us) -> kept * us);
        waitedUsByNode.values().removeIf(us -> us < 1_000);
        totalUs = kept * totalUs + (double) (trace.publishedUs() - trace.startUs());
        for (Span span : trace.spans()) {
            double us = RECOVERY.contains(span.kind()) ? 0 : (double) Math.min(span.lengthUs(), rule.longestCountedUs);
            IntStream.of(span.node(), span.fromNode())
                    .filter(node -> node != Span.NO_NODE)
                    .distinct()
                    .forEach(node -> waitedUsByNode.merge(node, us, Double::sum));
        }
    }

    List<Integer> nodes() {
        return waitedUsByNode.entrySet().stream()
                .filter(waited -> waited.getValue() > rule.share * Math.max(totalUs, rule.leastTotalUs()))
                .map(Map.Entry::getKey)
                .toList();
    }
}
