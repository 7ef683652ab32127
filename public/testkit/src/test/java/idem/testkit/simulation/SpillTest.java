package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.engine.host.HostSettings;
import idem.engine.run.Phase;
import idem.engine.shard.Tuning;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One object sends far more than its node may keep in its heap, and too quickly for any other reason to call for checkpoints. */
class SpillTest {
    private static final int SINKS = 24;
    private static final int LIMIT_BYTES = 1 << 20;
    private static final int QUOTA_BYTES = 64 << 20;

    @Test
    void theHeapNoLongerSetsTheLengthOfAnEpoch() {
        Script without = withQuota(0);
        Script with = withQuota(QUOTA_BYTES);

        assertThat(commitsOf(with)).isLessThan(commitsOf(without) / 3);
        assertThat(mostOf(with, "peak_backlog_bytes")).isLessThan(LIMIT_BYTES + LIMIT_BYTES / 8);
        assertThat(with.cluster.nodes).allMatch(node -> node.spills.usedBytes() == 0);
    }

    @Test
    void logsOfEightTimesTheLimitStopNoObject() {
        Script script = withQuota(QUOTA_BYTES);
        script.runUntil(
                () -> script.cluster.nodes.stream().anyMatch(node -> node.spills.usedBytes() > 8 * LIMIT_BYTES));

        assertThat(mostOf(script, "peak_backlog_bytes")).isLessThan(LIMIT_BYTES);
    }

    @Test
    void norDoLongerOnes() {
        Script script = withQuota(QUOTA_BYTES);
        var _ = finish(script);

        assertThat(mostOf(script, "peak_backlog_bytes")).as("the backlog").isLessThan(LIMIT_BYTES);
    }

    @Test
    void aDiskThatRefusesSpillsOnlyCostsCommits() {
        Script script = withQuota(QUOTA_BYTES);
        script.cluster.unwritableSpills = _ -> true;

        assertThat(finish(script).of("spills that could not be written")).isPositive();
        assertThat(mostOf(script, "peak_backlog_bytes")).isLessThan(2 * LIMIT_BYTES);
        assertThat(script.state().recoveries()).isZero();
    }

    @Test
    void aLostReceiverIsReplayedFromTheDisk() {
        Script script = withLongLogs();
        script.cluster.crash(machineOfASink(script));

        assertThat(finish(script).of("spilled pages read back")).isPositive();
        assertThat(script.state().recoveries()).isOne();
    }

    @Test
    void aNodeThatCannotReadItsLogsBackIsReplayedToo() {
        Script script = withLongLogs();
        Node sender = script.machineOf("source").node;
        script.cluster.unreadableSpills = sender::equals;
        script.cluster.crash(machineOfASink(script));

        assertThat(finish(script).of("spills that could not be read")).isPositive();
        assertThat(sender.isDead()).isTrue();
    }

    @Test
    void aCheckpointIsDeclinedRatherThanHoldTheLogsToALostReceiver() {
        Script script = withLongLogs();
        Machine victim = machineOfASink(script);
        assertThat(script.reachesCallForCheckpoints()).isTrue();
        script.cluster.crash(victim);

        assertThat(finish(script).of("epochs committed without a lost node")).isZero();
        assertThat(script.state().recoveries()).isOne();
    }

    private static Script withQuota(long spillBytes) {
        var settings =
                new HostSettings(1, LIMIT_BYTES, new Tuning(MS / 10, 64, 64 << 10, false)).withSpillBytes(spillBytes);
        return new Script(
                Workload.sized(Sprinkler.class),
                new Conditions(5, SINKS + 1, settings, MS / 200, MS / 50, MS / 10, MS / 10, SECOND, 0, 0));
    }

    private static Script withLongLogs() {
        Script script = withQuota(QUOTA_BYTES);
        script.runUntil(
                () -> script.cluster.nodes.stream().anyMatch(node -> node.spills.usedBytes() > 2 * LIMIT_BYTES));
        return script;
    }

    private static Machine machineOfASink(Script script) {
        return IntStream.range(0, SINKS)
                .mapToObj(sink -> script.machineOf("sink-" + sink))
                .filter(machine -> !machine.equals(script.machineOf("source")))
                .toList()
                .getLast();
    }

    private static long commitsOf(Script script) {
        return finish(script).of("epochs committed");
    }

    private static Coverage finish(Script script) {
        Verdict verdict = script.finish();
        assertThat(verdict.violations()).isEmpty();
        assertThat(script.state().phase()).isEqualTo(Phase.FINISHED);
        return verdict.coverage();
    }

    private static long mostOf(Script script, String counter) {
        return script.cluster.nodes.stream()
                .mapToLong(node -> node.host.counters().get(counter))
                .max()
                .orElseThrow();
    }

    public static final class Sprinkler implements Program {
        public interface Sink {
            void add(long value);

            void end();
        }

        @Override
        public void wire(Wiring wiring) {
            List<Sink> sinks = new ArrayList<>();
            for (int i = 0; i < SINKS; i++) {
                sinks.add(
                        wiring.create("sink-" + i, Sink.class, new Hasher(wiring.publisher("hash-" + i), "hash-" + i)));
            }
            wiring.create("source", Floods.Source.class, () -> {
                        Random random = new Random(1);
                        for (int sent = 0; sent < 3_000_000; sent++) {
                            sinks.get(sent % SINKS).add(random.nextLong());
                        }
                        for (Sink sink : sinks) {
                            sink.end();
                        }
                    })
                    .start();
        }

        private static final class Hasher implements Sink {
            private final Publisher results;
            private final String name;
            private long hash;

            Hasher(Publisher results, String name) {
                this.results = results;
                this.name = name;
            }

            @Override
            public void add(long value) {
                hash = 31 * hash + value;
            }

            @Override
            public void end() {
                results.publish(name, Long.toString(hash));
            }
        }
    }
}
