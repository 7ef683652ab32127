package idem.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.protocol.WorkAtRisk;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class CheckpointSchedulerTest {
    private static final long MS = 1_000_000;
    private static final long REPORT_GAP_MS = 500;

    private final CheckpointScheduler scheduler = new CheckpointScheduler(0);
    private long nowMs = 60_000;
    private long calledMs;
    private long costMs;

    @Test
    void restsTwentyTimesAsLongAsTheCheckpointsTook() {
        checkpoint(300, 10, 0.8);
        assertThat(restMs(sinceMs -> sinceMs / 10)).isEqualTo(6_000);
    }

    @Test
    void aRoundThatALossHasStretchedEarnsNoLongerRest() {
        checkpoint(300, 10, 0.8);
        nowMs += 6_000;
        calledMs = nowMs;
        scheduler.called(calledMs * MS);
        scheduler.lost((calledMs + 200) * MS);
        nowMs += 7_000;
        scheduler.completed(nowMs * MS, 10 * MS, 0, 0.8);

        assertThat(restMs(sinceMs -> sinceMs / 10)).isEqualTo(6_000);
    }

    @Test
    void theFirstCallWaitsForAFewSecondsIfTheWiringsStateIsLarge() {
        scheduler.starts(100_000);
        assertThat(scheduler.isDue(1_500 * MS)).isTrue();

        scheduler.starts(2_500_000);
        assertThat(scheduler.isDue(6_000 * MS)).isFalse();

        scheduler.starts(1_000_000_000);
        assertThat(scheduler.isDue(8_000 * MS)).isTrue();
    }

    @Test
    void restsAsLongWhenNothingIsAtStake() {
        checkpoint(300, 10, 0.8);
        assertThat(restMs(_ -> 0)).isEqualTo(6_000);
    }

    @Test
    void restsLittleWhileShardsMostlyWaitForEachOther() {
        checkpoint(400, 10, 0.05);
        assertThat(restMs(sinceMs -> sinceMs / 20)).isEqualTo(1_500);
    }

    @Test
    void boundsTheReplayUpToTheNextCommit() {
        checkpoint(300, 10, 0.8);
        assertThat((300 + restMs(sinceMs -> sinceMs / 2) + 300) / 2).isEqualTo(1_700);
    }

    @Test
    void takesCheapCheckpointsAsOftenAsABusyShardNeeds() {
        checkpoint(500, 100, 0.17);
        assertThat(500 + restMs(sinceMs -> sinceMs) + 500).isEqualTo(1_700);
    }

    @Test
    void followsAShardThatBecomesBusyWithinAReportAndACheckpoint() {
        checkpoint(500, 250, 0.01);
        LongUnaryOperator replayMs = sinceMs -> Math.max(0, sinceMs - 4_000);
        assertThat(replayMs.applyAsLong(500 + restMs(replayMs) + 500)).isBetween(1_700L, 1_700 + REPORT_GAP_MS + 500);
    }

    @Test
    void leavesAShardWithLongSnapshotsTimeToWork() {
        checkpoint(900, 400, 0.1);
        assertThat(restMs(sinceMs -> sinceMs)).isEqualTo(1_200);
    }

    @Test
    void neverSpendsMoreThanHalfOfBusyNodesTimeOnCheckpoints() {
        checkpoint(4_000, 10, 0.8);
        assertThat(restMs(sinceMs -> sinceMs)).isEqualTo(4_000);
    }

    @Test
    void restsThreeTimesAsLongAsTheStallWhileNodesCouldWorkThroughAReplay() {
        checkpoint(2_000, 10, 1);
        scheduler.heardAhead(1);
        assertThat(restMs(sinceMs -> sinceMs)).isEqualTo(6_000);
    }

    @Test
    void dearCheckpointsTakeATenthOfACalmRunAtMost() {
        nowMs = 2_000;
        costMs = 1_000;
        checkpoint(1_000, 10, 1);
        assertThat(restMs(sinceMs -> sinceMs)).isEqualTo(9_000);
    }

    @Test
    void aReplayMayTakeAsLongAsTwentyDearCheckpoints() {
        costMs = 400;
        checkpoint(1_000, 10, 1);
        assertThat((1_000 + restMs(sinceMs -> sinceMs / 2) + 1_000) / 2).isEqualTo(8_000);
    }

    @Test
    void lossesShortenTheIntervalToYoungsUntilTheyHaveLongStopped() {
        for (int loss = 0; loss < 12; loss++) {
            nowMs += 32_000;
            scheduler.lost(nowMs * MS);
        }
        costMs = 1_000;
        checkpoint(1_000, 10, 1);
        assertThat(1_000 + restMs(sinceMs -> sinceMs)).isBetween(8_000L, 8_010L);

        nowMs += 300_000;
        checkpoint(1_000, 10, 1);
        assertThat(1_000 + restMs(sinceMs -> sinceMs) + 1_000).isEqualTo(20_000);
    }

    @Test
    void aRunWithHubsRestsLongerUnlessItsReplayGetsVeryLong() {
        scheduler.setHubs(true);
        checkpoint(300, 10, 0.8);
        assertThat(restMs(sinceMs -> sinceMs / 2)).isEqualTo(6_000);

        checkpoint(300, 10, 0.8);
        assertThat(restMs(sinceMs -> sinceMs)).isEqualTo(5_000);
    }

    @Test
    void measuresAYoungRunAgainSoon() {
        nowMs = 2_500;
        checkpoint(1_000, 10, 0.8);
        assertThat(restMs(sinceMs -> sinceMs / 10)).isEqualTo(2_500);
    }

    @Test
    void letsAReplayFinishButOnlyOnceBetweenCommits() {
        for (int commit = 0; commit < 2; commit++) {
            checkpoint(500, 100, 0.17);
            scheduler.lost(nowMs * MS);
            nowMs += 2_000;
            scheduler.lost(nowMs * MS);
            assertThat(restMs(sinceMs -> sinceMs)).isEqualTo(500);
        }
    }

    @Test
    void aReplayIsAsLongAsItsLongestShardOrItsShareOfTheCores() {
        WorkAtRisk exposure = WorkAtRisk.NONE.plus(300).plus(500).plus(400);
        assertThat(exposure.replayNs(8)).isEqualTo(500);
        assertThat(exposure.replayNs(2)).isEqualTo(600);
    }

    private void checkpoint(long tookMs, long snapshotMs, double busiestNode) {
        calledMs = nowMs;
        scheduler.called(calledMs * MS);
        nowMs += tookMs;
        scheduler.completed(nowMs * MS, snapshotMs * MS, costMs * MS, busiestNode);
    }

    /** Waits for the next call, while a host reports its replay as a function of the time since the last. */
    private long restMs(LongUnaryOperator replayMs) {
        for (long restMs = 0; ; restMs++, nowMs++) {
            if (restMs % REPORT_GAP_MS == 0) {
                scheduler.heard(nowMs * MS, 1, replayMs.applyAsLong(nowMs - calledMs) * MS);
            }
            if (scheduler.isDue(nowMs * MS)) {
                return restMs;
            }
        }
    }
}
