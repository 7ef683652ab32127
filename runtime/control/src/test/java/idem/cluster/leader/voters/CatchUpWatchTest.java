package idem.cluster.leader.voters;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatchUpWatchTest {
    @ParameterizedTest
    @CsvSource({"0, 9999, 60", "1, 9999, 120", "3, 9999, 480", "9, 9999, 1920", "3, 0, 60", "3, 100, 111"})
    void onlyAReplicaThatHasFailedBeforeAndKeepsTakingBytesGetsOverAMinute(
            int forfeits, int takesForS, int givenUpAtS) {
        var watch = new CatchUpWatch(0, 10_000, forfeits);

        int second = 0;
        do {
            second++;
            watch.serves(1000L * second, Math.min(second, takesForS));
        } while (!watch.expires(1000L * second, 0));

        assertThat(second).isEqualTo(givenUpAtS);
    }
}
