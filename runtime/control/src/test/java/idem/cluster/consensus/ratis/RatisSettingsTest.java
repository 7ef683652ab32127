package idem.cluster.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.junit.jupiter.api.Test;

class RatisSettingsTest {
    @Test
    void noReplicaOfALargeHeapGivesUpOnALeaderWithinAFullCollection() {
        RaftProperties large = settingsFor(12L << 30);

        assertThat(RaftServerConfigKeys.Rpc.timeoutMin(large).toLong(TimeUnit.MILLISECONDS))
                .isGreaterThanOrEqualTo(2_000);
        assertThat(RaftServerConfigKeys.LeaderElection.leaderStepDownWaitTime(large))
                .isGreaterThan(RaftServerConfigKeys.Rpc.timeoutMax(large));
    }

    @Test
    void aSmallHeapAddsNothingToAnElection() {
        assertThat(RaftServerConfigKeys.Rpc.timeoutMin(settingsFor(3L << 30)).toLong(TimeUnit.MILLISECONDS))
                .isEqualTo(RatisSettings.leastElectionTimeout(4).toMillis());
    }

    private static RaftProperties settingsFor(long heapBytes) {
        return RatisSettings.forReplicaIn(Path.of("replica"), 4, heapBytes, Duration.ZERO);
    }
}
