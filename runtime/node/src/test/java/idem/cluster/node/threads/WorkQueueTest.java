package idem.cluster.node.threads;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.protocol.RunShare;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class WorkQueueTest {
    private static final int CHAINS = 12;
    private static final int STEPS = 20_000;

    private record Ranked(int rank) implements Runnable, Comparable<Ranked> {
        @Override
        public void run() {}

        @Override
        public int compareTo(Ranked other) {
            return Integer.compare(rank, other.rank);
        }
    }

    @Test
    void tasksLeaveInTheirOrderUnlessTheyAreTakenBack() throws InterruptedException {
        var queue = new WorkQueue();
        List.of(4, 2, 1, 3).forEach(rank -> queue.add(new Ranked(rank)));
        assertThat(queue.remove(new Ranked(2))).isTrue();
        assertThat(queue.remove(new Ranked(2))).isFalse();
        assertThat(queue.size()).isEqualTo(3);

        assertThat(queue.take()).isEqualTo(new Ranked(1));
        List<Runnable> rest = new ArrayList<>();
        queue.drainTo(rest);
        assertThat(rest).containsExactly(new Ranked(3), new Ranked(4));
        assertThat(queue.poll(1, TimeUnit.MILLISECONDS)).isNull();
    }

    @Test
    @Timeout(120)
    void manyThreadsRunEveryTaskOnce() throws InterruptedException {
        var ended = new CountDownLatch(CHAINS);
        var steps = new LongAdder();
        try (var pool = new FairPool(Workers.threads(8), System::nanoTime)) {
            for (int chain = 0; chain < CHAINS; chain++) {
                step(pool.newAccount(() -> RunShare.MOST_WEIGHT), STEPS, steps, ended);
            }
            ended.await();
            assertThat(steps.sum()).isEqualTo(CHAINS * STEPS);
            assertThat(pool.hasWaitingTasks()).isFalse();
        }
    }

    private static void step(Executor run, int left, LongAdder steps, CountDownLatch ended) {
        if (left == 0) {
            ended.countDown();
        } else {
            steps.increment();
            run.execute(() -> step(run, left - 1, steps, ended));
        }
    }
}
