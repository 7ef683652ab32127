package idem.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LingerTest {
    private static final long MOST_NS = 100_000_000;
    private static final Linger LINGER = Linger.upTo(MOST_NS);

    @Test
    void framesThatComeAtAnyTimeShareAFewWritesAndNoneIsLate() {
        long[] queuedNs = LongStream.range(-500, 500).map(ms -> ms * 1_000_000).toArray();

        assertThat(LongStream.of(queuedNs).map(nowNs -> LINGER.dueNs(nowNs, 48) - nowNs))
                .allMatch(waitNs -> waitNs >= 0 && waitNs <= MOST_NS);
        assertThat(LongStream.of(queuedNs).map(nowNs -> LINGER.dueNs(nowNs, 48)).distinct())
                .hasSizeLessThanOrEqualTo(20);
    }

    @Test
    void nothingWaitsWithoutLeaveOrInASmallCluster() {
        assertThat(Linger.upTo(0).dueNs(12_344, 48)).isEqualTo(12_344);
        assertThat(LINGER.dueNs(12_344, 4)).isEqualTo(12_344);
    }
}
