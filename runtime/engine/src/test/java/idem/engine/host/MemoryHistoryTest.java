package idem.engine.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MemoryHistoryTest {
    @Test
    void aRestartWhileTasksAreSharedEndsTheSharingAndOnlyTheNextCounts() {
        var history = new MemoryHistory(0, false);
        history.tasksShared();

        history.countRestart();
        assertThat(history.restarts()).isZero();
        assertThat(history.runsTasksInTurn()).isTrue();

        history.countRestart();
        assertThat(history.restarts()).isOne();
    }

    @Test
    void aRestartIsForgivenOnlyAfterManyCommits() {
        var history = new MemoryHistory(1, false);

        IntStream.range(0, 100).forEach(_ -> history.seeCommit(500));
        assertThat(history.restarts()).isOne();

        IntStream.range(500, 520).forEach(history::seeCommit);
        assertThat(history.restarts()).isZero();
    }
}
