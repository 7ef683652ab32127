package idem.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class RoundTripsTest {
    private static final Address PEER = Address.loopback(1);
    private static final Address SELF = Address.loopback(2);
    private static final Address OTHER = Address.loopback(3);

    private long nowNs;
    private final RoundTrips trips = new RoundTrips(SELF, () -> nowNs);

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

    /** Only a replica's timers tell of stalls, and the node may be given its next replica much later. */
    @Test
    void stallsAreForgottenThoughNoTimerTellsOfAnyMore() {
        for (int stall = 0; stall < 3; stall++) {
            nowNs += Duration.ofSeconds(5).toNanos();
            trips.woke(Duration.ofSeconds(4));
        }
        assertThat(trips.allowance()).isPositive();

        nowNs += Duration.ofMinutes(1).toNanos();

        assertThat(trips.allowance()).isZero();
    }

    @Test
    void onePeersDelayCountsForOthersOnlyUntilAnotherProcessIsQuick() {
        call(4_000);
        call(4_000);
        trips.answered(SELF, Service.RAFT, Service.RAFT, nowNs);
        assertThat(trips.allowance(OTHER)).isEqualTo(trips.allowance()).isPositive();

        trips.answered(OTHER, Service.RAFT, Service.RAFT, nowNs);
        assertThat(trips.allowance(OTHER)).isZero();
        assertThat(trips.allowance(PEER)).isEqualTo(trips.allowance()).isPositive();
    }

    @Test
    void slowVotesCountUntilAVoteIsQuickWhateverComesBetweenThem() {
        vote(450);
        call(5);
        assertThat(trips.allowance()).isZero();
        assertThat(trips.voteTime()).isZero();

        vote(450);
        call(5);
        assertThat(trips.allowance()).isGreaterThan(Duration.ofSeconds(1));
        assertThat(trips.allowance(PEER)).as("what delays a suspicion").isZero();
        assertThat(trips.voteTime()).hasMillis(450);

        vote(5);
        assertThat(trips.voteTime()).isZero();
        assertThat(trips.allowance()).isZero();
    }

    @Test
    void aVoteThatWasAskedForAndOneThatWasGivenAreTwoInARow() {
        vote(PEER, 4_000);
        vote(SELF, 2_400);

        assertThat(trips.voteTime()).hasMillis(2_400);
    }

    private void vote(long tookMs) {
        vote(PEER, tookMs);
    }

    private void vote(Address voter, long tookMs) {
        long begunNs = nowNs;
        nowNs += Duration.ofMillis(tookMs).toNanos();
        trips.voted(voter, begunNs);
    }

    private void call(long tookMs) {
        long askedNs = nowNs;
        nowNs += Duration.ofMillis(tookMs).toNanos();
        trips.answered(PEER, Service.RAFT, Service.RAFT, askedNs);
    }
}
