package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.engine.host.HostSettings;
import idem.examples.common.Sizes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    /** They take 15 MiB. Each runs for two seconds. */
    @ParameterizedTest
    @CsvSource({"16, false", "17, true"})
    void sixteenLargeTasksDoNotEither(int count, boolean waits) {
        var script = script(tasks(count, 120_000, 400_000, 400_000), 1);

        script.runUntilSaved(1);

        assertThat(script.cluster.timeline.nowNs() > SECOND)
                .as("whether it waited for a task")
                .isEqualTo(waits);
        assertThat(script.finish().violations()).isEmpty();
    }

    @Test
    void tasksThatPileUpBehindAVeryLongOneDoNotStopTheirObject() {
        var script = script(tasks(2000, 512, 20_000_000, 0), 1);

        script.runUntilSaved(1);
        long savedNs = script.cluster.timeline.nowNs();

        assertThat(script.finish().violations()).isEmpty();
        assertThat(savedNs).isLessThan(script.cluster.timeline.nowNs() / 2);
    }

    /** They take 128 MiB. */
    @Test
    void aFewVeryLargeTasksAreNotAllStartedAtOnce() {
        var script = script(tasks(16, 1 << 20, 5_000, 5_000), 1);

        long most = 0;
        while (script.state().results().isEmpty()) {
            for (long untilNs = script.cluster.timeline.nowNs() + MS; script.cluster.timeline.nowNs() < untilNs; ) {
                script.cluster.timeline.step();
            }
            most = Math.max(most, Footprint.bytesOnFullestNode(script.cluster));
        }

        assertThat(most).isLessThan(96 << 20);
    }

    /** Every nineteenth task stops the object, and a tick comes every 20 ms. */
    @Test
    void anObjectGoesOnAsSoonAsItsTasksHaveFinished() {
        var script = new Script(
                Workload.sized(AwaitedTasks.class),
                new Conditions(1, 1, new HostSettings(1, 1 << 30, Script.TUNING), MS / 1000, 0, 0, MS, SECOND, 0, 0));
        script.runUntilSaved(1);
        long startNs = script.cluster.timeline.nowNs();

        script.runUntilSaved(2);

        assertThat(script.cluster.timeline.nowNs() - startNs).isLessThan(AwaitedTasks.ROUNDS * 5 * MS);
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

    private static Workload tasks(int count, int words, int firstTurns, int turns) {
        return Workload.sized(Tasks.class, "count=" + count, "words=" + words, "first=" + firstTurns, "turns=" + turns);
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

    /** Starts {@code count} tasks, reads none, and publishes. */
    public static final class Tasks implements Program {
        @Override
        public void wire(Wiring wiring) {
            var sizes = new Sizes(wiring.input(), "count", "words", "first", "turns");
            int count = sizes.get("count", 1, 1);
            int words = sizes.get("words", 1, 1);
            int firstTurns = sizes.get("first", 0, 0);
            int turns = sizes.get("turns", 0, 0);
            Publisher results = wiring.publisher("started");
            wiring.create("source", Floods.Source.class, () -> {
                        long[] argument = new long[words];
                        for (int i = 0; i < count; i++) {
                            argument[0] = i == 0 ? firstTurns : turns;
                            var _ = Idem.task((long[] block) -> spin(1, (int) block[0]), argument);
                        }
                        results.publish("started", Long.toString(spin(1, 2_000)));
                    })
                    .start();
        }
    }

    /** Hands out the futures of large tasks that take no time, so that they all finish in one slice. */
    public static final class AwaitedTasks implements Program {
        static final int ROUNDS = 20;

        public interface Holder {
            void hold(Future<Integer> length);
        }

        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("begun", "ended");
            Holder holder = wiring.create("holder", Holder.class, _ -> {});
            wiring.create("source", Floods.Source.class, () -> {
                        results.publish("begun", "");
                        long[] argument = new long[30_000];
                        for (int i = 0; i < ROUNDS * 19; i++) {
                            holder.hold(Idem.task((long[] block) -> block.length, argument));
                        }
                        results.publish("ended", "");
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
