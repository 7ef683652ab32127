package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.engine.run.Phase;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checkpoints don't read objects that have long been idle, but must keep all that those hold. */
class IdleObjectsTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anIdleObjectKeepsItsChildItsFutureAndItsTasksResult(boolean isLost) {
        var script = new Script(Workload.sized(Dormitory.class), 4, 4);
        for (int night = 1; night <= 2; night++) {
            script.runUntilSaved(night);
            long epoch = script.state().committedEpoch();
            script.runUntil(() -> script.state().committedEpoch() > epoch + 6);
            assertThat(script.state().results()).hasSize(night);
            if (isLost) {
                script.restart(script.machineOf("sleeper"));
            }
        }

        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.state().phase()).isEqualTo(Phase.FINISHED);
    }

    /** A sleeper gets things that commits collect unless they are held, and uses them only after a long night. */
    public static final class Dormitory implements Program {
        private static final int TICKS_PER_NIGHT = 25_000;

        public interface Sleeper {
            void wake(int day, Future<long[]> gift);
        }

        public interface Shop {
            Future<long[]> make(int length);
        }

        public interface Clock {
            Future<Integer> tick(int tick);
        }

        @Override
        public void wire(Wiring wiring) {
            Sleeper sleeper = wiring.create(
                    "sleeper",
                    Sleeper.class,
                    new Hoarder(new ArrayList<>(), new ArrayList<>(), wiring.publisher("day-*")));
            Shop shop = wiring.create("shop", Shop.class, new Maker(1));
            Clock clock = wiring.create("clock", Clock.class, Future::of);
            wiring.create("alarm", Floods.Source.class, () -> {
                        for (int day = 0; day < 2; day++) {
                            sleeper.wake(day, shop.make(2000 + day));
                            for (int tick = 0; tick < TICKS_PER_NIGHT; tick++) {
                                var _ = clock.tick(tick).get();
                            }
                        }
                        sleeper.wake(2, shop.make(1));
                    })
                    .start();
        }

        private static long[] filled(Integer length) {
            long[] words = new long[length];
            Arrays.fill(words, length);
            return words;
        }

        private record Maker(Integer extra) implements Shop {
            @Override
            public Future<long[]> make(int length) {
                return Future.of(filled(length + extra));
            }
        }

        private record Hoarder(List<Shop> children, List<Future<long[]>> values, Publisher results) implements Sleeper {
            @Override
            public void wake(int day, Future<long[]> gift) {
                long sum = 0;
                for (Shop child : children) {
                    sum += child.make(day).get()[0];
                }
                for (Future<long[]> value : values) {
                    sum += value.get()[0];
                }
                children.add(Idem.spawn(Shop.class, Maker::new, day));
                values.add(gift);
                values.add(Idem.task(Dormitory::filled, 10 + day));
                results.publish("day-" + day, Long.toString(sum));
            }
        }
    }
}
