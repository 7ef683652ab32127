package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.engine.run.Phase;
import idem.engine.run.RunCommand;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DiskUseTest {
    private static final int MACHINES = 5;
    private static final int WORKERS = 4;
    private static final int EPOCHS = 40;
    private static final int FIXED_LONGS = 16 * 1024;
    private static final int CHANGING_LONGS = 4 * 1024;
    private static final long CHANGING_BYTES = (long) WORKERS * CHANGING_LONGS * Long.BYTES;
    private static final long STATE_BYTES = CHANGING_BYTES + (long) WORKERS * FIXED_LONGS * Long.BYTES;

    private final Script script = new Script(Workload.sized(Churn.class), MACHINES, WORKERS);
    private long peakBytes;

    @Test
    void disksHoldOneCheckpointAndTheChangesOfTheNext() {
        for (int epoch = 0; epoch < EPOCHS; epoch++) {
            awaitCommit();
        }
        assertThat(peakBytes)
                .isBetween(Storage.COPIES * STATE_BYTES, Storage.COPIES * (STATE_BYTES + 3 * CHANGING_BYTES));
        assertThat(script.state().execution().shards())
                .as("what never changes was never stored again")
                .allMatch(shard -> shard.checkpoint().getFirst().epoch() < EPOCHS / 4);
    }

    /** Each machine in turn is killed or paused while checkpoints are being stored, and is away for two commits. */
    @Test
    void whatFaultsLeaveBehindIsDeleted() {
        Cluster cluster = script.cluster;
        for (int fault = 0; fault < 2 * MACHINES; fault++) {
            awaitCommit();
            int open = script.state().execution().epoch();
            script.runUntil(() -> cluster.machines.stream()
                    .flatMap(machine -> machine.disk.contents().keySet().stream())
                    .anyMatch(copy -> copy.epoch() >= open && copy.epoch() != Disk.DURABLE));
            Machine victim = cluster.machines.get(fault % MACHINES);
            Node node = victim.node;
            boolean runsAShard =
                    IntStream.range(0, WORKERS).anyMatch(shard -> script.state().ownerOf(shard) == node.number);
            int recoveries = script.state().recoveries();
            if (fault % 2 == 0) {
                cluster.crash(victim);
            } else {
                node.pause();
            }
            awaitCommit();
            awaitCommit();
            assertThat(script.state().recoveries()).isEqualTo(runsAShard ? recoveries + 1 : recoveries);
            node.resume();
            cluster.boot(victim);
            awaitCommit();
            awaitCommit();
            awaitCommit();
            assertThat(checkpointBytes()).isLessThan(Storage.COPIES * 2 * STATE_BYTES);
        }
        assertThat(script.state().recoveries()).isGreaterThan(MACHINES);
        assertThat(peakBytes).isLessThan(Storage.COPIES * 3 * STATE_BYTES);
        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.state().phase()).isEqualTo(Phase.FINISHED);
    }

    /** Each is abandoned when some of its layers are stored, as if a shard had declined its checkpoint. */
    @Test
    void abandonedEpochsDoNotPileUpWhileNoneCommits() {
        awaitCommit();
        awaitCommit();
        long committed = script.state().committedEpoch();
        for (int abandoned = 0; abandoned < EPOCHS; abandoned++) {
            int open = script.state().execution().epoch();
            script.runUntil(() -> script.cluster.machines.stream()
                            .flatMap(machine -> machine.disk.contents().keySet().stream())
                            .filter(copy -> copy.epoch() == open)
                            .count()
                    >= WORKERS);
            peakBytes = Math.max(peakBytes, checkpointBytes());
            var _ = script.cluster.log.leader().propose(new RunCommand.Reassign(open, List.of()));
            script.runUntil(() -> script.state().execution().epoch() > open);
        }
        assertThat(script.state().committedEpoch()).isEqualTo(committed);
        assertThat(peakBytes).isLessThan(Storage.COPIES * 2 * STATE_BYTES);

        script.restart(script.machineOf("worker-0"));
        assertThat(script.finish().violations()).isEmpty();
    }

    private void awaitCommit() {
        long committed = script.state().committedEpoch();
        script.runUntil(() -> {
            peakBytes = Math.max(peakBytes, checkpointBytes());
            return script.state().committedEpoch() > committed;
        });
    }

    private long checkpointBytes() {
        return script.cluster.machines.stream()
                .flatMap(machine -> machine.disk.contents().entrySet().stream())
                .filter(copy -> copy.getKey().epoch() != Disk.DURABLE)
                .mapToLong(copy -> copy.getValue().length)
                .sum();
    }

    /** Objects of which a part is written once, and a part again and again. */
    public static final class Churn implements Program {
        public interface Task {
            void run(long seed);
        }

        @Override
        public void wire(Wiring wiring) {
            for (int worker = 0; worker < WORKERS; worker++) {
                wiring.create("worker-" + worker, Task.class, new Worker(wiring.publisher("sum-" + worker)))
                        .run(worker);
            }
        }

        private record Worker(Publisher results) implements Task {
            private static final int STEPS = 160_000_000;

            @Override
            public void run(long seed) {
                long[] fixed = new long[FIXED_LONGS];
                long[] changing = new long[CHANGING_LONGS];
                long value = seed;
                for (long step = 0; step < STEPS; step++) {
                    value = 31 * value
                            + 1
                            + fixed[(int) (step % FIXED_LONGS)]
                            + changing[(int) (step % CHANGING_LONGS)];
                    changing[(int) (step % CHANGING_LONGS)] = value;
                    if (step < FIXED_LONGS) {
                        fixed[(int) step] = value;
                    }
                }
                results.publish("sum-" + seed, Long.toString(value));
            }
        }
    }
}
