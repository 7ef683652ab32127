package idem.engine.partition;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Shapes of program, as each object's senders. */
public final class Graphs {
    private Graphs() {}

    /** In this order: a source, dispatchers, their workers, merges of random workers in very unequal numbers, and a total. */
    public static List<int[]> scatterAndMerge(int dispatchers, int workers, int merges) {
        List<int[]> graph = new ArrayList<>(List.of(new int[0]));
        IntStream.range(0, dispatchers).forEach(_ -> graph.add(new int[] {0}));
        List<IntStream.Builder> feeders =
                IntStream.range(0, merges).mapToObj(_ -> IntStream.builder()).toList();
        Random random = new Random(1);
        for (long worker = 0; worker < workers; worker++) {
            feeders.get((int) (merges * Math.pow(random.nextDouble(), 2))).add(graph.size());
            graph.add(new int[] {1 + (int) (worker * dispatchers / workers)});
        }
        feeders.forEach(senders -> graph.add(senders.build().toArray()));
        graph.add(IntStream.range(graph.size() - merges, graph.size()).toArray());
        return graph;
    }
}
