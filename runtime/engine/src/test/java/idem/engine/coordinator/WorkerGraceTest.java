package idem.engine.coordinator;

import static idem.engine.coordinator.WorkerGrace.GRACE_NS;
import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.ports.Member;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class WorkerGraceTest {
    private final WorkerGrace grace = new WorkerGrace();

    @Test
    void eachAbsenceOfAWorkerIsWaitedForOnlySoLong() {
        grace.see(Set.of(1));

        assertThat(awaits(Set.of(1), 0)).isTrue();
        assertThat(awaits(Set.of(1), GRACE_NS - 1)).isTrue();
        assertThat(awaits(Set.of(1), GRACE_NS)).isFalse();
        assertThat(awaits(Set.of(), GRACE_NS)).isFalse();
        assertThat(awaits(Set.of(1), 2 * GRACE_NS)).isTrue();
    }

    @Test
    void theWaitEndsWhenItsServerOrAnyOtherOwnerIsLost() {
        grace.see(Set.of(1));
        assertThat(awaits(Set.of(1, 2), 0)).isFalse();

        grace.see(Set.of());
        assertThat(awaits(Set.of(1), 1)).isFalse();
    }

    @Test
    void aWorkerThatHasRestartedIsAwaitedUntilItsNextLifeHasClearedTheRun() {
        List<Member> live = List.of(new Member(7, 1, 1, 1, false, false));
        grace.see(Set.of(7));

        assertThat(grace.awaits(Set.of(1), live, _ -> false, 0)).isTrue();
        assertThat(grace.awaits(Set.of(1), live, node -> node == 7, 1)).isFalse();
    }

    private boolean awaits(Set<Integer> missed, long nowNs) {
        return grace.awaits(missed, List.of(), _ -> false, nowNs);
    }
}
