package idem.cluster.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.protocol.CommitWatermark;
import idem.cluster.protocol.LogPosition;
import idem.cluster.protocol.NodeReport;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.VoterConfiguration;
import idem.cluster.protocol.VoterId;
import idem.cluster.protocol.VoterReport;
import idem.cluster.transport.Address;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Three of five voters answer a survey. */
class NoLeaderReporterTest {
    private static final List<VoterId> REPLICAS = IntStream.range(0, 5)
            .mapToObj(i -> new VoterId("0-" + i, Address.loopback(1000 + i)))
            .toList();
    private static final VoterId NEWCOMER = new VoterId("1-5", Address.loopback(1005));
    private static final LogPosition LATER = new LogPosition(1, 50);
    private static final Address FIRST = REPLICAS.getFirst().address();
    private static final Address FOURTH = REPLICAS.get(3).address();
    private static final Address FIFTH = REPLICAS.get(4).address();

    @Test
    void aClosedGroupIsToldHowToGoOnWithoutThoseThatNobodyHears() {
        assertThat(NoLeaderReporter.complaint(survey(false))).contains("--destroyed " + FOURTH + "," + FIFTH);
    }

    @Test
    void anOpenGroupIsNot() {
        assertThat(NoLeaderReporter.complaint(survey(true))).doesNotContain("--destroyed", "too few of its disks");
    }

    @Test
    void aVoterThatHasJustBeenHeardIsNeitherToBeStartedNorGivenUp() {
        SurveyReplies survey = survey(false);

        survey.areRunning(List.of(FOURTH));
        assertThat(NoLeaderReporter.complaint(survey)).endsWith("start the nodes at [" + FIFTH + "]");

        survey.areRunning(List.of(FIFTH));
        assertThat(NoLeaderReporter.complaint(survey)).contains("busy").doesNotContain("start", "--destroyed");
    }

    @Test
    void aNodeWhoseReplicaIsStillEmptyHasNothingToSay() {
        var empty = new VoterReport(0, LogPosition.EMPTY, new VoterConfiguration(List.of(), List.of()), true);

        assertThat(explanationAfter(NEWCOMER.address(), newcomersSurvey(empty))).isEqualTo(new Reply.Done());
    }

    @Test
    void norHasOneWhoseReplicaIsPassingThroughTheVotersOfThePast() {
        var past = new VoterReport(1, new LogPosition(1, 5), new VoterConfiguration(REPLICAS, List.of()), true);
        SurveyReplies survey = newcomersSurvey(past);
        REPLICAS.forEach(
                former -> survey.add(former.address(), new NodeReport(List.of(), CommitWatermark.NONE, LATER)));

        assertThat(explanationAfter(NEWCOMER.address(), survey)).isEqualTo(new Reply.Done());
    }

    @Test
    void adviceEndsOnceTheMissingVotersHaveAnswered() {
        SurveyReplies whole = survey(false);
        REPLICAS.subList(3, 5).forEach(replica -> whole.add(replica.address(), reportOf(replica, false)));

        assertThat(explanationAfter(FIRST, survey(false))).isInstanceOf(Reply.NotYet.class);
        assertThat(explanationAfter(FIRST, survey(false), whole)).isEqualTo(new Reply.Done());
    }

    @Test
    void orOneOfThemLeads() {
        SurveyReplies led = survey(false);
        VoterReport report =
                reportOf(REPLICAS.get(3), true).replicas().getFirst().report();
        var leader = new NodeReport.Held(REPLICAS.get(3).id(), report, true, false);
        led.add(FOURTH, new NodeReport(List.of(leader), CommitWatermark.NONE, LogPosition.EMPTY));

        assertThat(explanationAfter(FIRST, survey(false), led)).isEqualTo(new Reply.Done());
    }

    private static Reply explanationAfter(Address self, SurveyReplies... surveys) {
        var nowNs = new AtomicLong();
        var reporter = new NoLeaderReporter(self, Duration.ofSeconds(3), nowNs::get);
        nowNs.set(Duration.ofMinutes(1).toNanos());
        Stream.of(surveys).forEach(survey -> reporter.review(survey, true));
        return reporter.explanation();
    }

    private static SurveyReplies newcomersSurvey(VoterReport replica) {
        var held = new NodeReport.Held(NEWCOMER.id(), replica, false, false);
        return new SurveyReplies(NEWCOMER.address(), new NodeReport(List.of(held), CommitWatermark.NONE, LATER), null);
    }

    private static SurveyReplies survey(boolean areCurrent) {
        var survey = new SurveyReplies(REPLICAS.getFirst().address(), reportOf(REPLICAS.getFirst(), areCurrent), null);
        REPLICAS.subList(1, 3).forEach(replica -> survey.add(replica.address(), reportOf(replica, areCurrent)));
        return survey;
    }

    private static NodeReport reportOf(VoterId replica, boolean isCurrent) {
        var report = new VoterReport(1, new LogPosition(1, 10), new VoterConfiguration(REPLICAS, List.of()), isCurrent);
        return new NodeReport(
                List.of(new NodeReport.Held(replica.id(), report, false, false)),
                CommitWatermark.NONE,
                LogPosition.EMPTY);
    }
}
