package idem.cluster.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ElectionTimeoutsTest {
    @Test
    void timeoutsGrowOnceADelayHasLastedAsLongAsItsAllowance() {
        var timing = new ElectionTimeouts(Duration.ZERO, 0);

        assertThat(isWrong(timing, 7, 7)).isFalse();
        assertThat(isWrong(timing, 7, 8)).isTrue();
    }

    @Test
    void theyGrowAtOnceOnlyIfNoVoteFitsInThem() {
        var timing = new ElectionTimeouts(Duration.ZERO, 0);

        assertThat(timing.isOutlastedBy(Duration.ofMillis(900))).isFalse();
        assertThat(timing.isOutlastedBy(Duration.ofSeconds(2))).isTrue();
        assertThat(new ElectionTimeouts(Duration.ofSeconds(8), 0).isOutlastedBy(Duration.ofSeconds(4)))
                .isFalse();
    }

    @Test
    void timeoutsShrinkOnlyAfterAMinute() {
        var timing = new ElectionTimeouts(Duration.ofSeconds(10), 0);

        assertThat(isWrong(timing, 0, 60)).isFalse();
        assertThat(isWrong(timing, 0, 61)).isTrue();
    }

    @Test
    void aDelayThatComesAndGoesChangesNothing() {
        for (Duration set : new Duration[] {Duration.ZERO, Duration.ofSeconds(5)}) {
            var timing = new ElectionTimeouts(set, 0);

            assertThat(IntStream.range(0, 600)).noneMatch(second -> isWrong(timing, second % 8 < 4 ? 0 : 5, second));
        }
    }

    private static boolean isWrong(ElectionTimeouts timing, int neededSeconds, int second) {
        return timing.isWrong(
                Duration.ofSeconds(neededSeconds), Duration.ofSeconds(second).toNanos());
    }
}
