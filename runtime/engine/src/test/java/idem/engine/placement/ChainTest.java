package idem.engine.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs whose shards take turns, and so mostly wait for the network. */
class ChainTest {
    private static ModelRun ring(int nodes, int shards) {
        var run = new ModelRun(nodes, shards, 20e-6);
        run.hopSeconds = 1e-3;
        return run;
    }

    @ParameterizedTest
    @CsvSource({"2, 2", "3, 2", "3, 18", "20, 48", "600, 48"})
    void aRingGathersOnOneNodeAndSeldomLeavesIt(int nodes, int shards) {
        ModelRun run = ring(nodes, shards);
        run.run(3);
        int secondsApart = 0;
        for (int second = 0; second < 200; second++) {
            secondsApart += run.crossings() > 0 ? 1 : 0;
            run.run(1);
        }
        assertThat(secondsApart).isLessThan(10);
    }

    /** On an overloaded machine, taking in a packet costs far more than serving it. */
    @Test
    void aRingGathersAndStaysThoughItsPacketsTookSeveralCores() {
        ModelRun run = ring(50, 300);
        run.hopSeconds = 20e-3;
        run.byChance = true;
        run.receivingCores = 0.006;
        run.run(5);
        assertThat(run.crossings()).isZero();

        run.receivingCores = 0.002;
        run.stalled = true;
        run.moves = 0;
        run.run(20);
        assertThat(run.moves).isZero();
    }

    @Test
    void aRingOfThousandsGathersOnAFewNodes() {
        ModelRun run = ring(600, 3600);
        run.run(25);
        assertThat(run.crossings()).isLessThan(60);
    }

    @Test
    void aRingThatNoNodeHasRoomForCrossesAFewTimes() {
        ModelRun run = ring(8, 48);
        run.roomBytes = 16 << 20;
        run.weigh(1 << 20);
        run.run(15);
        assertThat(run.crossings()).isLessThanOrEqualTo(12);
        assertThat(run.members).allMatch(member -> run.shardsOn(member.node()) <= 16);
    }

    @Test
    void aRingThatWouldTakeLongToFetchStaysPut() {
        ModelRun run = ring(8, 48);
        run.roomBytes = Long.MAX_VALUE;
        run.weigh(1L << 30);
        run.run(15);
        assertThat(run.moves).isZero();
    }

    @Test
    void aRingThatBeganOnALoneNodeStaysThereWhenTheClusterGrows() {
        ModelRun run = ring(1, 48);
        run.run(5);
        run.members = ModelRun.members(8);
        run.run(15);
        assertThat(run.moves).isZero();
    }

    @Test
    void aRunThatTurnsToComputingIsSpreadAgain() {
        ModelRun run = ring(8, 48);
        run.run(10);
        run.hopSeconds = 0;
        Arrays.fill(run.work, 0.02);
        run.run(10);
        assertThat(run.run(5)).isGreaterThan(0.8);
    }

    @Test
    void busyNeighboursAreNotPutOnOneNode() {
        var run = new ModelRun(8, 48, 20e-6);
        Arrays.fill(run.work, 0, 6, 0.02);

        run.run(30);

        assertThat(Arrays.copyOf(run.owners, 6)).doesNotHaveDuplicates();
    }

    @Test
    void aRingThatNoLongerWorksStaysPut() {
        ModelRun run = ring(8, 48);
        run.stalled = true;

        run.run(15);

        assertThat(run.moves).isZero();
    }

    @Test
    void aRingThatHasFilledANodeIsNotGatheredAgain() {
        ModelRun run = ring(8, 48);
        assertThat(run.rebalancer.wouldPart(List.of(0, 1), run.members)).isTrue();
        run.rebalancer.hearOfFullNode();
        run.run(15);
        assertThat(run.moves).isZero();
    }

    @Test
    void shardsThatTheDealPutTogetherAreNotParted() {
        ModelRun run = ring(8, 48);
        assertThat(run.rebalancer.wouldPart(List.of(0, 8, 16), run.members)).isFalse();
    }
}
