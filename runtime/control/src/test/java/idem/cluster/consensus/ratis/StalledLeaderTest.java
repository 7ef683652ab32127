package idem.cluster.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What {@link PatientSender} makes of Ratis. */
class StalledLeaderTest extends RatisGroup {
    /** To Ratis, that is how it looks to wake from a stall. The voters' nodes still answer {@code CheckQuorum}. */
    @Test
    void aLeaderOutlastsSecondsWithNoAnswerToItsHeartbeatsButNotTheLossOfItsMajority() throws Exception {
        found(3, 0);
        Member leader = members.getFirst();
        long term = leader.voter().leadingTerm();

        members.forEach(member -> member.loseCallsOver(0));
        Thread.sleep(Duration.ofSeconds(4));
        assertThat(leader.voter().leadingTerm()).isEqualTo(term);

        List<Member> followers = members.subList(1, members.size());
        followers.forEach(Member::close);
        followers.clear();
        await(() -> !leader.voter().isElected());
    }
}
