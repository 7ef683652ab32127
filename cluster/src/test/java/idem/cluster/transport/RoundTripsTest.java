package idem.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class RoundTripsTest {
    private static final Address PEER = Address.loopback(1);

    private long nowNs;
    private final RoundTrips trips = new RoundTrips(() -> nowNs);

    @Test
    void aSteadyDelayCountsUntilAnAnswerIsQuick() {
        call(4_000);
        call(4_000);
        assertThat(trips.allowance()).isGreaterThan(Duration.ofSeconds(8));
        assertThat(trips.allowance(PEER, Service.BLOBS)).isEqualTo(trips.allowance());

        call(5);
        assertThat(trips.allowance()).isZero();
    }

    @Test
    void aPauseLengthensNothingHoweverManyCallsWaitedForIt() {
        nowNs = Duration.ofSeconds(20).toNanos();
        for (int second = 0; second < 19; second++) {
            trips.answered(
                    PEER, Service.RAFT, Service.RAFT, Duration.ofSeconds(second).toNanos());
        }

        assertThat(trips.allowance()).isZero();
    }

    @Test
    void theDelayOfAPeerThatHasGoneIsForgotten() {
        call(4_000);
        call(4_000);
        nowNs += Duration.ofMinutes(1).toNanos();

        assertThat(trips.allowance()).isZero();
    }

    private void call(long tookMs) {
        long askedNs = nowNs;
        nowNs += Duration.ofMillis(tookMs).toNanos();
        trips.answered(PEER, Service.RAFT, Service.RAFT, askedNs);
    }
}
