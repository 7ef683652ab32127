package idem.engine.coordinator;

import static idem.engine.coordinator.WorkerGrace.GRACE_NS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;

class WorkerGraceTest {
    private final WorkerGrace grace = new WorkerGrace();

    @Test
    void eachAbsenceOfAWorkerIsWaitedForOnlySoLong() {
        grace.see(Set.of(1));

        assertThat(grace.awaits(Set.of(1), 0)).isTrue();
        assertThat(grace.awaits(Set.of(1), GRACE_NS - 1)).isTrue();
        assertThat(grace.awaits(Set.of(1), GRACE_NS)).isFalse();
        assertThat(grace.awaits(Set.of(), GRACE_NS)).isFalse();
        assertThat(grace.awaits(Set.of(1), 2 * GRACE_NS)).isTrue();
    }

    @Test
    void theWaitEndsWhenItsServerOrAnyOtherOwnerIsLost() {
        grace.see(Set.of(1));
        assertThat(grace.awaits(Set.of(1, 2), 0)).isFalse();

        grace.see(Set.of());
        assertThat(grace.awaits(Set.of(1), 1)).isFalse();
    }
}
