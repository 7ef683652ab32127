package idem.cluster.leader.queue;

import static idem.cluster.leader.queue.Allotments.STEADY_MS;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.leader.queue.Allotments.Tenant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AllotmentsTest {
    private final Allotments allotments = new Allotments();
    private final List<Integer> nodes =
            new ArrayList<>(IntStream.range(0, 64).boxed().toList());
    private long nowMs;

    @Test
    void runsThatComeOneByOneEndWithLikeAndDisjointShares() {
        review(1);
        assertThat(allotments.of(1)).isEmpty();
        allotments.review(List.of(new Tenant(1, 1, 64, Set.copyOf(nodes)), tenant(2)), nodes, nowMs);
        assertThat(allotments.of(1)).containsExactlyInAnyOrderElementsOf(nodes.subList(0, 32));
        review(1, 2, 3);
        review(1, 2, 3, 4);

        assertThat(sizesOf(1, 2, 3, 4)).containsOnly(16);
        assertThat(LongStream.rangeClosed(1, 4).boxed().flatMap(run -> allotments.of(run).stream()))
                .doesNotHaveDuplicates();
    }

    @Test
    void tooFewNodesAreShared() {
        nodes.subList(11, 64).clear();
        review(1, 2, 3);

        assertThat(sizesOf(1, 2, 3)).containsOnly(0);
    }

    @Test
    void theNodesOfARunThatEndsGoToTheNextOrElseToTheOthers() {
        review(1, 2);
        Set<Integer> first = allotments.of(1);
        Set<Integer> second = allotments.of(2);
        review(2);
        nowMs += STEADY_MS - 1;
        review(2, 3);
        assertThat(allotments.of(2)).isEqualTo(second);
        assertThat(allotments.of(3)).isEqualTo(first);

        review(3);
        nowMs += STEADY_MS;
        review(3);
        assertThat(allotments.of(3)).isEmpty();
    }

    @Test
    void aRunTakesNodesFromOthersOnlyOnceItHasLostAThirdOfItsShareForAWhile() {
        review(1, 2);
        nowMs += STEADY_MS;
        nodes.subList(0, 10).clear();
        review(1, 2);
        nowMs += STEADY_MS;
        review(1, 2);
        assertThat(allotments.of(2)).hasSize(32);

        nodes.subList(0, 22).clear();
        review(1, 2);
        assertThat(allotments.of(2)).hasSize(32);
        nowMs += STEADY_MS;
        review(1, 2);
        assertThat(sizesOf(1, 2)).containsOnly(16);
    }

    @Test
    void sharesGoByWeightUpToWhatARunCanUse() {
        allotments.review(
                List.of(new Tenant(1, 16, 10, Set.of()), new Tenant(2, 2, 64, Set.of()), tenant(3)), nodes, 0);

        assertThat(sizesOf(1, 2, 3)).containsExactly(10, 36, 18);
    }

    @Test
    void aNewLeaderLeavesRunsWhereTheyAre() {
        Set<Integer> high = Set.copyOf(nodes.subList(32, 64));
        Set<Integer> low = Set.copyOf(nodes.subList(0, 32));
        allotments.review(List.of(new Tenant(1, 1, 64, high), new Tenant(2, 1, 64, low)), nodes, 0);

        assertThat(List.of(allotments.of(1), allotments.of(2))).containsExactly(high, low);
    }

    private void review(long... runs) {
        allotments.review(LongStream.of(runs).mapToObj(this::tenant).toList(), nodes, nowMs);
    }

    private Tenant tenant(long run) {
        return new Tenant(run, 1, 64, allotments.of(run));
    }

    private List<Integer> sizesOf(long... runs) {
        return LongStream.of(runs).mapToObj(run -> allotments.of(run).size()).toList();
    }
}
