package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.engine.host.HostSettings;
import idem.engine.run.Phase;
import idem.engine.shard.Tuning;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.InsnNode;

/** In each round one object's queue fills while it waits, and is then served at once. */
public class TroughsTest {
    private static final int SEEDS = 3;

    @Test
    void checkpointsStoreLittleOfAQueueThatRisesAndFalls() throws Exception {
        Patch never = Patch.result("idem/engine/shard/Shard", "awaitsShortQueues", new InsnNode(Opcodes.ICONST_0));
        long withoutWaiting = PatchedIdem.<Long>run(List.of(never), TroughsTest.class, "bytesPerCheckpoint");

        assertThat(bytesPerCheckpoint()).isLessThan(withoutWaiting / 2);
    }

    @Test
    void norOfWhatObjectsHoldWhileTheyWaitForAFuture() throws Exception {
        Patch blind = Patch.result("idem/engine/serving/Population", "awaiting", new InsnNode(Opcodes.ICONST_0));
        long[] uncounted = PatchedIdem.<long[]>run(List.of(blind), TroughsTest.class, "bytesPerCheckpointOfLocks");
        long[] counted = bytesPerCheckpointOfLocks();

        for (int i = 0; i < SEEDS; i++) {
            assertThat(counted[i]).as("seed %d", i + 1).isLessThan(uncounted[i] / 2);
        }
    }

    @Test
    void aLossDuringTheWaitCostsNoAnswer() {
        for (String victim : List.of("basin", "sea", "moon")) {
            Script script = scriptOf(Tides.class, 1);
            script.runUntilSaved(10);
            assertThat(script.reachesCallForCheckpoints()).isTrue();
            long calledNs = script.cluster.timeline.nowNs();
            script.runUntil(() -> script.cluster.timeline.nowNs() > calledNs + 10 * MS);
            script.restart(script.machineOf(victim));

            assertThat(script.finish().violations()).isEmpty();
            assertThat(script.state().phase()).isEqualTo(Phase.FINISHED);
        }
    }

    public static long bytesPerCheckpoint() {
        return bytesPerCheckpointOf(Tides.class, 1);
    }

    public static long[] bytesPerCheckpointOfLocks() {
        return LongStream.rangeClosed(1, SEEDS)
                .map(seed -> bytesPerCheckpointOf(Canal.class, seed))
                .toArray();
    }

    private static long bytesPerCheckpointOf(Class<? extends Program> program, long seed) {
        Script script = scriptOf(program, seed);
        assertThat(script.finish().violations()).isEmpty();
        return script.count("checkpoint_image_bytes") / script.count("checkpoints");
    }

    private static Script scriptOf(Class<? extends Program> program, long seed) {
        var settings = new HostSettings(1, 5 << 20, new Tuning(MS, 64, 4 << 20, false));
        return new Script(
                Workload.sized(program), new Conditions(4, 3, settings, MS / 10, MS, MS, MS, SECOND, 0, 0), seed);
    }

    /** Many objects each take in a round at once, and then hold it until a future comes. */
    public static final class Canal implements Program {
        private static final int LOCKS = 1_600;
        private static final int DROPS = 200;

        public interface Lock {
            void add(long drop);

            Future<Long> drain(Future<Long> orbit);
        }

        @Override
        public void wire(Wiring wiring) {
            Tides.Moon moon = wiring.create("moon", Tides.Moon.class, () -> Tides.orbit(2 * LOCKS * DROPS));
            Lock[] locks = new Lock[LOCKS];
            for (int i = 0; i < LOCKS; i++) {
                locks[i] = wiring.create("lock-" + i, Lock.class, new Chamber());
            }
            Publisher levels = wiring.publisher("level-*");
            wiring.create("sea", Floods.Source.class, () -> {
                        Random random = new Random(1);
                        for (int round = 0; round < 16; round++) {
                            Future<Long> orbit = moon.orbit();
                            List<Future<Long>> drained = new ArrayList<>();
                            for (Lock lock : locks) {
                                for (int drop = 0; drop < DROPS; drop++) {
                                    lock.add(random.nextLong());
                                }
                                drained.add(lock.drain(orbit));
                            }
                            long sum = 0;
                            for (Future<Long> level : drained) {
                                sum += level.get();
                            }
                            levels.publish("level-" + round, Long.toString(sum));
                        }
                    })
                    .start();
        }

        private static final class Chamber implements Lock {
            private long[] drops = {};
            private int count;

            @Override
            public void add(long drop) {
                drops = count == 0 ? new long[DROPS] : drops;
                drops[count++] = drop;
            }

            @Override
            public Future<Long> drain(Future<Long> orbit) {
                long level = orbit.get() + drops[0];
                drops = new long[0];
                count = 0;
                return Future.of(level);
            }
        }
    }

    public static final class Tides implements Program {
        private static final int DROPS = 120_000;

        public interface Moon {
            Future<Long> orbit();
        }

        public interface Basin {
            void await(Future<Long> orbit);

            void add(long drop);

            Future<Long> level();
        }

        @Override
        public void wire(Wiring wiring) {
            Moon moon = wiring.create("moon", Moon.class, () -> orbit(DROPS));
            Basin basin = wiring.create("basin", Basin.class, new Pool());
            Publisher levels = wiring.publisher("level-*");
            wiring.create("sea", Floods.Source.class, () -> {
                        Random random = new Random(1);
                        for (int round = 0; round < 24; round++) {
                            basin.await(moon.orbit());
                            for (int drop = 0; drop < DROPS; drop++) {
                                basin.add(random.nextLong());
                            }
                            levels.publish("level-" + round, basin.level().get().toString());
                        }
                    })
                    .start();
        }

        private static Future<Long> orbit(int steps) {
            Random random = new Random(2);
            long sum = 0;
            for (int step = 0; step < steps; step++) {
                sum += Long.toString(random.nextLong()).length();
            }
            return Future.of(sum);
        }

        private static final class Pool implements Basin {
            private long level;

            @Override
            public void await(Future<Long> orbit) {
                level += orbit.get();
            }

            @Override
            public void add(long drop) {
                level = 31 * level + drop;
            }

            @Override
            public Future<Long> level() {
                return Future.of(level);
            }
        }
    }
}
