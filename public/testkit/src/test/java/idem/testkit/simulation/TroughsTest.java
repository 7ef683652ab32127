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
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.InsnNode;

/** In each round one object's queue fills while it waits, and is then served at once. */
public class TroughsTest {
    @Test
    void checkpointsStoreLittleOfAQueueThatRisesAndFalls() throws Exception {
        Patch never = Patch.result("idem/engine/shard/Shard", "awaitsShortQueues", new InsnNode(Opcodes.ICONST_0));
        long withoutWaiting = PatchedIdem.<Long>run(List.of(never), TroughsTest.class, "bytesPerCheckpoint");

        assertThat(bytesPerCheckpoint()).isLessThan(withoutWaiting / 2);
    }

    @Test
    void aLossDuringTheWaitCostsNoAnswer() {
        for (String victim : List.of("basin", "sea", "moon")) {
            Script script = tides();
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
        Script script = tides();
        assertThat(script.finish().violations()).isEmpty();
        return script.count("checkpoint_image_bytes") / script.count("checkpoints");
    }

    private static Script tides() {
        var settings = new HostSettings(1, 5 << 20, new Tuning(MS, 64, 4 << 20, false));
        return new Script(
                Workload.sized(Tides.class), new Conditions(4, 3, settings, MS / 10, MS, MS, MS, SECOND, 0, 0));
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
            Moon moon = wiring.create("moon", Moon.class, () -> {
                Random random = new Random(2);
                long sum = 0;
                for (int step = 0; step < DROPS; step++) {
                    sum += Long.toString(random.nextLong()).length();
                }
                return Future.of(sum);
            });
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
