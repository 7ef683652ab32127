package idem.cluster.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JoiningVoterTest {
    @Test
    void aReplicaThatHasNotYetLoggedItsOwnAdmissionVotesOnceInATerm(@TempDir Path folder) throws IOException {
        try (var replica = new LoneFollower(folder, false, () -> {})) {
            assertThat(replica.beginCatchingUp().join()).isTrue();
            assertThat(replica.votesFor(2, 2)).isTrue();
            assertThat(replica.votesFor(1, 2)).isFalse();
        }
    }
}
