package idem.engine.partition;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartitionTest {
    private static List<int[]> graph(int size, IntFunction<int[]> senders) {
        return IntStream.range(0, size).mapToObj(senders).toList();
    }

    private static long referencesCut(List<int[]> graph, Partition partition) {
        int[] shardOf = partition.shardOf();
        return IntStream.range(0, graph.size())
                .mapToLong(object -> Arrays.stream(graph.get(object))
                        .filter(sender -> shardOf[sender] != shardOf[object])
                        .count())
                .sum();
    }

    private static void assertEven(List<int[]> senders, Partition partition, int wanted) {
        Graph graph = new Graph(senders);
        long[] byShard = new long[partition.shards()];
        for (int object = 0; object < graph.size(); object++) {
            byShard[partition.shardOf()[object]] += graph.weight(object);
        }
        LongSummaryStatistics weights = Arrays.stream(byShard, 0, wanted).summaryStatistics();
        assertThat((double) weights.getMax()).isLessThan(1.15 * weights.getAverage());
        assertThat(weights.getMin()).isPositive();
    }

    @ParameterizedTest
    @CsvSource({"4, 4", "64, 8", "5000, 5000"})
    void workersAreSpreadEvenlyAndHubsKeptApart(int wanted, int nodes) {
        // A source, 200 dispatchers with 2,000 workers each, 500 collectors of random workers, and a total.
        int firstWorker = 201;
        int firstCollector = firstWorker + 400_000;
        List<int[]> graph = new ArrayList<>(graph(
                firstCollector, i -> i == 0 ? new int[0] : new int[] {i < firstWorker ? 0 : 1 + i % 200}));
        graph.addAll(graph(
                500,
                c -> IntStream.range(0, 800).map(k -> firstWorker + 500 * k + c).toArray()));
        graph.add(IntStream.range(firstCollector, firstCollector + 500).toArray());

        Partition partition = Partition.of(new Graph(graph), wanted, nodes);

        int[] shardOf = partition.shardOf();
        assertEven(graph, partition, wanted);
        assertThat(Arrays.stream(shardOf, firstWorker, firstCollector).max()).hasValue(wanted - 1);
        assertThat(Arrays.stream(shardOf, firstCollector, shardOf.length).min().orElseThrow())
                .isGreaterThanOrEqualTo(wanted);
        assertThat(shardOf[0]).isGreaterThanOrEqualTo(wanted).isNotEqualTo(shardOf[firstCollector]);
    }

    @Test
    void theSendersOfAMergeShareFewShardsWhileTheirDispatchersKeepApart() {
        List<int[]> graph = Graphs.scatterAndMerge(200, 40_000, 100);

        Partition partition = Partition.of(new Graph(graph), 400, 400);

        int[] shardOf = partition.shardOf();
        for (int[] senders : graph.subList(graph.size() - 101, graph.size() - 1)) {
            long fair = Math.ceilDiv(400 * senders.length, 40_000);
            assertThat(Arrays.stream(senders)
                            .map(sender -> shardOf[sender])
                            .distinct()
                            .count())
                    .isLessThanOrEqualTo(fair + 2);
        }
        assertThat(Arrays.stream(shardOf, 1, 201)).allMatch(shard -> shard >= 400);
        assertEven(graph, partition, 400);
    }

    @Test
    void onManyNodesSmallMergesShareTheirSendersShardsAndLargeOnesDoNot() {
        int workers = 200_000;
        int merges = 2_000;
        int wanted = 256;
        List<int[]> graph = Graphs.scatterAndMerge(3_000, workers, merges);

        int[] shardOf = Partition.of(new Graph(graph), wanted, 16).shardOf();

        int largest = graph.size() - 1 - merges;
        long apart = IntStream.range(largest, largest + merges)
                .flatMap(merge -> IntStream.of(graph.get(merge)).filter(sender -> shardOf[sender] != shardOf[merge]))
                .count();
        assertThat(apart).isLessThan(workers / 5);
        assertThat(shardOf[largest]).isGreaterThanOrEqualTo(wanted);
    }

    @Test
    void onFewNodesWorkersStayWithTheirOnlySender() {
        Partition partition = Partition.of(new Graph(Graphs.scatterAndMerge(200, 40_000, 100)), 48, 8);
        assertThat(Arrays.copyOfRange(partition.shardOf(), 201, 40_201)).isSorted();
        assertThat(partition.line().shards()).isEmpty();
    }

    @Test
    void smallSubtreesAreNotSplit() {
        Random random = new Random(1);
        List<int[]> graph = graph(10_000, i -> i < 1000 ? new int[0] : new int[] {random.nextInt(1000)});
        Partition partition = Partition.of(new Graph(graph), 16, 16);
        assertEven(graph, partition, 16);
        assertThat(referencesCut(graph, partition)).isZero();
    }

    @Test
    void aLongRingIsCutOncePerShard() {
        List<int[]> ring = graph(400_000, i -> new int[] {(i + 1) % 400_000});
        Partition partition = Partition.of(new Graph(ring), 100, 100);
        assertEven(ring, partition, 100);
        assertThat(referencesCut(ring, partition)).isEqualTo(100);
    }

    @Test
    void aGridIsCutIntoBands() {
        List<int[]> grid = graph(
                10_000,
                i -> IntStream.of(i - 100, i - 1, i + 1, i + 100)
                        .map(neighbour -> Math.floorMod(neighbour, 10_000))
                        .toArray());
        Partition partition = Partition.of(new Graph(grid), 10, 10);
        assertThat(partition.shards()).isEqualTo(10);
        assertThat(partition.shardOf()).isSorted();
        assertEven(grid, partition, 10);
    }

    @Test
    void aDenseGraphHasNoHubs() {
        List<int[]> dense = graph(200, _ -> IntStream.range(-1, 200).toArray());
        Partition partition = Partition.of(new Graph(dense), 8, 8);
        assertThat(partition.shards()).isEqualTo(8);
        assertEven(dense, partition, 8);
    }

    @Test
    void everyObjectOfAnyGraphGetsAShard() {
        Random random = new Random(2);
        for (int trial = 0; trial < 2000; trial++) {
            int size = random.nextInt(200);
            int wanted = 1 + random.nextInt(60);
            Partition partition = Partition.of(
                    new Graph(graph(
                            size,
                            _ -> random.ints(random.nextInt(20) == 0 ? size : random.nextInt(3), 0, size)
                                    .distinct()
                                    .toArray())),
                    wanted,
                    wanted);
            assertThat(partition.shards()).isGreaterThanOrEqualTo(wanted);
            assertThat(partition.line().shards()).doesNotHaveDuplicates();
            assertThat(Arrays.stream(partition.shardOf())).hasSize(size).allMatch(shard -> shard < partition.shards());
        }
    }
}
