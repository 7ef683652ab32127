package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.engine.host.HostSettings;
import idem.engine.host.MemoryHistory;
import idem.engine.shard.Tuning;
import idem.examples.common.Scramble;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Tasks that are left half done while another runs must not fail a run whose tasks fit one at a time. */
class ParkedTasksTest {
    private static final int TASKS = 12;
    private static final int TABLE_BYTES = 1 << 20;

    @Test
    void thoseOfACheckpointAreBegunAgainOnceTheHeapHasFilled() {
        Script script = allHalfDone();

        GatheringTest.fill(script, 0);
        awaitTwoCommits(script);

        assertThat(Footprint.bytesOnFullestNode(script.cluster)).isLessThan(TASKS / 2 * TABLE_BYTES);
        GatheringTest.assertFinishes(script);
    }

    @Test
    void soAreThoseWithLargeArguments() {
        Script script = allHalfDone(LargeArguments.class);
        long before = Footprint.bytesOnFullestNode(script.cluster);

        GatheringTest.fill(script, 0);
        awaitTwoCommits(script);

        assertThat(before - Footprint.bytesOnFullestNode(script.cluster))
                .as("the bytes that were freed")
                .isGreaterThan(TASKS / 2 * TABLE_BYTES);
    }

    @Test
    void theirProgressTakesNoRoomDuringThatRestore() {
        Script script = allHalfDone();
        long committed = script.state().committedEpoch();
        List<Long> samples = new ArrayList<>();
        Node node = script.cluster.nodes.getFirst();
        Object spent = node.host;

        GatheringTest.fill(script, 0);
        script.runUntil(() -> !node.host.equals(spent));
        // A shard's first slice follows its restore at once.
        script.cluster.midSlice = working -> {
            if (samples.size() < 2_000) {
                samples.add(Footprint.bytesOn(working));
            }
        };
        script.runUntil(() -> {
            samples.add(Footprint.bytesOnFullestNode(script.cluster));
            return script.state().committedEpoch() > committed;
        });

        assertThat(samples.stream().reduce(0L, Math::max))
                .as("the most bytes during the restore")
                .isLessThan(TASKS / 2 * TABLE_BYTES);
    }

    @Test
    void largeOnesThatHaveDoneLittleStayOutOfCheckpoints() {
        Script script = allHalfDone(LargeTables.class);

        assertThat(checkpointBytes(script)).isLessThan(TASKS * TABLE_BYTES);
        script.restart(script.machineOf("adder"));
        GatheringTest.assertFinishes(script);
    }

    /** It takes 20 MiB, and a sixteenth of the heap is 16. */
    @Test
    void soDoesTheOldestIfItIsVeryLarge() {
        Script script = script(OneHugeTable.class, 1);
        script.runUntil(() -> script.cluster.timeline.nowNs() > Timeline.SECOND);
        awaitTwoCommits(script);
        assertThat(Footprint.bytesOnFullestNode(script.cluster)).isGreaterThan(20 * TABLE_BYTES);

        assertThat(checkpointBytes(script)).isLessThan(TABLE_BYTES);
    }

    /** Each takes 3 MiB, and a sixteenth of the heap is 16 MiB. The clock takes long steps. */
    @Test
    void thoseThatHaveDoneMuchTakeOnlyASixteenthOfTheHeapThere() {
        long ms = Timeline.MS;
        var settings = new HostSettings(1, 1 << 30, new Tuning(100 * ms, 8, 1 << 20, false));
        var script = new Script(
                Workload.sized(LargeTables.class),
                new Conditions(1, 1, settings, 10 * ms, ms, ms, ms, 10 * Timeline.SECOND, 0, 0));
        script.runUntil(() -> script.cluster.timeline.nowNs() > 20 * TASKS * Timeline.SECOND);
        awaitTwoCommits(script);

        script.restart(script.machineOf("adder"));
        script.runUntil(() -> Footprint.bytesOnFullestNode(script.cluster) > 2 * TABLE_BYTES);
        long restoredNs = script.cluster.timeline.nowNs() + 500 * ms;
        script.runUntil(() -> script.cluster.timeline.nowNs() > restoredNs);

        assertThat(Footprint.bytesOnFullestNode(script.cluster)).isBetween(12L * TABLE_BYTES, 24L * TABLE_BYTES);
    }

    @Test
    void aNodeThatHasLongRunInTurnKeepsTheirProgressUntilItFillsAgain() {
        Script script = allHalfDone();
        var history = new MemoryHistory(0, true);
        script.cluster.nodes.getFirst().host.useHistory(history);
        awaitTwoCommits(script);
        awaitTwoCommits(script);
        script.restart(script.machineOf("adder"));
        script.cluster.running().getFirst().host.useHistory(history);
        awaitTwoCommits(script);
        assertThat(Footprint.bytesOnFullestNode(script.cluster)).isGreaterThan(TASKS / 2 * TABLE_BYTES);

        GatheringTest.fill(script, script.cluster.running().getFirst().number);
        awaitTwoCommits(script);

        assertThat(Footprint.bytesOnFullestNode(script.cluster)).isLessThan(TASKS / 2 * TABLE_BYTES);
        GatheringTest.assertFinishes(script);
    }

    @Test
    void inTurnOneThatNobodyAwaitsHoldsNothingWhileAnotherGoesFirst() {
        Script script = script(Overtaking.class, 2).withoutCheckpoints();
        script.cluster.running().forEach(node -> node.host.useHistory(new MemoryHistory(0, true)));

        assertThat(peakBytesUntilSaved(script))
                .isLessThan(peakBytesUntilSaved(script(Overtaking.class, 2).withoutCheckpoints()) - TABLE_BYTES / 2);
    }

    @Test
    void aHeapThatTheSecondTaskFillsInItsFirstSliceIsExcused() {
        Script script = script(AllAwaited.class, 1);
        for (int begun = 0; begun < 2; begun++) {
            var lastBytes = new AtomicLong(Long.MAX_VALUE);
            script.runUntil(() -> {
                long bytes = Footprint.bytesOnFullestNode(script.cluster);
                return bytes - lastBytes.getAndSet(bytes) >= TABLE_BYTES;
            });
        }

        GatheringTest.fill(script, 0);

        GatheringTest.assertFinishes(script);
    }

    private static long checkpointBytes(Script script) {
        return script.state().execution().shards().stream()
                .flatMap(shard -> shard.checkpoint().stream())
                .mapToLong(layer -> layer.blob().size())
                .sum();
    }

    private static long peakBytesUntilSaved(Script script) {
        long peakBytes = 0;
        while (script.state().results().isEmpty()) {
            long untilNs = script.cluster.timeline.nowNs() + 50 * Timeline.MS;
            assertThat(untilNs).as("simulated time").isLessThan(60 * Timeline.SECOND);
            script.runUntil(() -> script.cluster.timeline.nowNs() > untilNs);
            peakBytes = Math.max(peakBytes, Footprint.bytesOnFullestNode(script.cluster));
        }
        return peakBytes;
    }

    private static Script allHalfDone() {
        return allHalfDone(AllAwaited.class);
    }

    private static Script allHalfDone(Class<? extends Program> program) {
        Script script = script(program, 1);
        script.runUntil(() -> script.cluster.timeline.nowNs() > Timeline.SECOND);
        awaitTwoCommits(script);
        assertThat(Footprint.bytesOnFullestNode(script.cluster)).isGreaterThan(TASKS * TABLE_BYTES);
        return script;
    }

    private static void awaitTwoCommits(Script script) {
        for (int i = 0; i < 2; i++) {
            long committed = script.state().committedEpoch();
            script.runUntil(() -> script.state().committedEpoch() > committed);
        }
    }

    private static Script script(Class<? extends Program> program, int machines) {
        return new Script(
                Workload.sized(program),
                Conditions.calm(machines, machines, new Tuning(Timeline.MS, 8, 1 << 20, false)));
    }

    public interface Counter {
        Future<Long> count(int steps);

        static long withTable(int steps) {
            long[] table = new long[TABLE_BYTES / Long.BYTES];
            long sum = 0;
            for (long i = 0; i < steps; i++) {
                table[(int) i % 100] += sum + i;
                sum = Scramble.mix(sum + table[(int) i % 7]);
            }
            return sum;
        }
    }

    /** The tasks' futures are passed on, so all count as awaited. */
    public static final class AllAwaited implements Program {
        @Override
        public void wire(Wiring wiring) {
            addUp(wiring, steps -> Idem.task(Counter::withTable, steps));
        }
    }

    public static final class LargeTables implements Program {
        @Override
        public void wire(Wiring wiring) {
            addUp(wiring, steps -> Idem.task(LargeTables::count, steps));
        }

        private static long count(int steps) {
            long[] noise = new long[2 * TABLE_BYTES / Long.BYTES];
            for (int i = 0; i < noise.length; i += 64) {
                noise[i] = Scramble.mix((long) steps * noise.length + i);
            }
            return Counter.withTable(steps) + noise[64];
        }
    }

    public static final class OneHugeTable implements Program {
        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("total");
            wiring.create("adder", Runnable.class, () -> {
                        long total = Idem.task(OneHugeTable::count, 1_000_000).get();
                        results.publish("total", Long.toString(total));
                    })
                    .run();
        }

        private static long count(int steps) {
            long[] noise = new long[20 * TABLE_BYTES / Long.BYTES];
            for (int i = 0; i < noise.length; i += 512) {
                noise[i] = Scramble.mix(i + 1L);
            }
            return Counter.withTable(steps) + noise[512];
        }
    }

    public static final class LargeArguments implements Program {
        @Override
        public void wire(Wiring wiring) {
            addUp(wiring, steps -> {
                int[] argument = new int[1_100_000];
                argument[0] = steps;
                return Idem.task(LargeArguments::count, argument);
            });
        }

        private static long count(int[] argument) {
            return Counter.withTable(argument[0]) + argument[1];
        }
    }

    private static void addUp(Wiring wiring, Counter starter) {
        Publisher results = wiring.publisher("total");
        Counter counter = wiring.create("counter", Counter.class, starter);
        wiring.create("adder", Runnable.class, () -> {
                    List<Future<Long>> counts = new ArrayList<>();
                    for (int i = 0; i < TASKS; i++) {
                        counts.add(counter.count(100_000 + i));
                    }
                    long total = 0;
                    for (Future<Long> count : counts) {
                        total += count.get();
                    }
                    results.publish("total", Long.toString(total));
                })
                .run();
    }

    /** The first task begins while its caller waits for another node, and is half done when the second is awaited. */
    public static final class Overtaking implements Program {
        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("total");
            Counter echo = wiring.create("echo", Counter.class, steps -> Future.of((long) steps));
            wiring.create("adder", Runnable.class, () -> {
                        Future<Long> first = Idem.task(Counter::withTable, 50_000);
                        long total = 0;
                        for (int i = 0; i < 10; i++) {
                            total += echo.count(i).get();
                        }
                        total += Idem.task(Counter::withTable, 20_000).get();
                        results.publish("total", Long.toString(total + first.get()));
                    })
                    .run();
        }
    }
}
