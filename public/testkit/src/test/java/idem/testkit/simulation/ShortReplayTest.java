package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.engine.host.HostSettings;
import idem.engine.run.Phase;
import idem.engine.snapshot.Paging;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One object is always busy, and the links are so slow that an epoch takes about half a second. */
class ShortReplayTest {
    private static final int RESULTS = 300;

    private static final Conditions SLOW_LINKS = new Conditions(
            5, 1, new HostSettings(1, 1 << 30, Script.TUNING), MS / 10, MS / 10, 80 * MS, 100 * MS, SECOND, 0, 0);

    private Script script = new Script(Workload.sized(Grinder.class), SLOW_LINKS);

    @Test
    void aShardThatMovesHasBeenFetchedBeforeItStops() {
        awaitCommits(2);
        int owner = script.state().ownerOf(0);
        script.cluster.nodes.get(owner).draining = true;
        script.runUntil(() -> script.state().ownerOf(0) != owner);
        script.cluster.storage.destroyCheckpoints();

        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.state().phase()).isEqualTo(Phase.FINISHED);
        assertThat(script.state().recoveries()).isZero();
        assertThat(script.count("moves_from_interims")).isPositive();
    }

    @Test
    void aBusyShardThatIsLostLongAfterACommitDoesNotGoBackToIt() {
        awaitCommits(4);
        long committedNs = script.cluster.timeline.nowNs();
        long committed = script.state().committedEpoch();
        script.runUntil(() -> script.cluster.timeline.nowNs() - committedNs > 2 * SECOND);
        assertThat(script.state().committedEpoch()).isEqualTo(committed);
        script.cluster.crash(script.machineOf("grinder"));
        script.runUntil(() -> script.state().recoveries() == 1);

        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.state().results()).hasSize(RESULTS);
        assertThat(script.count("recoveries_from_interims")).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "8, 1"})
    void megabytesOfChangesAreWorthAnInterimIfOtherCoresSendThem(int cores, int recoveriesFromInterims) {
        script = new Script(Workload.sized(LargeGrinder.class), SLOW_LINKS.with(Script.TUNING.with(Paging.on(cores))));
        awaitCommits(2);
        long committedNs = script.cluster.timeline.nowNs();
        script.runUntil(() -> script.cluster.timeline.nowNs() - committedNs > SECOND);

        script.cluster.crash(script.machineOf("grinder"));

        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.count("recoveries_from_interims")).isEqualTo(recoveriesFromInterims);
    }

    @Test
    void aShardThatIsSentMuchTakesInterimsHoweverLittleItComputes() {
        script = new Script(
                Workload.sized(Downpour.class),
                new Conditions(5, 2, SLOW_LINKS.settings(), MS / 100, MS / 10, MS, 400 * MS, SECOND, 0, 0));

        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.count("interims")).isPositive();
    }

    @Test
    void anInterimThatIsLostWithItsSuccessorCostsOnlyTheReplayFromTheCommit() {
        awaitCommits(2);
        long committed = script.state().committedEpoch();
        script.cluster.nodes.get(script.state().ownerOf(0)).draining = true;
        script.runUntil(() -> script.count("moves_from_interims") == 1);
        assertThat(script.state().committedEpoch()).isEqualTo(committed);
        script.cluster.crash(script.machineOf("grinder"));
        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.state().results()).hasSize(RESULTS);
        assertThat(script.count("shards_started")).isEqualTo(1);
    }

    private void awaitCommits(int commits) {
        for (int i = 0; i < commits; i++) {
            long committed = script.state().committedEpoch();
            script.runUntil(() -> script.state().committedEpoch() > committed);
        }
    }

    public static final class Grinder implements Program {
        public interface Task {
            void run();
        }

        @Override
        public void wire(Wiring wiring) {
            wiring.create("grinder", Task.class, new Worker(wiring.publisher("sum-*"), new long[0]))
                    .run();
        }

        private record Worker(Publisher results, long[] state) implements Task {
            @Override
            public void run() {
                long value = 1;
                for (int result = 0; result < RESULTS; result++) {
                    for (int step = 0; step < 100_000; step++) {
                        for (int i = 0; i < 2; i++) {
                            value = 31 * value + i;
                        }
                    }
                    for (int i = 0; i < state.length; i++) {
                        state[i] = value * i;
                    }
                    results.publish("sum-" + result, Long.toString(value));
                }
            }
        }
    }

    /** One object sends another 400 MB, of which that reads next to nothing. */
    public static final class Downpour implements Program {
        public interface Drain {
            void take(long[] block);
        }

        @Override
        public void wire(Wiring wiring) {
            Drain drain = wiring.create("drain", Drain.class, new Sink());
            wiring.create("source", Grinder.Task.class, new Source(drain)).run();
        }

        private record Source(Drain drain) implements Grinder.Task {
            @Override
            public void run() {
                long[] block = new long[25_000];
                for (int i = 0; i < block.length; i++) {
                    block[i] = (long) i * i * 0x9E3779B97F4A7C15L;
                }
                for (int sent = 0; sent < 2_000; sent++) {
                    drain.take(block);
                }
            }
        }

        private record Sink() implements Drain {
            @Override
            public void take(long[] block) {}
        }
    }

    /** Each result changes all of its 3 MB. */
    public static final class LargeGrinder implements Program {
        @Override
        public void wire(Wiring wiring) {
            var worker = new Grinder.Worker(wiring.publisher("sum-*"), new long[375_000]);
            wiring.create("grinder", Grinder.Task.class, worker).run();
        }
    }
}
