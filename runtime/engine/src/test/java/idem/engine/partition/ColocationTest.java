package idem.engine.partition;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ColocationTest {
    private static final int[] FIRST = {0};

    private static List<int[]> graph(int size, IntFunction<IntStream> senders) {
        return IntStream.range(0, size)
                .mapToObj(object -> senders.apply(object).toArray())
                .toList();
    }

    private static List<int[]> star(int clients) {
        return graph(1 + clients, object -> object == 0 ? IntStream.rangeClosed(1, clients) : IntStream.empty());
    }

    @Test
    void aFewObjectsStartTogetherIfANodeHasAboutACoreForEach() {
        assertThat(Colocation.suits(new Graph(star(8)), FIRST, 8)).isTrue();
        assertThat(Colocation.suits(new Graph(star(8)), FIRST, 4)).isFalse();
        assertThat(Colocation.suits(new Graph(star(1)), FIRST, 1)).isFalse();
    }

    @Test
    void aRingCountsByItsTokens() {
        List<int[]> ring = graph(500, object -> IntStream.of((object + 1) % 500));
        assertThat(Colocation.suits(new Graph(ring), FIRST, 2)).isTrue();
        assertThat(Colocation.mostShards(new Graph(ring), FIRST, 1)).isEqualTo(6);
        assertThat(Colocation.mostShards(new Graph(ring), FIRST, 50))
                .as("enough to use every node's memory")
                .isEqualTo(100);
        assertThat(Colocation.suits(new Graph(ring), IntStream.range(0, 100).toArray(), 8))
                .isFalse();
    }

    @Test
    void onlyARingWithFewTokensIsWorthASingleCore() {
        List<int[]> ring = graph(24, object -> IntStream.of((object + 1) % 24));
        assertThat(Colocation.isRing(new Graph(ring), new int[3])).isTrue();
        assertThat(Colocation.isRing(new Graph(ring), new int[4])).isFalse();
        assertThat(Colocation.isRing(new Graph(star(2)), FIRST)).isFalse();
    }

    @Test
    void aPipelineDoesNot() {
        assertThat(Colocation.suits(new Graph(graph(500, object -> IntStream.of(object - 1))), FIRST, 8))
                .isFalse();
    }

    @Test
    void objectsThatAllCallEachOtherStartApart() {
        assertThat(Colocation.suits(new Graph(graph(6, _ -> IntStream.range(0, 6))), FIRST, 8))
                .isFalse();
    }
}
