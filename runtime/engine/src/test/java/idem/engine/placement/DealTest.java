package idem.engine.placement;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.partition.Graph;
import idem.engine.partition.Graphs;
import idem.engine.partition.Partition;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DealTest {
    private static final int DISPATCHERS = 600;
    private static final int WORKERS = 39_000;
    private static final int MERGES = 400;

    @ParameterizedTest
    @ValueSource(ints = {3, 8, 64, 600, 1000})
    void aNodeFeedsFewMergesAndHasItsShareOfWorkers(int nodes) {
        List<int[]> graph = Graphs.scatterAndMerge(DISPATCHERS, WORKERS, MERGES);
        Partition partition = Partition.of(new Graph(graph), 6 * nodes, Math.max(nodes, 64));

        int[] owners = new ModelRun(nodes, partition.shards(), 1, partition.line()).owners;

        int[] workers = new int[nodes];
        Set<List<Integer>> crossings = new HashSet<>();
        for (int merge = graph.size() - 1 - MERGES; merge < graph.size() - 1; merge++) {
            int to = owners[partition.shardOf()[merge]];
            for (int worker : graph.get(merge)) {
                int from = owners[partition.shardOf()[worker]];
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
            assertThat(workers[owners[partition.shardOf()[0]]]).isZero();
        }
    }

    @Test
    void centralShardsStartApartThoughOneNodeHasRoomForThem() {
        int nodes = 16;
        List<int[]> graph = Graphs.scatterAndMerge(DISPATCHERS, WORKERS, MERGES);
        Partition partition = Partition.of(new Graph(graph), 16 * nodes, nodes);

        int[] owners = new ModelRun(nodes, partition.shards(), 1, partition.line()).owners;

        assertThat(owners[partition.shardOf()[0]]).isNotEqualTo(owners[partition.shardOf()[graph.size() - 1]]);
    }
}
