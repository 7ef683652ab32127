package idem.engine.tasks;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

@SuppressWarnings("NullAway") // No task here gets a cell, so the queue needs no futures.
class TaskQueueTest {
    private static final long TASK_NS = 200_000_000;

    private final TaskQueue queue = new TaskQueue(null, _ -> {}, (_, _) -> {}, 1 << 20, 1);

    @Test
    void aQueueThatHasKeptAllItsTasksOffersNoneUntilItGetsMore() {
        queue.costs.observe(TASK_NS, 1);
        var _ = queue.add(0, 0, Object.class, new int[1]);
        assertThat(queue.offeredNs()).isEqualTo(TASK_NS);

        assertThat(queue.lend(0, TASK_NS, 1)).isEmpty();
        assertThat(queue.offeredNs()).isZero();

        var _ = queue.add(0, 1, Object.class, new int[1]);
        assertThat(queue.offeredNs()).isEqualTo(2 * TASK_NS);
        assertThat(queue.lend(0, TASK_NS, 1)).hasSize(1);
    }
}
