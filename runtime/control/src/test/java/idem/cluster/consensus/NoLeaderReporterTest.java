package idem.cluster.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.protocol.CommitWatermark;
import idem.cluster.protocol.LogPosition;
import idem.cluster.protocol.NodeReport;
import idem.cluster.protocol.VoterConfiguration;
import idem.cluster.protocol.VoterId;
import idem.cluster.protocol.VoterReport;
import idem.cluster.transport.Address;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Three of five voters answer a survey. */
class NoLeaderReporterTest {
    private static final List<VoterId> REPLICAS = IntStream.range(0, 5)
            .mapToObj(i -> new VoterId("0-" + i, Address.loopback(1000 + i)))
            .toList();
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
