package idem.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MeterTest {
    private final Meter meter = new Meter();

    @Test
    void onlyACommitShortensTheReplayAndOnlyToItsSnapshot() {
        meter.start(0);
        meter.spent(100);
        var _ = meter.checkpoint(1_000, 5, 0, 0, 0);
        meter.spent(20);
        assertThat(meter.exposureNs(0)).isEqualTo(120);

        var _ = meter.checkpoint(2_000, 5, 0, 0, 0);
        meter.spent(3);
        meter.commit();
        assertThat(meter.exposureNs(0)).isEqualTo(3);
    }
}
