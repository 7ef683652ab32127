package idem.engine.placement;

import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The objects that many shards wait for. Both arrays are in wiring order, and no object is in both.
 *
 * @param central a few calls upstream or downstream of most of the graph, like a source of events or a final total
 * @param busy with far more senders than is usual, or with receivers enough to fill several shards
 */
record Hubs(int[] central, int[] busy) {
    private static final int LEAST_DEGREE = 32;
    private static final int TIMES_USUAL_DEGREE = 8;
    private static final int SHARDS_FED = 4;

    /** A test that more than one object in this many pass has found the graph's ordinary workers, not its hubs. */
    private static final int RARITY = 16;

    static Hubs of(Graph graph, int shards) {
        int[] downstream = graph.paths(3, true);
        // One hop fewer, or each collector of a wide layer would count the few sources above it again and again.
        int[] upstream = graph.paths(2, false);
        int most = graph.size() / 2;
        int[] central = rare(graph, object -> downstream[object] > most || upstream[object] > most);
        boolean[] isCentral = new boolean[graph.size()];
        for (int object : central) {
            isCentral[object] = true;
        }
        long manySenders = Math.max(LEAST_DEGREE, TIMES_USUAL_DEGREE * graph.edges() / graph.size());
        long manyReceivers = Math.max(manySenders, (long) SHARDS_FED * graph.size() / shards);
        IntPredicate busy = object -> graph.fanIn(object) >= manySenders || graph.fanOut(object) >= manyReceivers;
        return new Hubs(central, rare(graph, busy.and(object -> !isCentral[object])));
    }

    private static int[] rare(Graph graph, IntPredicate test) {
        int[] found = IntStream.range(0, graph.size()).filter(test).toArray();
        return found.length <= graph.size() / RARITY ? found : new int[0];
    }
}
