package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.engine.host.HostSettings;
import org.junit.jupiter.api.Test;

/** What is held back for the sake of memory, or of a replay, is not held back too far. */
class HeldBackTest {
    private static final int RESULTS = 40;
    private static final int RESULT_BYTES = 1 << 20;

    @Test
    void oneLargeTaskDoesNotStopItsObject() {
        var script = script(Workload.sized(LargeTask.class), 1);

        script.runUntilSaved(1);
        long savedNs = script.cluster.timeline.nowNs();

        assertThat(script.finish().violations()).isEmpty();
        assertThat(savedNs).isLessThan(script.cluster.timeline.nowNs() / 2);
    }

    @Test
    void aReplayDoesNotKeepAllThatItPublishes() {
        var script = script(Workload.sized(Printer.class), 3);
        script.runUntilSaved(RESULTS - 2);
        assertThat(script.machineOf("printer")).isNotSameAs(script.machineOf("reader"));
        long before = Footprint.bytesOnFullestNode(script.cluster);

        script.cluster.crash(script.machineOf("printer"));
        long most = 0;
        while (script.state().results().size() < RESULTS) {
            for (long untilNs = script.cluster.timeline.nowNs() + 20 * MS;
                    script.cluster.timeline.nowNs() < untilNs; ) {
                script.cluster.timeline.step();
            }
            most = Math.max(most, Footprint.bytesOnFullestNode(script.cluster));
        }

        assertThat(most - before).isLessThan((long) RESULTS * RESULT_BYTES / 2);
    }

    private static Script script(Workload workload, int nodes) {
        return new Script(
                workload,
                new Conditions(
                        nodes, 2, new HostSettings(1, 4 << 20, Script.TUNING), MS / 10, MS, MS, MS, SECOND, 0, 0));
    }

    private static long spin(long seed, int turns) {
        long value = seed;
        for (long turn = 0; turn < turns; turn++) {
            value = 31 * value + turn;
        }
        return value;
    }

    public static final class LargeTask implements Program {
        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("quick");
            wiring.create("source", Floods.Source.class, () -> {
                        var _ = Idem.task((long[] words) -> spin(words[0], 5_000_000), new long[600_000]);
                        for (int i = 0; i < 20; i++) {
                            var _ = Idem.task((Integer one) -> one, i);
                        }
                        results.publish(
                                "quick",
                                Idem.task((Integer one) -> one + 1, 1).get().toString());
                    })
                    .start();
        }
    }

    public static final class Printer implements Program {
        public interface Reader {
            void read(long word);
        }

        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("page-*");
            Reader reader = wiring.create("reader", Reader.class, _ -> {});
            wiring.create("printer", Floods.Source.class, () -> {
                        for (int page = 0; page < RESULTS; page++) {
                            results.publish("page-" + page, new byte[RESULT_BYTES]);
                            reader.read(spin(page, 5_000));
                        }
                    })
                    .start();
        }
    }
}
