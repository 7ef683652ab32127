package idem.engine.run;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CadenceTest {
    private static final long MS = 1_000_000;

    @Test
    void restsTwentyTimesAsLongAsTheCheckpointsTook() {
        assertThat(restMs(60_000, 300, 0.1)).isEqualTo(6_000);
    }

    @Test
    void leavesTheBusiestShardLittleToReplay() {
        assertThat(restMs(60_000, 300, 0.5)).isEqualTo(3_000);
    }

    @Test
    void neverSpendsMoreThanHalfTheTimeOnCheckpoints() {
        assertThat(restMs(60_000, 4_000, 1)).isEqualTo(4_000);
    }

    @Test
    void measuresAYoungRunAgainSoon() {
        assertThat(restMs(2_500, 1_000, 0.1)).isEqualTo(2_500);
    }

    private static long restMs(long calledMs, long tookMs, double busiest) {
        var cadence = new Cadence(0);
        cadence.called(calledMs * MS);
        cadence.completed((calledMs + tookMs) * MS, busiest);
        long restMs = 0;
        while (!cadence.isDue((calledMs + tookMs + restMs) * MS)) {
            restMs++;
        }
        return restMs;
    }
}
