package idem.engine.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MemoryHistoryTest {
    @Test
    void aRestartWhileTasksAreSharedEndsTheSharingAndOnlyTheNextCounts() {
        var history = new MemoryHistory(0, false);
        history.spareRoomUsed();

        history.countRestart(true);
        assertThat(history.restarts()).isZero();
        assertThat(history.economizes()).isTrue();

        history.countRestart(true);
        assertThat(history.restarts()).isOne();
    }

    @Test
    void shardsAreBlamedForARestartOnlyIfTheirRunIsAndItsTasksRanInTurn() {
        var history = new MemoryHistory(0, false);
        var tenants = new MemoryHistory.Tenants(3, List.of(1));

        history.seeTenants(tenants);
        history.countRestart(false);
        assertThat(history.culprits()).isNull();

        history.spareRoomUsed();
        history.countRestart(true);
        assertThat(history.culprits()).isNull();

        history.seeTenants(tenants);
        history.countRestart(true);
        assertThat(history.culprits()).isEqualTo(tenants);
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
