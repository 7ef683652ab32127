package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.api.Wiring;
import idem.engine.host.HostSettings;
import org.junit.jupiter.api.Test;

/** One object scatters requests over thousands of receivers, and a slice has time for only a few to each. */
class WideTurnTest {
    private static final int RECEIVERS = 8_000;
    private static final int REQUESTS_EACH = 40;

    @Test
    void itsRequestsTravelInFewSegments() {
        var settings = new HostSettings(1, 1 << 30, Script.TUNING);
        var script = new Script(
                Workload.sized(Scatter.class), new Conditions(1, 8, settings, MS / 200, MS, MS, MS, SECOND, 0, 0));

        assertThat(script.finish().violations()).isEmpty();
        // A request takes 4 bytes, and a segment's header about 40.
        assertThat(script.count("peak_backlog_bytes"))
                .isBetween(3L * RECEIVERS * REQUESTS_EACH, 10L * RECEIVERS * REQUESTS_EACH);
    }

    public static final class Scatter implements Program {
        public interface Receiver {
            void take(int number);
        }

        @Override
        public void wire(Wiring wiring) {
            Receiver[] receivers = new Receiver[RECEIVERS];
            for (int i = 0; i < receivers.length; i++) {
                receivers[i] = wiring.create("receiver-" + i, Receiver.class, _ -> {});
            }
            wiring.create("source", Floods.Source.class, () -> {
                        for (int number = 0; number < REQUESTS_EACH; number++) {
                            for (Receiver receiver : receivers) {
                                receiver.take(number);
                            }
                        }
                    })
                    .start();
        }
    }
}
