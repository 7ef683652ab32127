package idem.cluster.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.protocol.LogPosition;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A replica holds the first leader's first entry, and the others have committed the second leader's in its place. */
@Timeout(60)
class FirstEntryTest {
    @TempDir
    Path folder;

    private LoneFollower follower;

    @BeforeEach
    void logTheFirstLeadersEntry() throws IOException {
        follower = new LoneFollower(folder);
        while (!follower.append(1).join()) {
            Thread.onSpinWait();
        }
    }

    @AfterEach
    void stop() throws IOException {
        follower.close();
    }

    @Test
    void aHeartbeatThatNamesNoEntryCommitsNone() {
        follower.send(follower.heartbeat(2).setLeaderCommit(0)).join();
        assertTheCommittedEntryIsTaken();
    }

    @Test
    void aCandidateGivesUpItsEntryWithItsRole() throws IOException {
        follower.voter.succeed(follower.voter.followed().orElseThrow());
        assertTheCommittedEntryIsTaken();
    }

    /** The leader tries again, since the replica may just be standing for election. */
    private void assertTheCommittedEntryIsTaken() {
        boolean confirmed = false;
        for (int attempt = 0; attempt < 10 && !confirmed; attempt++) {
            confirmed = follower.send(follower.firstEntry(2).setLeaderCommit(0)).join();
        }
        assertThat(follower.voter.report().log()).isEqualTo(new LogPosition(2, 0));
    }
}
