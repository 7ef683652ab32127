package idem.cluster.node.memory;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.node.threads.RunWorkers;
import idem.cluster.node.threads.Workers;
import idem.cluster.protocol.RunShare;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The clock moves by what the tasks claim to have taken, and by a millisecond at each reading. */
class CoreTurnsTest {
    private static final long MS = 1_000_000;

    private final AtomicLong nowNs = new AtomicLong();
    private final Workers workers = new Workers(2, System::nanoTime);
    private final CoreTurns turns = new CoreTurns(() -> nowNs.addAndGet(MS));
    private final RunWorkers first = workers.share(1);
    private final RunWorkers second = workers.share(2);

    @AfterEach
    void close() {
        workers.close();
    }

    @Test
    void aRunThatOverrunsEachTurnPaysThatBack() throws InterruptedException {
        AtomicInteger longCalls = repeat(first, 1500);
        AtomicInteger slices = repeat(second, 0);

        giveTurns();

        assertThat(longCalls).hasPositiveValue();
        assertThat(slices).hasValueGreaterThan(10 * longCalls.get());
    }

    @Test
    void turnsFollowTheRunsWeights() throws InterruptedException {
        workers.follow(Map.of(1L, new RunShare(RunShare.MOST_WEIGHT / 16, Set.of())));
        AtomicInteger humble = repeat(first, 0);
        AtomicInteger urgent = repeat(second, 0);

        giveTurns();

        assertThat(humble).hasPositiveValue();
        assertThat(urgent).hasValueGreaterThan(4 * humble.get());
    }

    private void giveTurns() throws InterruptedException {
        for (int turn = 0; turn < 200; turn++) {
            turns.giveNext(List.of(first, second), Integer.MAX_VALUE);
        }
    }

    /** Gives a run one task for each of its turns, and returns their count. */
    private AtomicInteger repeat(RunWorkers run, long taskMs) {
        var count = new AtomicInteger();
        run.hold();
        run.execute(new Runnable() {
            @Override
            public void run() {
                count.incrementAndGet();
                nowNs.addAndGet(taskMs * MS);
                run.hold();
                run.execute(this);
            }
        });
        return count;
    }
}
