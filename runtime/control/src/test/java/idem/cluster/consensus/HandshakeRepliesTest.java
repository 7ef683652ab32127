package idem.cluster.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.LeaderHistory;
import idem.cluster.protocol.CommitWatermark;
import idem.cluster.protocol.LogPosition;
import idem.cluster.protocol.NodeReport;
import idem.cluster.protocol.VoterConfiguration;
import idem.cluster.protocol.VoterId;
import idem.cluster.protocol.VoterReport;
import idem.cluster.transport.Address;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HandshakeRepliesTest {
    private static final LogPosition OLD = new LogPosition(1, 10);
    private static final LogPosition COMMITTED = new LogPosition(2, 11);
    private static final NodeReport NO_SEAT = new NodeReport(List.of(), CommitWatermark.NONE, LogPosition.EMPTY);

    /** What became of one seat. */
    private enum Fate {
        RUNNING,
        RESTARTED,
        STALE,
        WIPED,
        SILENT
    }

    @Test
    void aGroupIsBeingFoundedOnlyWhileNoSeatShowsAHistoryOrIsLost() {
        VoterConfiguration seating = new VoterConfiguration(seats(0, 3), List.of());
        List<VoterId> seats = seating.all();
        VoterReport blank = new VoterReport(0, LogPosition.EMPTY, seating, false);
        HandshakeReplies survey = surveyBy(seats.get(0), blank);
        assertThat(survey.isOfNewGroup()).isTrue();
        add(survey, seats.get(1), new VoterReport(1, OLD, seating, false));
        assertThat(survey.isOfNewGroup()).isFalse();

        HandshakeReplies bereft = surveyBy(seats.get(0), blank);
        bereft.add(seats.get(1).address(), NO_SEAT);
        assertThat(bereft.isOfNewGroup()).isFalse();
    }

    /** Tries every quorum that could hold an entry, against every fate of every seat. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5})
    void aFloorCoversEveryCommittedEntryIfNoMajorityOfTheDisksIsStaleOrWiped(int size) {
        VoterConfiguration seating = new VoterConfiguration(seats(0, size), List.of());
        int floors = 0;
        for (int holders = 0; holders < 1 << size; holders++) {
            for (List<Fate> fates : fates(size)) {
                long damaged = fates.stream()
                        .filter(fate -> fate == Fate.STALE || fate == Fate.WIPED)
                        .count();
                boolean surveys = fates.getFirst() == Fate.RESTARTED || fates.getFirst() == Fate.STALE;
                if (Integer.bitCount(holders) > size / 2 && damaged <= size / 2 && surveys) {
                    Optional<Fence.Floor> floor =
                            survey(seating, holders, fates).floor();
                    floor.ifPresent(
                            found -> assertThat(found).as("%s", fates).isEqualTo(new Fence.Floor(2, COMMITTED)));
                    assertThat(floor.isPresent() || fates.contains(Fate.SILENT))
                            .as("%s", fates)
                            .isTrue();
                    floors += floor.isPresent() ? 1 : 0;
                }
            }
        }
        assertThat(floors).isPositive();
    }

    @Test
    void anEmptyLogIsAWitnessUnlessItsSeatCouldHaveBeenFormattedOrMadeAgain() {
        assertThat(floorWithOneLostSeatAndAnEmpty("1-a", 0, false)).contains(new Fence.Floor(2, COMMITTED));
        assertThat(floorWithOneLostSeatAndAnEmpty("0-2", 0, false)).isEmpty();
        assertThat(floorWithOneLostSeatAndAnEmpty("1-a", 0, true)).isEmpty();
    }

    @Test
    void aFounderThatHasVotedIsAWitness() {
        assertThat(floorWithOneLostSeatAndAnEmpty("0-2", 1, false)).contains(new Fence.Floor(2, COMMITTED));
    }

    @Test
    void fourOfFiveNeverSuffice() {
        VoterConfiguration seating = new VoterConfiguration(seats(0, 5), List.of());
        HandshakeReplies survey = survey(
                seating, 0b111, List.of(Fate.STALE, Fate.RESTARTED, Fate.SILENT, Fate.RESTARTED, Fate.RESTARTED));
        assertThat(survey.floor()).isEmpty();
        survey.add(seating.seats().get(2).address(), NO_SEAT);
        assertThat(survey.floor()).isPresent();
    }

    @Test
    void aLaterConfigurationInAPeersLogMustBeSurveyedToo() {
        VoterConfiguration old = new VoterConfiguration(seats(0, 3), List.of());
        VoterConfiguration changing = new VoterConfiguration(seats(2, 5), seats(0, 3));
        HandshakeReplies survey = surveyBy(old.seats().get(0), new VoterReport(1, OLD, old, false));
        add(survey, old.seats().get(1), new VoterReport(1, OLD, old, false));
        add(survey, old.seats().get(2), new VoterReport(2, COMMITTED, changing, false));
        assertThat(survey.floor()).isEmpty();
        assertThat(survey.silent()).hasSize(2);
    }

    @Test
    void aMarkBeyondEveryLogKeepsTheGroupClosedThoughItsDiskHasNoSeat() {
        VoterConfiguration old = new VoterConfiguration(seats(0, 3), List.of());
        HandshakeReplies survey = surveyBy(old.seats().get(0), new VoterReport(1, OLD, old, false));
        add(survey, old.seats().get(1), new VoterReport(1, OLD, old, false));
        survey.add(old.seats().get(2).address(), new NodeReport(List.of(), CommitWatermark.NONE, COMMITTED));
        assertThat(survey.floor()).isEmpty();
        assertThat(survey.ahead()).containsExactly(old.seats().get(2).address());
    }

    @Test
    void aSeatThatIsOnlyBeingFilledDoesNotRaiseTheFloor() {
        VoterConfiguration old = new VoterConfiguration(seats(0, 3), List.of());
        HandshakeReplies survey = survey(old, 0, List.of(Fate.RESTARTED, Fate.RESTARTED, Fate.RESTARTED));
        add(survey, seats(3, 4).getFirst(), new VoterReport(2, COMMITTED, old, true));
        assertThat(survey.floor()).contains(new Fence.Floor(2, OLD));
    }

    /** The leader may have ended the change, committed with the incoming seat alone, and then gone back. */
    @Test
    void anIncomingSeatRaisesTheFloor() {
        VoterConfiguration old = new VoterConfiguration(seats(0, 3), List.of());
        VoterId incoming = seats(3, 4).getFirst();
        for (boolean elected : List.of(false, true)) {
            HandshakeReplies survey = survey(old, 0, List.of(Fate.RESTARTED, Fate.RESTARTED, Fate.RESTARTED));
            var report = new VoterReport(2, COMMITTED, new VoterConfiguration(seats(0, 4), old.seats()), true);
            survey.add(incoming.address(), holding(new NodeReport.Held(incoming.id(), report, elected, false)));
            assertThat(survey.floor()).contains(new Fence.Floor(2, COMMITTED));
        }
    }

    /** The operator is told again whenever this list changes. */
    @Test
    void theDisksThatAreAheadAreListedInOneOrderWhicheverAnswersFirst() {
        List<VoterId> seats = seats(0, 3);
        List<Address> others = List.of(seats.get(1).address(), seats.get(2).address());
        HandshakeReplies survey =
                surveyBy(seats.get(0), new VoterReport(1, OLD, new VoterConfiguration(seats, List.of()), false));
        others.reversed().forEach(node -> survey.add(node, new NodeReport(List.of(), CommitWatermark.NONE, COMMITTED)));
        assertThat(survey.ahead()).isEqualTo(others);
    }

    @Test
    void aFenceKeepsASeatOutOfOldTermsAndAwayFromShortLogs() {
        Fence fence = Fence.closed(System::nanoTime);
        assertThat(fence.admitsLeader(9)).isFalse();
        assertThat(fence.admitsCandidate(9, COMMITTED, true)).isFalse();

        fence.lowerTo(new Fence.Floor(2, COMMITTED));
        assertThat(fence.admitsLeader(2)).isFalse();
        assertThat(fence.admitsLeader(3)).isTrue();
        assertThat(fence.admitsCandidate(2, COMMITTED, false)).isFalse();
        assertThat(fence.admitsCandidate(3, OLD, false)).isFalse();
        assertThat(fence.admitsCandidate(3, COMMITTED, false)).isTrue();
        assertThat(fence.isCurrent(COMMITTED)).isFalse();
        assertThat(fence.isCurrent(new LogPosition(3, 12))).isTrue();
    }

    @Test
    void aHistoryIsNotGivenUpForOneThatWasRecoveredAtAHigherVersionButLacksItsRecovery() {
        VoterConfiguration seating = new VoterConfiguration(seats(0, 3), List.of());
        List<VoterId> seats = seating.all();
        HandshakeReplies survey =
                new HandshakeReplies(seats.get(0).address(), recovered(seats.get(0), seating, 3, 20), null);
        survey.add(seats.get(1).address(), recovered(seats.get(1), seating, 3, 20));
        survey.add(seats.get(2).address(), recovered(seats.get(2), seating, 5, 25));

        assertThat(survey.floor()).map(Fence.Floor::log).contains(new LogPosition(3, 30));
        assertThat(survey.foreignDisks()).containsOnlyKeys(seats.get(2).address());
    }

    /** The history's second leader, whose term is also its draw, ended a recovery at that version. */
    private static NodeReport recovered(VoterId seat, VoterConfiguration seating, long draw, long version) {
        var log = new LogPosition(draw, 30);
        var held = new NodeReport.Held(
                seat.id(), new VoterReport(draw, log, seating, false), false, false, Set.of(1L, draw));
        return new NodeReport(
                List.of(held), new CommitWatermark(log, draw, 30, new LeaderHistory.Point(draw, version)), log);
    }

    private static Optional<Fence.Floor> floorWithOneLostSeatAndAnEmpty(String id, long term, boolean remade) {
        List<VoterId> seats = Stream.concat(seats(0, 2).stream(), Stream.of(new VoterId(id, Address.loopback(2000))))
                .toList();
        HandshakeReplies survey =
                surveyBy(seats.get(0), new VoterReport(2, COMMITTED, new VoterConfiguration(seats, List.of()), false));
        survey.add(seats.get(1).address(), NO_SEAT);
        var empty = new VoterReport(term, LogPosition.EMPTY, new VoterConfiguration(List.of(), List.of()), false);
        survey.add(seats.get(2).address(), holding(new NodeReport.Held(id, empty, false, remade)));
        return survey.floor();
    }

    private static NodeReport holding(NodeReport.Held seat) {
        return new NodeReport(List.of(seat), CommitWatermark.NONE, LogPosition.EMPTY);
    }

    private static HandshakeReplies surveyBy(VoterId seat, VoterReport report) {
        return new HandshakeReplies(
                seat.address(), holding(new NodeReport.Held(seat.id(), report, false, false)), null);
    }

    private static void add(HandshakeReplies survey, VoterId seat, VoterReport report) {
        survey.add(seat.address(), holding(new NodeReport.Held(seat.id(), report, false, false)));
    }

    private static HandshakeReplies survey(VoterConfiguration seating, int holders, List<Fate> fates) {
        IntFunction<VoterReport> report = i -> {
            LogPosition log = (holders >> i & 1) == 1 && fates.get(i) != Fate.STALE ? COMMITTED : OLD;
            return new VoterReport(log.term(), log, seating, fates.get(i) == Fate.RUNNING);
        };
        HandshakeReplies survey = surveyBy(seating.seats().getFirst(), report.apply(0));
        for (int i = 1; i < fates.size(); i++) {
            VoterId seat = seating.seats().get(i);
            if (fates.get(i) == Fate.WIPED) {
                survey.add(seat.address(), NO_SEAT);
            } else if (fates.get(i) != Fate.SILENT) {
                add(survey, seat, report.apply(i));
            }
        }
        return survey;
    }

    private static List<List<Fate>> fates(int size) {
        return size == 0
                ? List.of(List.of())
                : fates(size - 1).stream()
                        .flatMap(rest -> Stream.of(Fate.values())
                                .map(fate -> Stream.concat(rest.stream(), Stream.of(fate))
                                        .toList()))
                        .toList();
    }

    private static List<VoterId> seats(int from, int to) {
        return IntStream.range(from, to)
                .mapToObj(i -> new VoterId("0-" + i, Address.loopback(1000 + i)))
                .toList();
    }
}
