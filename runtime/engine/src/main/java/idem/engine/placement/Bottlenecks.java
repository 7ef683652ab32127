package idem.engine.placement;

import idem.engine.trace.ResultTrace;
import idem.engine.trace.Span;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Finds the nodes that a run's results keep waiting for. Loads don't show those: a machine that its host stops for a tenth of a second
 * now and then is half idle, and yet ends every round last.
 */
final class Bottlenecks {
    private static final double MEMORY_NS = 3e9;

    /** A longer wait is mostly a lost packet, a checkpoint or cold code, and says no more about the next round than this does. */
    private static final long LONGEST_COUNTED_US = 60_000;

    /** Of dozens of nodes, one that has this share of the waiting is there by no chance. */
    private static final double SHARE = 0.15;

    /** So that a few early results convict nobody. */
    private static final double LEAST_TOTAL_US = 6e6;

    private final Map<Integer, Double> waitedUsByNode = new TreeMap<>();
    private double totalUs;
    private long heardNs;
    private long publishedUs;

    Bottlenecks(long nowNs) {
        heardNs = nowNs;
    }

    /** A hop counts against both its ends. */
    void hear(ResultTrace trace, long nowNs) {
        // A result is offered again until it is saved.
        if (trace.publishedUs() <= publishedUs) {
            return;
        }
        publishedUs = trace.publishedUs();
        double kept = Math.exp((double) (heardNs - nowNs) / MEMORY_NS);
        heardNs = nowNs;
        waitedUsByNode.replaceAll((_, us) -> kept * us);
        waitedUsByNode.values().removeIf(us -> us < 1_000);
        totalUs = kept * totalUs + (double) (trace.publishedUs() - trace.startUs());
        for (Span span : trace.spans()) {
            double us = (double) Math.min(span.lengthUs(), LONGEST_COUNTED_US);
            IntStream.of(span.node(), span.fromNode())
                    .filter(node -> node != Span.NO_NODE)
                    .distinct()
                    .forEach(node -> waitedUsByNode.merge(node, us, Double::sum));
        }
    }

    List<Integer> nodes() {
        return waitedUsByNode.entrySet().stream()
                .filter(waited -> waited.getValue() > SHARE * Math.max(totalUs, LEAST_TOTAL_US))
                .map(Map.Entry::getKey)
                .toList();
    }
}
