package idem.engine.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.futures.FutureName;
import idem.engine.ports.Threads;
import idem.engine.tasks.NextTask;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shards that always have more to do share one worker. */
class ShardSchedulerTest {
    private static final int CORES = 2;
    private static final long SLICE_NS = 4_000_000;

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private long nowNs;

    private final ShardScheduler scheduler = new ShardScheduler(
            new Threads() {
                @Override
                public void execute(Runnable task) {
                    tasks.add(task);
                }

                @Override
                public boolean areWanted() {
                    return !tasks.isEmpty();
                }
            },
            CORES,
            () -> nowNs);

    @Test
    void theEarlierPhaseGetsNearlyAllTheTurnsButStarvesNobody() {
        var ahead = new BusyShard(new FutureName(1, 8));
        var behind = new BusyShard(new FutureName(1, 7));
        work(1000);
        assertThat(ahead.slices).isBetween(10, 50);
        assertThat(behind.slices).isEqualTo(1000 - ahead.slices);
    }

    @Test
    void futuresOfDifferentCallersSayNothing() {
        var one = new BusyShard(new FutureName(1, 8));
        var other = new BusyShard(new FutureName(2, 7));
        work(1000);
        assertThat(one.slices).isBetween(other.slices - 10, other.slices + 10);
    }

    @Test
    void aShardInNoPhaseKeepsItsShare() {
        var _ = new BusyShard(new FutureName(1, 8));
        var _ = new BusyShard(new FutureName(1, 7));
        var collector = new BusyShard(null);
        work(900);
        assertThat(collector.slices).isBetween(290, 310);
    }

    @Test
    void aShardThatIsAheadSeesToItsMailWithoutTakingASlice() {
        var ahead = new BusyShard(new FutureName(1, 8));
        var _ = new BusyShard(new FutureName(1, 7));
        work(10);
        int slices = ahead.slices;
        ahead.mail = true;
        work(4);
        assertThat(ahead.mail).isFalse();
        assertThat(ahead.slices).isEqualTo(slices);
    }

    @Test
    void aShardThatReplaysGetsNearlyAllTheTurnsForASecond() {
        var replaying = new BusyShard(null);
        replaying.slot.favour();
        var other = new BusyShard(null);
        work(250);
        assertThat(other.slices).isBetween(5, 25);
        work(1000);
        assertThat(other.slices).isBetween(480, 540);
    }

    @Test
    void aFavourThatIsNotUsedUpLapses() {
        var restored = new BusyShard(null);
        restored.slot.favour();
        work(1);
        nowNs += 10_000_000_000L;
        var other = new BusyShard(null);
        work(200);
        assertThat(other.slices).isBetween(90, 110);
    }

    @Test
    void backgroundTasksGetOnlyWhatIsLeftOldestFirst() {
        var young = new ShardWithTasks(8, false);
        var old = new ShardWithTasks(7, false);
        work(100);
        assertThat(old.slices).isEqualTo(100);

        var busy = new BusyShard(null);
        work(100);
        assertThat(busy.slices).isEqualTo(100);
        assertThat(young.slices).isZero();
    }

    @Test
    void awaitedTasksShareWithBusyObjectsOldestFirstButStarveNobody() {
        var young = new ShardWithTasks(8, true);
        var old = new ShardWithTasks(7, true);
        var busy = new BusyShard(null);
        work(900);
        assertThat(busy.slices).isBetween(280, 320);
        assertThat(young.slices).isBetween(5, 30);
        assertThat(old.slices).isGreaterThan(550);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void mailCutsATaskShortAndIsSeenToNext(boolean awaited) {
        var young = new ShardWithTasks(8, awaited);
        var old = new ShardWithTasks(7, awaited);
        work(10);
        List<Boolean> wanted = new ArrayList<>();
        old.duringSlice = () -> {
            wanted.add(old.slot.areUrgentlyWanted());
            young.mail = true;
            young.slot.expedite();
            wanted.add(old.slot.areUrgentlyWanted());
        };
        work(2);
        assertThat(wanted).containsExactly(false, true);
        assertThat(young.mail).isFalse();
    }

    @Test
    void aShardsBusyObjectsDoNotStarveItsAwaitedTasks() {
        var shard = new ShardWithTasks(7, true);
        shard.objects = true;
        work(1000);
        assertThat(shard.slices).isBetween(450, 550);
    }

    @Test
    void aShardsMailNeedsItsOwnWorkerOnlyWhileAnotherIsIdle() {
        var shard = new ShardWithTasks(7, true);
        assertThat(shard.slot.interruptibleWorkers()).isEqualTo(CORES);
        shard.mail = true;
        assertThat(shard.slot.interruptibleWorkers()).isOne();
        var _ = new ShardWithTasks(7, true);
        assertThat(scheduler.idleWorkers()).isZero();
        assertThat(shard.slot.interruptibleWorkers()).isEqualTo(CORES);
    }

    private void work(int turns) {
        for (int i = 0; i < turns; i++) {
            tasks.remove().run();
        }
    }

    private final class ShardWithTasks {
        boolean mail;
        boolean objects;
        int slices;
        Runnable duringSlice = () -> {};
        private final ShardScheduler.Slot slot = scheduler.newSlot(() -> mail);
        private final NextTask task;

        ShardWithTasks(long number, boolean awaited) {
            task = new NextTask(number, awaited);
            slot.execute(this::takeTurn, new Demand(objects, null, task));
        }

        private void takeTurn() {
            mail = false;
            if (slot.work() == Work.TASKS) {
                slices++;
                duringSlice.run();
            }
            nowNs += slot.work() == Work.TASKS || objects ? SLICE_NS : 0;
            slot.execute(this::takeTurn, new Demand(objects, null, task));
        }
    }

    private final class BusyShard {
        boolean mail;
        int slices;

        private final ShardScheduler.Slot slot = scheduler.newSlot(() -> mail);
        private final @Nullable FutureName phase;

        BusyShard(@Nullable FutureName phase) {
            this.phase = phase;
            slot.execute(this::takeTurn, new Demand(true, phase, null));
        }

        private void takeTurn() {
            mail = false;
            if (slot.work() == Work.OBJECTS) {
                slices++;
                nowNs += SLICE_NS;
            }
            slot.execute(this::takeTurn, new Demand(true, phase, null));
        }
    }
}
