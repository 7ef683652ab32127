package idem.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.placement.ShardLoad;
import idem.engine.placement.Traffic;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class LoadGaugeTest {
    private static final long MS = 1_000_000;

    private final LoadGauge gauge = new LoadGauge(0, _ -> Traffic.NONE, 0);

    @Test
    void aReplayIsLeftOut() {
        gauge.update(900 * MS, new LoadGauge.Totals(900 * MS, 0, 9000, 0));
        assertThat(gauge.take(1000 * MS, 0)).isNull();
        gauge.update(1900 * MS, new LoadGauge.Totals(1000 * MS, 0, 10_000, 0));
        assertThat(gauge.take(2000 * MS, 0)).isEqualTo(new ShardLoad(0, 1000 * MS, 100 * MS, 0, 1000, 0, Traffic.NONE));
    }

    @Test
    void tasksThatCouldBeLentAreCountedApart() {
        assertThat(gauge.take(1000 * MS, 0)).isNull();
        gauge.update(2000 * MS, new LoadGauge.Totals(210 * MS, 0, 5, 200 * MS));
        assertThat(gauge.take(2000 * MS, 210 * MS))
                .isEqualTo(new ShardLoad(0, 1000 * MS, 20 * MS, 0, 5, 400 * MS, Traffic.NONE, 0, 210 * MS));
    }

    @Test
    void timeForWhichOthersHadItsCoreCountsAsItsOwn() {
        assertThat(gauge.take(1000 * MS, 50 * MS)).isNull();
        gauge.update(2000 * MS, new LoadGauge.Totals(100 * MS, 0, 5, 0));
        assertThat(Objects.requireNonNull(gauge.take(2000 * MS, 450 * MS)).busyNs())
                .isEqualTo(500 * MS);
    }
}
