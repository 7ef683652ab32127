package idem.engine.run;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.partition.Graphs;
import idem.engine.partition.Partition;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FirstPlacementTest {
    private static final int DISPATCHERS = 600;
    private static final int WORKERS = 39_000;
    private static final int MERGES = 400;

    @ParameterizedTest
    @ValueSource(ints = {3, 8, 64, 600, 1000})
    void aNodeFeedsFewMergesAndHasItsShareOfWorkers(int nodes) {
        List<int[]> graph = Graphs.scatterAndMerge(DISPATCHERS, WORKERS, MERGES);
        Partition partition = Partition.of(graph, 6 * nodes, Math.max(nodes, 64));
        Course unplaced = Course.unplaced(partition.shards());

        List<RunCommand.Move> moves = Placement.first(partition.line(), unplaced, Courses.members(nodes));

        assertThat(moves).hasSize(partition.shards());
        List<ShardRecord> shards = Courses.moved(unplaced, moves).shards();
        int[] workers = new int[nodes];
        Set<List<Integer>> crossings = new HashSet<>();
        for (int merge = graph.size() - 1 - MERGES; merge < graph.size() - 1; merge++) {
            int to = shards.get(partition.shardOf()[merge]).owner().node();
            for (int worker : graph.get(merge)) {
                int from = shards.get(partition.shardOf()[worker]).owner().node();
                workers[from]++;
                if (from != to) {
                    crossings.add(List.of(from, to));
                }
            }
        }
        assertThat(crossings).hasSizeLessThan(3 * nodes / 2);
        assertThat(Arrays.stream(workers).max().orElseThrow())
                .isLessThan(WORKERS / nodes * (nodes < 64 ? 21 : 25) / 20);
        if (nodes >= 600) {
            assertThat(workers[shards.get(partition.shardOf()[0]).owner().node()])
                    .isZero();
        }
    }
}
