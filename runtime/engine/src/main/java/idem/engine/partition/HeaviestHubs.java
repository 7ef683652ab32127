package idem.engine.partition;

import idem.engine.partition.Roles.Role;
import java.util.Arrays;
import java.util.Comparator;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Finds the objects that talk to so many others that their packets alone can fill a machine. No more machines relieve them, and
 * the whole run waits for each, so on a large cluster they get machines of their own.
 */
final class HeaviestHubs {
    private static final int LEAST_NODES = 32;
    private static final int NODES_PER_HUB = 16;

    /** Such an object has as many neighbours as this many nodes have objects. */
    private static final int NODES_OF_NEIGHBOURS = 6;

    private HeaviestHubs() {}

    /** Lists their shards, the heaviest first. */
    static int[] shardsOf(Graph graph, Roles roles, int[] shardOf, int nodes) {
        // Without a layer of hubs below the central ones, the workers set the pace, and they are cut to fill every node
        // evenly.
        if (nodes < LEAST_NODES || !Arrays.asList(roles.roles()).contains(Role.HUB)) {
            return new int[0];
        }
        IntUnaryOperator degree = object -> graph.fanIn(object) + graph.fanOut(object);
        // Each of a final total's senders speaks for many objects, so its degree understates it.
        IntPredicate isTotal = object -> roles.roles()[object] == Role.CENTRAL && graph.fanIn(object) >= LEAST_NODES;
        long leastDegree = (long) NODES_OF_NEIGHBOURS * graph.size() / nodes;
        return IntStream.range(0, graph.size())
                .filter(object -> roles.roles()[object] != Role.WORKER)
                .filter(isTotal.or(object -> degree.applyAsInt(object) >= leastDegree))
                .boxed()
                .sorted(Comparator.comparing(isTotal::test)
                        .thenComparingInt(degree::applyAsInt)
                        .reversed())
                .mapToInt(object -> shardOf[object])
                .distinct()
                .limit(nodes / NODES_PER_HUB)
                .toArray();
    }
}
