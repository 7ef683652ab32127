package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.engine.host.HostSettings;
import idem.engine.shard.Tuning;
import idem.testkit.simulation.Floods.Source;
import org.junit.jupiter.api.Test;

/** One long loop of plain arithmetic. Simulated time passes only at polls, so this has each of them take long. */
class CountedLoopTest {
    @Test
    void aResultIsSavedWhileItRuns() {
        var settings = new HostSettings(1, 1 << 30, new Tuning(MS, 1, 1 << 20, false));
        var script = new Script(
                Workload.sized(Grinder.class), new Conditions(1, 1, settings, 20 * MS, MS, MS, MS, SECOND, 0, 0));
        script.runUntilSaved(1);
        long firstNs = script.cluster.timeline.nowNs();

        script.runUntilSaved(2);

        assertThat(script.cluster.timeline.nowNs() - firstNs)
                .as("nanoseconds between the two results")
                .isGreaterThan(500 * MS);
    }

    public static final class Grinder implements Program {
        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("before", "after");
            wiring.create("grinder", Source.class, () -> {
                        results.publish("before", "");
                        long state = 1;
                        for (int i = 0; i < 200_000_000; i++) {
                            state = 31 * state + i;
                        }
                        results.publish("after", Long.toString(state));
                    })
                    .start();
        }
    }
}
