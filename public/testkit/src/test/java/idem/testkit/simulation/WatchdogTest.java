package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Idem;
import idem.api.Program;
import idem.api.Wiring;
import idem.engine.host.HostSettings;
import org.junit.jupiter.api.Test;

class WatchdogTest {
    /** Serves one request, which waits for one task after another. */
    public static final class Chores implements Program {
        public interface Doer {
            void doAll();
        }

        @Override
        public void wire(Wiring wiring) {
            wiring.create("doer", Doer.class, new Diligent()).doAll();
        }

        private static final class Diligent implements Doer {
            @Override
            public void doAll() {
                for (long done = 0; done < 2_000; ) {
                    done = Idem.task(Chores::next, done).get();
                }
            }
        }

        private static Long next(Long done) {
            return done + 1;
        }
    }

    @Test
    void aRunThatOnlyFinishesTasksForLongerThanItsPatienceIsNotStuck() {
        var settings = new HostSettings(1, 1 << 30, Script.TUNING);
        var script = new Script(
                Workload.sized(Chores.class),
                new Conditions(1, 1, settings, MS / 10, 2 * SECOND, MS, MS, SECOND, 0, 0));

        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.cluster.timeline.nowNs()).isGreaterThan(700 * SECOND);
    }
}
