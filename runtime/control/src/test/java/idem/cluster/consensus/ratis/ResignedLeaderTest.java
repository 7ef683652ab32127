package idem.cluster.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Nobody answers this replica's pre-votes, so its term rises only if it stands without one. */
class ResignedLeaderTest {
    @Test
    @Timeout(60)
    void aReplicaThatHasStartedAgainStandsOnceForThatLeadersTerm(@TempDir Path folder) throws Exception {
        try (var follower = new LoneFollower(folder)) {
            while (!follower.append(1).join()) {
                Thread.onSpinWait();
            }
        }
        try (var follower = new LoneFollower(folder)) {
            assertThat(follower.voter.followed()).isEmpty();
            while (follower.voter.report().term() == 1) {
                follower.voter.succeedResigned(1);
                Thread.sleep(50);
            }

            for (int survey = 0; survey < 20; survey++) {
                follower.voter.succeedResigned(1);
                follower.voter.succeedResigned(2);
                Thread.sleep(50);
            }
            assertThat(follower.voter.report().term()).isEqualTo(2);
        }
    }
}
