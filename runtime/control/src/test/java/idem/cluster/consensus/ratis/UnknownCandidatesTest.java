package idem.cluster.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.protocol.Request;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real replica is asked for its vote by replicas that its own log does not name. */
class UnknownCandidatesTest {
    @TempDir
    Path folder;

    @Test
    void ratisRefusesACandidateThatIsOnlyOnItsWayIn() throws IOException {
        try (var replica = new LoneFollower(folder, false, () -> {})) {
            assertThat(replica.votesFor(2, 2)).isFalse();
        }
    }

    @Test
    void anEstablishedOneGetsTheVoteOnceInATermAndEarlierLeadersAreThenRefused() throws IOException {
        try (var replica = new LoneFollower(folder, false, () -> {})) {
            assertThat(votesForEstablished(replica, 2, 2)).isTrue();
            assertThat(votesForEstablished(replica, 1, 2)).isFalse();
            assertThat(replica.append(1).join()).isFalse();
            assertThat(replica.append(2).join()).isTrue();
        }
    }

    @Test
    void notIfItsLogIsBehind() throws IOException {
        try (var replica = new LoneFollower(folder, false, () -> {})) {
            assertThat(replica.append(3).join()).isTrue();
            assertThat(votesForEstablished(replica, 2, 4)).isFalse();
        }
    }

    /** A candidate that has committed anything would not count the vote. */
    @Test
    void aVoteDoesNotOwnToAnEmptyLog() throws IOException {
        try (var replica = new LoneFollower(folder)) {
            var answer = replica.answer(2, 2, Request.Raft.Kind.VOTE_FOR_ESTABLISHED);
            assertThat(answer.getServerReply().getSuccess()).isTrue();
            assertThat(answer.hasLastEntry()).isFalse();
        }
    }

    private static boolean votesForEstablished(LoneFollower replica, int candidate, int term) throws IOException {
        return replica.answer(candidate, term, Request.Raft.Kind.VOTE_FOR_ESTABLISHED)
                .getServerReply()
                .getSuccess();
    }
}
