package idem.cluster.leader.queue;

import static idem.cluster.leader.queue.AdmissionPolicy.CLEARING_MS;
import static idem.cluster.leader.queue.AdmissionPolicy.SETTLE_MS;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.leader.queue.AdmissionPolicy.Decision;
import idem.cluster.leader.queue.AdmissionPolicy.Overflow;
import idem.cluster.leader.queue.AdmissionPolicy.Run;
import idem.cluster.ledger.QueueTicket;
import idem.cluster.protocol.Load;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class AdmissionPolicyTest {
    private static final long HOUR_MS = 3_600_000;
    private static final Load IDLE = new Load(1, 1);
    private static final Load BUSY = new Load(20, 100);
    private static final QueueTicket SHARED = new QueueTicket(false, 0, true, 0);

    @Test
    void anEmptyClusterTakesTheFirstOfTheHighestPriority() {
        assertThat(admitted(null, queued(1, 0), queued(3, 5), queued(2, 5), queued(4, -1)))
                .containsExactly(2L);
    }

    @Test
    void aLightRunStartsBesideALongOneThatTakesEveryCoreAndHalfOfTheHeap() {
        assertThat(tickets(new Load(50, 100), run(1, QueueTicket.ALONE, HOUR_MS), queued(2, 0)))
                .isEqualTo(Map.of(1L, SHARED, 2L, SHARED));
    }

    @Test
    void nothingStartsOnAFullHeapOrAnUnknownOneOrBesideARunThatHasJustBegun() {
        assertThat(admitted(new Load(61, 0), running(1, HOUR_MS), queued(2, 9))).isEmpty();
        assertThat(admitted(null, running(1, HOUR_MS), queued(2, 9))).isEmpty();
        assertThat(admitted(IDLE, running(1, SETTLE_MS - 1), queued(2, 9))).isEmpty();
    }

    @Test
    void onBusyCoresTheWaitDoublesWithEachRunButNotForAHigherPriority() {
        Run[] three = {running(1, HOUR_MS), running(2, HOUR_MS), running(3, 4 * SETTLE_MS - 1)};
        assertThat(admitted(BUSY, three[0], three[1], three[2], queued(4, 0))).isEmpty();
        assertThat(admitted(BUSY, three[0], three[1], three[2], queued(4, 1))).containsExactly(4L);
        assertThat(admitted(BUSY, three[0], three[1], running(3, 4 * SETTLE_MS), queued(4, 0), queued(5, 0)))
                .containsExactly(4L);
    }

    @Test
    void anIdleClusterDoublesItsRunsUpToTheLimit() {
        assertThat(admitted(IDLE, some(4, 100))).containsExactly(5L, 6L, 7L, 8L);
        assertThat(admitted(new Load(22, 1), some(4, 100))).hasSize(2);
        assertThat(admitted(IDLE, some(AdmissionPolicy.MOST_RUNNING - 3, 100))).hasSize(3);
    }

    @Test
    void onlyARunThatHadTheClusterToItselfFailsAtOnce() {
        assertThat(AdmissionPolicy.decide(List.of(stopped(1, QueueTicket.ALONE), queued(2, 0)), null))
                .isEqualTo(new Decision.Fail(1));
        // Its company has left, but may have been the cause.
        assertThat(tickets(null, stopped(1, SHARED))).isEqualTo(Map.of(1L, new QueueTicket(false, 1, false, 6000)));
    }

    @Test
    void theLastToComeGoesBackAndItsVariantsWaitLonger() {
        Run variant = new Run(3, 0, "program 2", QueueTicket.QUEUED, 0, Overflow.NONE);
        assertThat(tickets(null, running(1, HOUR_MS), stopped(2, SHARED), variant, queued(4, 0)))
                .isEqualTo(
                        Map.of(2L, new QueueTicket(true, 1, false, 6000), 3L, new QueueTicket(true, 0, false, 6000)));
    }

    @Test
    void anEarlierRunThatWasStoppedGoesOnAndHalfOfThoseBehindItMakeRoom() {
        Map<Long, QueueTicket> tickets = tickets(
                null, running(1, HOUR_MS), stopped(2, SHARED), running(3, 9000), running(4, 9000), running(5, 9000));
        var evicted = new QueueTicket(true, 1, false, 6000);
        assertThat(tickets).isEqualTo(Map.of(2L, new QueueTicket(false, 1, true, 6000), 4L, evicted, 5L, evicted));
    }

    @Test
    void aHungryRunWaitsForItsTimeAndForHalfOfTheRoomAndIsPassedOnlyBehindAnEarlierRun() {
        var hungry = new QueueTicket(true, 1, false, 6000);
        assertThat(admitted(BUSY, running(1, HOUR_MS), run(2, hungry, 6000), queued(3, 0)))
                .containsExactly(2L);
        assertThat(admitted(BUSY, running(1, HOUR_MS), run(2, hungry, 5999), queued(3, 0)))
                .containsExactly(3L);
        assertThat(admitted(new Load(40, 0), running(1, HOUR_MS), run(2, hungry, HOUR_MS), queued(3, 0)))
                .containsExactly(3L);
        assertThat(admitted(new Load(40, 0), run(2, hungry, HOUR_MS), running(3, HOUR_MS), queued(4, 0)))
                .isEmpty();
    }

    @Test
    void aRunFailsBesideOthersOnlyIfTwiceStoppedAndTheyHoldNextToNothing() {
        Run harmless = running(1, HOUR_MS);
        Run twice = witnessed(2, CLEARING_MS);
        assertThat(AdmissionPolicy.decide(List.of(harmless, twice), IDLE)).isEqualTo(new Decision.Fail(2));

        assertThat(tickets(new Load(7, 0), harmless, twice)).isEmpty();
        assertThat(tickets(IDLE, harmless, witnessed(1, CLEARING_MS))).isEmpty();
        assertThat(tickets(IDLE, harmless, witnessed(2, CLEARING_MS - 1), queued(3, 0)))
                .isEmpty();
        assertThat(tickets(IDLE, run(1, SHARED.settlingIn(6000), HOUR_MS), twice))
                .isEmpty();
    }

    @Test
    void aNeighbourThatWasOnceStoppedDoesNotExcuseItForEver() {
        Run onceStopped = run(1, new QueueTicket(false, 1, true, 6000), HOUR_MS);

        assertThat(tickets(IDLE, onceStopped, witnessed(4, CLEARING_MS))).isEmpty();
        assertThat(AdmissionPolicy.decide(List.of(onceStopped, witnessed(5, CLEARING_MS)), IDLE))
                .isEqualTo(new Decision.Fail(2));
    }

    private static Run[] some(int running, int queued) {
        List<Run> runs = new ArrayList<>();
        LongStream.rangeClosed(1, running + queued)
                .forEach(id -> runs.add(id <= running ? running(id, SETTLE_MS) : queued(id, 0)));
        return runs.toArray(Run[]::new);
    }

    private static Run run(long id, QueueTicket ticket, long sinceMs) {
        return new Run(id, 0, "program " + id, ticket, sinceMs, Overflow.NONE);
    }

    private static Run running(long id, long sinceMs) {
        return run(id, SHARED, sinceMs);
    }

    private static Run queued(long id, int priority) {
        return new Run(id, priority, "program " + id, QueueTicket.QUEUED, 0, Overflow.NONE);
    }

    private static Run stopped(long id, QueueTicket ticket) {
        return new Run(id, 0, "program " + id, ticket, 3000, Overflow.REPORTED);
    }

    private static Run witnessed(int attempt, long sinceMs) {
        return new Run(2, 0, "program 2", new QueueTicket(true, attempt, false, 8000), sinceMs, Overflow.WITNESSED);
    }

    private static List<Long> admitted(@Nullable Load load, Run... runs) {
        return changes(load, runs).stream()
                .filter(change -> change.from().queued() && !change.to().queued())
                .map(QueueTicket.Change::run)
                .toList();
    }

    private static Map<Long, QueueTicket> tickets(@Nullable Load load, Run... runs) {
        return changes(load, runs).stream().collect(Collectors.toMap(QueueTicket.Change::run, QueueTicket.Change::to));
    }

    private static List<QueueTicket.Change> changes(@Nullable Load load, Run... runs) {
        return ((Decision.Reissue) AdmissionPolicy.decide(List.of(runs), load)).changes();
    }
}
