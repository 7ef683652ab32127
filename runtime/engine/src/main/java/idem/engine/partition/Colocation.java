package idem.engine.partition;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Finds programs that should start on one node. A few objects with few references most often take turns, and are then a
 * hundred times as slow on several nodes. If they don't, one node with about a core for each is not much worse than many.
 * Either way the placer needs seconds to find out, and a short run is over by then.
 */
public final class Colocation {
    /** A ring or a star has so many references for each object at most. Denser graphs are built to work in parallel. */
    private static final int SPARSE = 2;

    /** It leaves some room for a wrong guess, as of a ring that is really a pipeline. */
    private static final int SHARDS_PER_BUSY_OBJECT = 3;

    /** A wrong guess about a ring makes it at most so many times as slow, until the placer acts. */
    private static final int MOST_BUSY_IN_RING = 4;

    private Colocation() {}

    /**
     * Says whether a graph should start on one node of so many {@code cores}.
     *
     * @param started the receiver of each of the wiring's requests
     */
    public static boolean suits(Graph graph, int[] started, int cores) {
        return isSparse(graph) && breadth(graph, started) < 2L * cores;
    }

    /**
     * Says whether a graph is little else than a ring with a few tokens. Such a program waits for every hop, also to and from
     * its children, so even one core serves it better than many nodes.
     */
    public static boolean isRing(Graph graph, int[] started) {
        return isSparse(graph) && breadth(graph, started) <= Math.min(MOST_BUSY_IN_RING, graph.size() / 2);
    }

    /**
     * Returns the most shards that a graph which starts on one node is worth cutting into. A token pays for each shard on its way,
     * so a ring must not be cut finer just because there are more cores.
     */
    public static int mostShards(Graph graph, int[] started, int nodes) {
        return Math.max(SHARDS_PER_BUSY_OBJECT * breadth(graph, started), 2 * nodes);
    }

    private static boolean isSparse(Graph graph) {
        return graph.edges() <= (long) SPARSE * graph.size();
    }

    /** Guesses how many objects can be busy at once. In a ring that is one for each token, and one that lags. */
    private static int breadth(Graph graph, int[] started) {
        int[] tokens = new int[graph.size()];
        IntStream.of(started).forEach(object -> tokens[object]++);
        int[] walkOf = new int[graph.size()];
        Arrays.fill(walkOf, -1);
        int breadth = graph.size();
        for (int first = 0; first < graph.size(); first++) {
            int object = first;
            for (; object >= 0 && walkOf[object] < 0; object = graph.soleSender(object)) {
                walkOf[object] = first;
            }
            if (object >= 0 && walkOf[object] == first) {
                breadth -= idleInRing(graph, object, tokens);
            }
        }
        return breadth;
    }

    private static int idleInRing(Graph graph, int station, int[] tokens) {
        int idle = -1;
        int next = station;
        do {
            idle += 1 - tokens[next];
            next = graph.soleSender(next);
        } while (next != station);
        return Math.max(0, idle);
    }
}
