package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.host.HostSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What senders are allowed to queue, and what is left of that after a fault. */
class FlowControlTest {
    private static final String STALLS = "epochs committed, widening a stall";

    @Test
    void aSenderKeepsItsOverdraftThroughCrashes() {
        long calm = deepQueue().finish().coverage().of(STALLS);

        Script script = deepQueue();
        for (int crash = 0; crash < calm - 1; crash++) {
            long committed = script.state().committedEpoch();
            script.runUntil(() -> script.state().committedEpoch() > committed
                    && script.state().execution().slackWords() > 0);
            script.restart(script.machineOf("loader"));
        }

        Verdict verdict = script.finish();
        assertThat(verdict.violations()).isEmpty();
        assertThat(verdict.coverage().of(STALLS)).isEqualTo(calm).isGreaterThan(3);
    }

    /** The gate serves nothing until all has come, so its queue never falls back to its credit. */
    @Test
    void aLogThatWasWrittenOnAnOverdraftIsReplayedThoughQueuesAreLong() {
        var script = new Script(
                Workload.sized(Floods.AfterADeepQueue.class, "waiting=512", "blocks=10"),
                new Conditions(7, 64, new HostSettings(1, 1 << 20, Script.TUNING), MS / 10, MS, MS, MS, SECOND, 0, 0));
        for (int crash = 0; crash < 4; crash++) {
            long committed = script.state().committedEpoch();
            script.runUntil(() -> script.state().committedEpoch() > committed
                    && script.state().execution().slackWords() > 0);
            script.restart(script.machineOf("gate"));
        }

        GatheringTest.assertFinishes(script);
    }

    @Test
    void aForEachThatHasBecomeALoopDoesWhatJavasWould() {
        long[] digest = {0};
        var sink = new Callbacks.Sink() {
            @Override
            public void put(long tag, long[] block) {
                digest[0] = Callbacks.fold(digest[0], tag);
            }

            @Override
            public void done() {}
        };
        Callbacks.pour(sink, 5, 3, new long[0]);

        Subject subject = Workload.sized(Callbacks.class, "count=5").subject();

        assertThat(subject.results().get("digest")).asString().isEqualTo(Long.toString(digest[0]));
        assertThat(Simulation.runWithRoundTrips(subject).violations()).isEmpty();
    }

    @Test
    void suchALoopGoesOnFromACheckpoint() {
        Subject subject =
                Workload.sized(Callbacks.class, "count=40", "words=200").subject();

        assertThat(Campaign.run(subject, 1, 20, 2).failures()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"DEQUE", "CONSTRUCTOR", "NEXT_SENDER"})
    void spooledRequestsGoOnFromACheckpoint(Gushes.Place place) {
        Subject subject = Gushes.workload(place, "count=600", "words=200").subject();

        assertThat(Campaign.run(subject, 1, 10, 2).failures()).isEmpty();
    }

    @Test
    void soDoThoseOfEveryKindThoughTheirSenderHalts() {
        Subject subject = Workload.sized(Gushes.Mixed.class).subject();

        assertThat(Campaign.run(subject, 1, 20, 2).failures()).isEmpty();
    }

    /** Pins are sent in every epoch, so no commit would bring a backlog that counted them under so small a limit. */
    @Test
    void pinsAloneDoNotStopANode() {
        var settings = new HostSettings(1, 1, Script.TUNING);
        var script = new Script(
                Workload.example("fanout"), new Conditions(3, 7, settings, MS / 10, MS, MS, MS, SECOND, 0, 0));

        GatheringTest.assertFinishes(script);
    }

    /** Every slice of the source fills the backlog, and only the source's own turn can empty it. */
    @Test
    void theShardThatFillsTheBacklogDoesNotStarveTheOthers() {
        var settings = new HostSettings(1, 1, Script.TUNING);
        var script = new Script(
                Workload.sized(Floods.Trickle.class),
                new Conditions(1, 2, settings, MS / 10, MS, MS, MS, SECOND, 0, 0));

        script.runUntilSaved(1);

        assertThat(script.state().committedEpoch()).isLessThan(10);
        GatheringTest.assertFinishes(script);
    }

    /** The limit is 5 KB. A deep queue once left less of it than the page of one batch. */
    @Test
    void aDeepQueueLeavesRoomForMoreThanOneSliceInAnEpoch() {
        assertThat(Simulation.run(Workload.braid(5).subject(), 330481500341023L).violations())
                .isEmpty();
    }

    private static Script deepQueue() {
        return new Script(Workload.sized(Floods.AfterADeepQueue.class, "waiting=512", "blocks=10"), 4, 12);
    }
}
