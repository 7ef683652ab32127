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

class SurveyRepliesTest {
    private static final LogPosition OLD = new LogPosition(1, 10);
    private static final LogPosition COMMITTED = new LogPosition(2, 11);
    private static final NodeReport NO_REPLICA = new NodeReport(List.of(), CommitWatermark.NONE, LogPosition.EMPTY);

    /** What became of one replica. */
    private enum Fate {
        RUNNING,
        RESTARTED,
        STALE,
        WIPED,
        SILENT
    }

    @Test
    void aGroupIsBeingFoundedOnlyWhileNoReplicaShowsAHistoryOrIsLost() {
        VoterConfiguration configuration = new VoterConfiguration(replicas(0, 3), List.of());
        List<VoterId> replicas = configuration.all();
        VoterReport blank = new VoterReport(0, LogPosition.EMPTY, configuration, false);
        SurveyReplies survey = surveyBy(replicas.get(0), blank);
        assertThat(survey.isOfNewGroup()).isTrue();
        add(survey, replicas.get(1), new VoterReport(1, OLD, configuration, false));
        assertThat(survey.isOfNewGroup()).isFalse();

        SurveyReplies bereft = surveyBy(replicas.get(0), blank);
        bereft.add(replicas.get(1).address(), NO_REPLICA);
        assertThat(bereft.isOfNewGroup()).isFalse();
    }

    /** Tries every quorum that could hold an entry, against every fate of every replica. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5})
    void aFloorCoversEveryCommittedEntryIfNoMajorityOfTheDisksIsStaleOrWiped(int size) {
        VoterConfiguration configuration = new VoterConfiguration(replicas(0, size), List.of());
        int floors = 0;
        for (int holders = 0; holders < 1 << size; holders++) {
            for (List<Fate> fates : fates(size)) {
                long damaged = fates.stream()
                        .filter(fate -> fate == Fate.STALE || fate == Fate.WIPED)
                        .count();
                boolean surveys = fates.getFirst() == Fate.RESTARTED || fates.getFirst() == Fate.STALE;
                if (Integer.bitCount(holders) > size / 2 && damaged <= size / 2 && surveys) {
                    Optional<Fence.Floor> floor =
                            survey(configuration, holders, fates).floor();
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
    void anEmptyLogIsAWitnessUnlessItsReplicaCouldHaveBeenFormattedOrMadeAgain() {
        assertThat(floorWithOneLostReplicaAndAnEmpty("1-a", 0, false)).contains(new Fence.Floor(2, COMMITTED));
        assertThat(floorWithOneLostReplicaAndAnEmpty("0-2", 0, false)).isEmpty();
        assertThat(floorWithOneLostReplicaAndAnEmpty("1-a", 0, true)).isEmpty();
    }

    @Test
    void aFounderThatHasVotedIsIntact() {
        assertThat(floorWithOneLostReplicaAndAnEmpty("0-2", 1, false)).contains(new Fence.Floor(2, COMMITTED));
    }

    @Test
    void fourOfFiveNeverSuffice() {
        VoterConfiguration configuration = new VoterConfiguration(replicas(0, 5), List.of());
        SurveyReplies survey = survey(
                configuration, 0b111, List.of(Fate.STALE, Fate.RESTARTED, Fate.SILENT, Fate.RESTARTED, Fate.RESTARTED));
        assertThat(survey.floor()).isEmpty();
        survey.add(configuration.replicas().get(2).address(), NO_REPLICA);
        assertThat(survey.floor()).isPresent();
    }

    @Test
    void aLaterConfigurationInAPeersLogMustBeSurveyedToo() {
        VoterConfiguration old = new VoterConfiguration(replicas(0, 3), List.of());
        VoterConfiguration changing = new VoterConfiguration(replicas(2, 5), replicas(0, 3));
        SurveyReplies survey = surveyBy(old.replicas().get(0), new VoterReport(1, OLD, old, false));
        add(survey, old.replicas().get(1), new VoterReport(1, OLD, old, false));
        add(survey, old.replicas().get(2), new VoterReport(2, COMMITTED, changing, false));
        assertThat(survey.floor()).isEmpty();
        assertThat(survey.silent()).hasSize(2);
    }

    @Test
    void aMarkBeyondEveryLogKeepsTheGroupClosedThoughItsDiskHasNoReplica() {
        VoterConfiguration old = new VoterConfiguration(replicas(0, 3), List.of());
        SurveyReplies survey = surveyBy(old.replicas().get(0), new VoterReport(1, OLD, old, false));
        add(survey, old.replicas().get(1), new VoterReport(1, OLD, old, false));
        survey.add(old.replicas().get(2).address(), new NodeReport(List.of(), CommitWatermark.NONE, COMMITTED));
        assertThat(survey.floor()).isEmpty();
        assertThat(survey.ahead()).containsExactly(old.replicas().get(2).address());
    }

    @Test
    void aReplicaThatIsOnlyBeingFilledDoesNotRaiseTheFloor() {
        VoterConfiguration old = new VoterConfiguration(replicas(0, 3), List.of());
        SurveyReplies survey = survey(old, 0, List.of(Fate.RESTARTED, Fate.RESTARTED, Fate.RESTARTED));
        add(survey, replicas(3, 4).getFirst(), new VoterReport(2, COMMITTED, old, true));
        assertThat(survey.floor()).contains(new Fence.Floor(2, OLD));
    }

    /** The leader may have ended the change, committed with the incoming replica alone, and then gone back. */
    @Test
    void anIncomingReplicaRaisesTheFloor() {
        VoterConfiguration old = new VoterConfiguration(replicas(0, 3), List.of());
        VoterId incoming = replicas(3, 4).getFirst();
        for (boolean elected : List.of(false, true)) {
            SurveyReplies survey = survey(old, 0, List.of(Fate.RESTARTED, Fate.RESTARTED, Fate.RESTARTED));
            var report = new VoterReport(2, COMMITTED, new VoterConfiguration(replicas(0, 4), old.replicas()), true);
            survey.add(incoming.address(), holding(new NodeReport.Held(incoming.id(), report, elected, false)));
            assertThat(survey.floor()).contains(new Fence.Floor(2, COMMITTED));
        }
    }

    /** The operator is told again whenever this list changes. */
    @Test
    void theDisksThatAreAheadAreListedInOneOrderWhicheverAnswersFirst() {
        List<VoterId> replicas = replicas(0, 3);
        List<Address> others =
                List.of(replicas.get(1).address(), replicas.get(2).address());
        SurveyReplies survey =
                surveyBy(replicas.get(0), new VoterReport(1, OLD, new VoterConfiguration(replicas, List.of()), false));
        others.reversed().forEach(node -> survey.add(node, new NodeReport(List.of(), CommitWatermark.NONE, COMMITTED)));
        assertThat(survey.ahead()).isEqualTo(others);
    }

    @Test
    void aFenceKeepsAReplicaOutOfOldTermsAndAwayFromShortLogs() {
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
        VoterConfiguration configuration = new VoterConfiguration(replicas(0, 3), List.of());
        List<VoterId> replicas = configuration.all();
        SurveyReplies survey =
                new SurveyReplies(replicas.get(0).address(), recovered(replicas.get(0), configuration, 3, 20), null);
        survey.add(replicas.get(1).address(), recovered(replicas.get(1), configuration, 3, 20));
        survey.add(replicas.get(2).address(), recovered(replicas.get(2), configuration, 5, 25));

        assertThat(survey.floor()).map(Fence.Floor::log).contains(new LogPosition(3, 30));
        assertThat(survey.foreignDisks()).containsOnlyKeys(replicas.get(2).address());
    }

    /** The history's second leader, whose term is also its draw, ended a recovery at that version. */
    private static NodeReport recovered(VoterId replica, VoterConfiguration configuration, long nonce, long version) {
        var log = new LogPosition(nonce, 30);
        var held = new NodeReport.Held(
                replica.id(), new VoterReport(nonce, log, configuration, false), false, false, Set.of(1L, nonce));
        return new NodeReport(
                List.of(held), new CommitWatermark(log, nonce, 30, new LeaderHistory.Point(nonce, version)), log);
    }

    private static Optional<Fence.Floor> floorWithOneLostReplicaAndAnEmpty(String id, long term, boolean remade) {
        List<VoterId> replicas = Stream.concat(
                        replicas(0, 2).stream(), Stream.of(new VoterId(id, Address.loopback(2000))))
                .toList();
        SurveyReplies survey = surveyBy(
                replicas.get(0), new VoterReport(2, COMMITTED, new VoterConfiguration(replicas, List.of()), false));
        survey.add(replicas.get(1).address(), NO_REPLICA);
        var empty = new VoterReport(term, LogPosition.EMPTY, new VoterConfiguration(List.of(), List.of()), false);
        survey.add(replicas.get(2).address(), holding(new NodeReport.Held(id, empty, false, remade)));
        return survey.floor();
    }

    private static NodeReport holding(NodeReport.Held replica) {
        return new NodeReport(List.of(replica), CommitWatermark.NONE, LogPosition.EMPTY);
    }

    private static SurveyReplies surveyBy(VoterId replica, VoterReport report) {
        return new SurveyReplies(
                replica.address(), holding(new NodeReport.Held(replica.id(), report, false, false)), null);
    }

    private static void add(SurveyReplies survey, VoterId replica, VoterReport report) {
        survey.add(replica.address(), holding(new NodeReport.Held(replica.id(), report, false, false)));
    }

    private static SurveyReplies survey(VoterConfiguration configuration, int holders, List<Fate> fates) {
        IntFunction<VoterReport> report = i -> {
            LogPosition log = (holders >> i & 1) == 1 && fates.get(i) != Fate.STALE ? COMMITTED : OLD;
            return new VoterReport(log.term(), log, configuration, fates.get(i) == Fate.RUNNING);
        };
        SurveyReplies survey = surveyBy(configuration.replicas().getFirst(), report.apply(0));
        for (int i = 1; i < fates.size(); i++) {
            VoterId replica = configuration.replicas().get(i);
            if (fates.get(i) == Fate.WIPED) {
                survey.add(replica.address(), NO_REPLICA);
            } else if (fates.get(i) != Fate.SILENT) {
                add(survey, replica, report.apply(i));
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

    private static List<VoterId> replicas(int from, int to) {
        return IntStream.range(from, to)
                .mapToObj(i -> new VoterId("0-" + i, Address.loopback(1000 + i)))
                .toList();
    }
}
