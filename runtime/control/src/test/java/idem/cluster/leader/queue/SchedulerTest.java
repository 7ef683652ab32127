package idem.cluster.leader.queue;

import static idem.cluster.leader.queue.Claims.queued;
import static idem.cluster.leader.queue.Claims.running;
import static idem.cluster.leader.queue.Scheduler.CLEARING_MS;
import static idem.cluster.leader.queue.Scheduler.SETTLE_MS;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.leader.queue.Claim.Sign;
import idem.cluster.leader.queue.Scheduler.Leave;
import idem.cluster.leader.queue.Scheduler.Plan;
import idem.cluster.ledger.Need;
import idem.cluster.ledger.QueueTicket;
import idem.cluster.ledger.QueueTicket.Terms;
import idem.cluster.protocol.Load;
import idem.cluster.protocol.QueueReason;
import idem.cluster.protocol.QueueReason.Kind;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SchedulerTest {
    private static final Room IDLE = room(new Load(1, 1));
    private static final Room BUSY = room(new Load(20, 100));
    private static final Room FULL = room(new Load(70, 100));
    private static final Room UNMEASURED = room(null);

    /** These take all the four cores. */
    private static final Need MINUTE = new Need(400, 10, 60_000, true);

    private static final Need ENDLESS = new Need(400, 10, 60_000, false);
    private static final Need TINY = new Need(0, 0, 0, true);
    private static final QueueTicket STOPPED =
            QueueTicket.ALONE.requeued().withHungerOfAtLeast(35).on(Terms.PROBATION);

    @Test
    void anEmptyClusterTakesTheFirstOfTheHighestPriority() {
        assertThat(started(
                        UNMEASURED,
                        queued(1),
                        queued(3).priority(5),
                        queued(2).priority(5),
                        queued(4).priority(-1)))
                .containsOnlyKeys(2L);
    }

    @Test
    void amongEqualsTheSubmitterWhoHasHadLeastComesFirst() {
        assertThat(started(UNMEASURED, queued(1).by("ann", 9), queued(2).by("bob", 1)))
                .containsOnlyKeys(2L);
    }

    @Test
    void aLightRunStartsBesideALongOneThatTakesEveryCoreAndHalfOfTheHeap() {
        Plan plan =
                plan(room(new Load(50, 100)), running(1).with(QueueTicket.ALONE).needing(ENDLESS), queued(2));

        assertThat(plan.changes()).map(QueueTicket.Change::to).containsExactly(Claims.SHARED, Claims.SHARED);
    }

    @Test
    void nothingStartsInItsTurnOnAFullHeapOrAnUnknownOneOrBesideARunThatHasJustBegun() {
        assertThat(reasons(room(new Load(61, 0)), running(1), queued(2)))
                .containsExactly(new QueueReason(Kind.MEMORY, 61));
        assertThat(kinds(UNMEASURED, running(1), queued(2))).containsExactly(Kind.MEASURING);
        assertThat(kinds(IDLE, running(1).since(SETTLE_MS - 1), queued(2))).containsExactly(Kind.MEASURING);
        assertThat(kinds(
                        new Room(1, 4, Load.NONE, Load.NONE, true),
                        running(1),
                        queued(2).trials(1)))
                .containsExactly(Kind.RECOVERY);
    }

    @Test
    void norDoesAHigherPriorityStartOnAFullHeapOrAnUnknownOne() {
        assertThat(started(room(new Load(61, 0)), running(1), queued(2).priority(9)))
                .isEmpty();
        assertThat(started(UNMEASURED, running(1), queued(2).priority(9))).isEmpty();
    }

    @Test
    void runsOfAKnownLengthThatFillTheCoresGoInTurnThoughTheNodesSeemIdleJustNow() {
        assertThat(reasons(IDLE, running(1).needing(MINUTE), queued(2).needing(MINUTE), queued(3)))
                .containsExactly(new QueueReason(Kind.CORES, 1), new QueueReason(Kind.BEHIND, 2));
    }

    @Test
    void atMostThreeOfAnUnknownLengthShareBusyCores() {
        Claims[] two = {running(1).needing(ENDLESS), running(2).needing(ENDLESS)};

        assertThat(started(BUSY, two[0], two[1], queued(3), queued(4))).containsOnlyKeys(3L);
    }

    @Test
    void knownHeapsAreCountedBeforeTheyHaveGrown() {
        var large = new Need(10, 35, 60_000, true);

        assertThat(reasons(IDLE, running(1).needing(large), queued(2).needing(large)))
                .containsExactly(new QueueReason(Kind.MEMORY, 70));
    }

    @Test
    void anIdleClusterDoublesItsRunsUpToTheLimit() {
        assertThat(started(IDLE, some(4, 100))).containsOnlyKeys(5L, 6L, 7L, 8L);
        assertThat(started(IDLE, some(Scheduler.MOST_REGULAR - 3, 100))).hasSize(3);
    }

    @Test
    void aLargeClusterStartsAsManyAsCanRunApart() {
        var busy = new Load(1, 100);
        var need = new Need(3200, 1, 60_000, true);
        Claims[] runs = LongStream.rangeClosed(1, 6)
                .mapToObj(id -> (id == 1 ? running(id) : queued(id).trials(id < 5 ? 1 : 0)).needing(need))
                .toArray(Claims[]::new);

        assertThat(started(new Room(32, 32, busy, busy, false), runs))
                .isEqualTo(Map.of(2L, Terms.REGULAR, 3L, Terms.REGULAR, 4L, Terms.REGULAR));
    }

    @Test
    void anotherSubmitterOrAHigherPriorityDoesNotWaitForCoresButALowerOneDoes() {
        Claims sweep = running(1).needing(MINUTE);

        assertThat(started(BUSY, sweep, queued(2), queued(3).by("bob", 5))).containsOnlyKeys(3L);
        assertThat(started(BUSY, sweep, queued(2), queued(3).priority(1))).containsOnlyKeys(3L);
        assertThat(started(BUSY, sweep, queued(2).by("bob", 0).priority(-1))).isEmpty();
    }

    @Test
    void aShortRunPassesTheQueueWithoutWaitingForTheNodes() {
        assertThat(started(
                        UNMEASURED,
                        running(1).needing(MINUTE),
                        queued(2),
                        queued(3).needing(TINY).trials(1)))
                .isEqualTo(Map.of(3L, Terms.TRIAL));
    }

    @Test
    void anUnknownProgramHasOneTrialAtATimeAndNoneOnAFullHeap() {
        Claims[] runs = {
            running(1).needing(MINUTE),
            queued(2).of("new").trials(1),
            queued(3).of("new").trials(1)
        };

        assertThat(started(BUSY, runs)).isEqualTo(Map.of(2L, Terms.TRIAL));
        assertThat(started(FULL, runs)).isEmpty();
    }

    @Test
    void aRunThatOutlastsItsTrialStaysOnlyIfItsTurnHasCome() {
        Claims overdue = running(3).on(Terms.TRIAL).is(Sign.OVERDUE).needing(ENDLESS);

        assertThat(plan(BUSY, running(1).needing(MINUTE), queued(2), overdue).leaving())
                .isEqualTo(Map.of(3L, Leave.AT_LEISURE));
        assertThat(plan(UNMEASURED, running(1).needing(MINUTE), queued(2), overdue)
                        .leaving())
                .isEmpty();
        Plan kept = plan(BUSY, running(1).needing(ENDLESS), overdue);
        assertThat(kept.leaving()).isEmpty();
        assertThat(kept.changes()).map(change -> change.to().terms()).containsExactly(Terms.REGULAR);
    }

    @Test
    void aHigherPriorityTakesMemoryFromTheLastRunThatMayBeSuspended() {
        Claims urgent = queued(4).priority(1);

        assertThat(plan(FULL, running(1), running(2), running(3).is(Sign.PROTECTED), urgent)
                        .leaving())
                .isEqualTo(Map.of(2L, Leave.AT_ONCE));
        assertThat(plan(FULL, running(1).priority(1), urgent).leaving()).isEmpty();
        // What the last one held may only have yet to be collected.
        Claims left = queued(2).with(QueueTicket.ALONE.suspended()).since(CLEARING_MS - 1);
        assertThat(plan(FULL, running(1), left, urgent).leaving()).isEmpty();
    }

    @Test
    void aRunThatIsKnownNotToFitGetsMemoryByASuspensionAndNoTrial() {
        var large = new Need(400, 40, 60_000, true);

        Plan plan = plan(
                room(new Load(40, 100)),
                running(1).needing(large),
                queued(2).priority(5).needing(large).trials(1));

        assertThat(plan.changes()).isEmpty();
        assertThat(plan.leaving()).isEqualTo(Map.of(1L, Leave.AT_ONCE));
    }

    @Test
    void aStarvingRunGetsCoresAndMemoryFromAHigherPriority() {
        Claims high = running(1).priority(9).needing(MINUTE);
        Claims starving = queued(3).is(Sign.STARVING);

        assertThat(started(BUSY, high, queued(2).priority(9), starving)).containsOnlyKeys(3L);
        assertThat(plan(FULL, high, starving).leaving()).containsOnlyKeys(1L);
    }

    @Test
    void aHungryRunWaitsForRoomAndIsPassedOnlyBehindAnEarlierRun() {
        QueueTicket hungry = QueueTicket.ALONE.requeued().withHungerOfAtLeast(35);
        Room half = room(new Load(40, 0));

        assertThat(started(BUSY, running(1), queued(2).with(hungry), queued(3))).containsOnlyKeys(2L);
        assertThat(started(half, running(1), queued(2).with(hungry), queued(3))).containsOnlyKeys(3L);
        assertThat(started(half, queued(2).with(hungry), running(3), queued(4))).isEmpty();
    }

    @Test
    void aRunThatWasStoppedIsTriedAloneOnceTheOthersHaveLeft() {
        assertThat(kinds(IDLE, running(1), queued(2).with(STOPPED).since(CLEARING_MS - 1)))
                .containsExactly(Kind.CLEARING);
        assertThat(plan(IDLE, running(1), queued(2).with(STOPPED)).leaving()).isEqualTo(Map.of(1L, Leave.AT_ONCE));

        Plan alone = plan(IDLE, queued(1), queued(2).with(STOPPED));
        assertThat(alone.changes()).map(QueueTicket.Change::to).containsExactly(STOPPED.admitted(false));
        assertThat(reasons(IDLE, queued(1).needing(TINY).trials(1), running(2).with(STOPPED.admitted(false))))
                .containsExactly(new QueueReason(Kind.PROBATION, 2));
    }

    @Test
    void butNotAtTheCostOfAHigherPriorityNorIfALikeRunHasFinished() {
        assertThat(plan(FULL, running(1).priority(1), queued(2).with(STOPPED)).leaving())
                .isEmpty();
        assertThat(plan(FULL, running(1), queued(2).with(STOPPED).needing(MINUTE))
                        .leaving())
                .isEmpty();
    }

    @Test
    void aRunThatMadeRoomForAnotherProgramIsTriedAloneAfterAWhile() {
        Claims wronglyStopped = running(1).with(Claims.SHARED.withHungerOfAtLeast(35));
        Claims evicted =
                queued(2).with(Claims.SHARED.requeued().withHungerOfAtLeast(35).on(Terms.EVICTED));

        assertThat(plan(IDLE, wronglyStopped, evicted.since(Scheduler.EVICTED_MS - 1))
                        .leaving())
                .isEmpty();
        assertThat(plan(IDLE, wronglyStopped, evicted.since(Scheduler.EVICTED_MS))
                        .leaving())
                .containsOnlyKeys(1L);
        assertThat(started(IDLE, evicted)).containsExactly(Map.entry(2L, Terms.PROBATION));
        assertThat(plan(IDLE, wronglyStopped, evicted.of("program 1")).leaving())
                .isEmpty();
    }

    @Test
    void aLaterRunDoesNotStartInItsTurnAheadOfOneOnTrial() {
        assertThat(started(IDLE, running(1), running(2).on(Terms.TRIAL), queued(3)))
                .as("the runs that start")
                .isEmpty();
    }

    private static Room room(@Nullable Load load) {
        return new Room(1, 4, load, load, false);
    }

    private static Claims[] some(int running, int queued) {
        return LongStream.rangeClosed(1, running + queued)
                .mapToObj(id -> id <= running ? running(id) : queued(id))
                .toArray(Claims[]::new);
    }

    private static Plan plan(Room room, Claims... runs) {
        return Scheduler.plan(Stream.of(runs).map(Claims::build).toList(), room);
    }

    private static Map<Long, Terms> started(Room room, Claims... runs) {
        return plan(room, runs).changes().stream()
                .filter(change -> change.from().queued() && !change.to().queued())
                .collect(Collectors.toMap(
                        QueueTicket.Change::run, change -> change.to().terms()));
    }

    private static List<QueueReason> reasons(Room room, Claims... runs) {
        return plan(room, runs).reasons().entrySet().stream()
                .sorted(Map.Entry.comparingByKey())
                .map(Map.Entry::getValue)
                .toList();
    }

    private static List<Kind> kinds(Room room, Claims... runs) {
        return reasons(room, runs).stream().map(QueueReason::kind).toList();
    }
}
