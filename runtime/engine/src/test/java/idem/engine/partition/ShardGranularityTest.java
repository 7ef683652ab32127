package idem.engine.partition;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardGranularityTest {
    private static final int FEW = 32;
    private static final int FOR_SHUFFLE = 72;
    private static final int MANY = 192;

    /** Objects in a ring, each of which is called by those at the given distances. */
    private static int shardsFor(int size, int... distances) {
        List<int[]> graph = IntStream.range(0, size)
                .mapToObj(object -> IntStream.of(distances)
                        .map(distance -> Math.floorMod(object + distance, size))
                        .sorted()
                        .toArray())
                .toList();
        return ShardGranularity.choose(new Graph(graph), FEW, FOR_SHUFFLE, MANY);
    }

    @Test
    void aMeshThatSmallShardsWouldShredGetsLargeOnes() {
        assertThat(shardsFor(4096, -64, -1, 1, 64)).isEqualTo(FEW);
    }

    @Test
    void aMeshThatIsLargeEnoughKeepsSmallShards() {
        assertThat(shardsFor(400_000, -64, -1, 1, 64)).isEqualTo(MANY);
    }

    @Test
    void requestsThatFlowOneWayKeepSmallShards() {
        assertThat(shardsFor(4096, 1, 64)).isEqualTo(MANY);
    }

    @Test
    void manySendersThatEachFeedManyMergesGetLargeShards() {
        assertThat(shardsForMerges(400, 32)).isEqualTo(FEW);
    }

    @Test
    void theyKeepSmallOnesIfTheyAreTooFewToBalance() {
        assertThat(shardsForMerges(40, 32)).isEqualTo(MANY);
    }

    @Test
    void theyGetShardsOfAMiddleSizeIfTheyAreManyMoreThanTheLinks() {
        assertThat(shardsForMerges(40_000, 32)).isEqualTo(FOR_SHUFFLE);
        assertThat(shardsForMerges(40_000, 1)).isEqualTo(MANY);
    }

    @Test
    void aFewHundredThatAreToldOfEachRoundGetLargeShardsOnlyIfTheyAlsoFeedAMerge() {
        List<int[]> graph = new ArrayList<>(Collections.nCopies(401, new int[] {0}));
        assertThat(ShardGranularity.choose(new Graph(graph), FEW, FOR_SHUFFLE, MANY))
                .isEqualTo(MANY);
        graph.add(IntStream.range(0, 401).toArray());
        assertThat(ShardGranularity.choose(new Graph(graph), FEW, FOR_SHUFFLE, MANY))
                .isEqualTo(FEW);
    }

    private static int shardsForMerges(int senders, int merges) {
        int[] all = IntStream.range(0, senders).toArray();
        List<int[]> graph = IntStream.range(0, senders + merges)
                .mapToObj(object -> object < senders ? new int[0] : all)
                .toList();
        return ShardGranularity.choose(new Graph(graph), FEW, FOR_SHUFFLE, MANY);
    }

    @Test
    void aGraphThatNoCutSuitsKeepsSmallShards() {
        assertThat(shardsFor(4096, -1500, -700, 700, 1500)).isEqualTo(MANY);
    }
}
