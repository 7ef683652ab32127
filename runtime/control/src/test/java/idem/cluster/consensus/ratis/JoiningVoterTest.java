package idem.cluster.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JoiningVoterTest {
    @Test
    void aSeatThatHasNotYetLoggedItsOwnAdmissionVotesOnceInATerm(@TempDir Path folder) throws IOException {
        try (var seat = new LoneFollower(folder, false, () -> {})) {
            assertThat(seat.beginCatchingUp().join()).isTrue();
            assertThat(seat.votesFor(2, 2)).isTrue();
            assertThat(seat.votesFor(1, 2)).isFalse();
        }
    }
}
