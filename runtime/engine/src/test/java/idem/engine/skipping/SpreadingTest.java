package idem.engine.skipping;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SpreadingTest {
    private static final int[] HOMES = {0, 0, 0, 0, 0, 1};
    private static final long[] COSTS = {9, 10, 8, 0, 7, 1};

    @Test
    void busyNeighboursGetShardsOfTheirOwnAndTheRestStay() {
        assertThat(Spreading.of(HOMES, 8, COSTS, _ -> true)).containsExactly(4, 0, 2, 0, 6, 1);
    }

    @Test
    void noObjectLeavesAShardThatForbidsIt() {
        assertThat(Spreading.of(HOMES, 8, COSTS, shard -> shard != 0)).isEqualTo(HOMES);
    }
}
