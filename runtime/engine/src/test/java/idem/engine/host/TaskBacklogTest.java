package idem.engine.host;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TaskBacklogTest {
    private static final long MS = 1_000_000;

    @Test
    void smallDifferencesAreLeftAlone() {
        assertThat(new TaskBacklog(5_000 * MS, 0, 1).excessOver(4_000 * MS, 1)).isZero();
        assertThat(new TaskBacklog(150 * MS, 0, 1).isWorthSharing()).isFalse();
    }

    @Test
    void aLoanEvensTwoNodesOutAQuarterOfASecondAtATime() {
        assertThat(new TaskBacklog(300 * MS, 0, 1).excessOver(0, 1)).isEqualTo(150 * MS);
        assertThat(new TaskBacklog(8_000 * MS, 0, 1).excessOver(0, 1)).isEqualTo(250 * MS);
        assertThat(new TaskBacklog(8_000 * MS, 0, 1).excessOver(0, 4)).isEqualTo(1_000 * MS);
    }

    @Test
    void aNodeWhoseObjectsKeepItBusyLendsItsTasksAndBorrowsNone() {
        assertThat(new TaskBacklog(2_000 * MS, 0, 0.25).excessOver(2_000 * MS, 1))
                .isPositive();
        assertThat(new TaskBacklog(2_000 * MS, 0, 1).excessOver(0, 0.1)).isZero();
    }

    @Test
    void borrowedTasksAreNotLentOn() {
        assertThat(new TaskBacklog(0, 8_000 * MS, 1).excessOver(0, 1)).isZero();
    }
}
