package idem.cluster.speed;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.ports.ClusterScale;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TraitMeterTest {
    private static final long MS = 1_000_000;

    private final TraitMeter meter = new TraitMeter();
    private CpuTimes times = new CpuTimes(0, 0);
    private long wakeUpNs;

    TraitMeterTest() {
        test(20);
        var _ = meter.report();
    }

    @Test
    void aMachineThatStaysAsItIsSaysNothing() {
        assertThat(read(100, 1)).isEmpty();
    }

    @Test
    void itTellsOfALossAtOnceAndOfItsEndSlowly() {
        assertThat(read(1, 0)).isEmpty();

        assertThat(read(1, 80)).extracting(Traits::stolenPermille).containsExactly(160);

        assertThat(read(10, 0)).hasSizeBetween(1, 4).allMatch(traits -> traits.stolenPermille() > 50);
    }

    @Test
    void itTellsOfItsFirstWakeUpsAndRepeatsThatNowAndThen() {
        wakeUpNs = 100_000;

        assertThat(read(1, 0)).containsExactly(new Traits(20 * MS, wakeUpNs, 0));
        assertThat(read(40, 0)).hasSize(2);
    }

    /** A busy node that sits on a panel may take three times as long as it did when it was idle. */
    @Test
    void oneBadTestChangesNothingButThreeDo() {
        test(60);
        assertThat(read(1, 0)).isEmpty();

        test(60);
        test(60);
        assertThat(read(1, 0)).extracting(Traits::testNs).containsExactly(60 * MS);
    }

    private void test(long ms) {
        meter.tested(new Timing(ms * MS, ms * MS));
    }

    /** Takes some readings, which are 200 ticks apart, and returns what the leader is told. */
    private List<Traits> read(int readings, int stolenTicks) {
        return IntStream.range(0, readings)
                .boxed()
                .flatMap(_ -> {
                    times = new CpuTimes(times.total() + 200, times.stolen() + stolenTicks);
                    return meter.read(Optional.of(times), wakeUpNs, ClusterScale.LARGE).stream();
                })
                .toList();
    }
}
