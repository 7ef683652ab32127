package idem.engine.tasks;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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

        assertThat(queue.lend(0, TASK_NS, 1, TASK_NS)).isEmpty();
        assertThat(queue.offeredNs()).isZero();

        var _ = queue.add(0, 1, Object.class, new int[1]);
        assertThat(queue.offeredNs()).isEqualTo(2 * TASK_NS);
        assertThat(queue.lend(0, TASK_NS, 1, TASK_NS)).hasSize(1);
    }

    @Test
    void aLoanThatIsOverdueGoesBackToItsPlaceInTheQueue() {
        addTasks(0, 8);
        assertThat(numbersIn(queue.lend(0, 2 * TASK_NS, TASK_NS, 3 * TASK_NS))).containsExactly(1L, 2L);
        List<Long> order = new ArrayList<>();
        while (queue.size() > 0) {
            assertThat(queue.unfinished()).hasSize(queue.size()).doesNotHaveDuplicates();
            order.add(queue.next().number());
            queue.finish(queue.first(), new int[1]);
            queue.endTurn();
        }
        assertThat(order).containsExactly(0L, 3L, 4L, 1L, 2L, 5L, 6L, 7L);
    }

    @Test
    void workersGetTheNextAwaitedTasksAndThenTheOldestOthers() {
        addTasks(4, 3);
        assertThat(numbersIn(queue.share(0, 4))).containsExactly(2L, 3L, 4L, 5L);
        assertThat(numbersIn(queue.share(0, 4))).containsExactly(6L);
        assertThat(queue.tasksPerShare()).isZero();
        assertThat(queue.unfinished()).hasSize(7).doesNotHaveDuplicates();
    }

    @Test
    void awaitedTasksThatNoWorkerReturnsStillComeBeforeAllOthers() {
        addTasks(4, 1);
        var _ = queue.share(0, 2);
        List<NextTask> order = new ArrayList<>();
        while (queue.size() > 0) {
            order.add(queue.next());
            queue.finish(queue.first(), new int[1]);
        }
        assertThat(order).extracting(NextTask::number).containsExactly(0L, 1L, 2L, 3L, 4L);
        assertThat(order).extracting(NextTask::awaited).containsExactly(true, true, true, true, false);
    }

    @Test
    void endlessTasksDoNotKeepAShardFromThoseThatNoWorkerReturns() {
        addTasks(4, 0);
        var _ = queue.share(0, 2);
        Set<Long> run = new HashSet<>();
        for (int stint = 0; stint < 8; stint++) {
            run.add(queue.next().number());
            queue.rotate(Integer.MAX_VALUE);
        }
        assertThat(run).hasSize(4);
    }

    @Test
    void aTaskThatGivesWayLetsOnlySoManyPassAndARestoreCanUndoThat() {
        addTasks(5, 0);
        queue.rotate(2);
        assertThat(queue.unfinished()).extracting(OwnTask::number).containsExactly(1L, 2L, 0L, 3L, 4L);
        queue.rotate(4);
        queue.sortAwaited(Comparator.comparingLong(OwnTask::number));
        assertThat(queue.unfinished()).extracting(OwnTask::number).containsExactly(2L, 0L, 1L, 3L, 4L);
    }

    private void addTasks(int awaited, int others) {
        queue.costs.observe(TASK_NS, 1);
        for (int number = 0; number < awaited + others; number++) {
            OwnTask task = queue.add(0, number, Object.class, new int[1]);
            if (number < awaited) {
                task.hurry();
            }
        }
    }

    private static List<Long> numbersIn(List<TaskLoan.Out> loans) {
        return loans.stream()
                .flatMap(loan -> loan.calls().stream())
                .map(call -> call.name().number())
                .toList();
    }
}
