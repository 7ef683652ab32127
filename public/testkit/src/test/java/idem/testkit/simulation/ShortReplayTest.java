package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.engine.host.HostSettings;
import idem.engine.protocol.Direction;
import idem.engine.run.Phase;
import idem.engine.shard.Tuning;
import idem.engine.snapshot.Paging;
import idem.engine.wire.PacketKind;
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
    void soIsAHubThatComputesLittleButWouldBeSentMuchAgain() {
        var wide = new Tuning(4 * MS, 2, 1 << 26, false);
        script = new Script(
                Workload.sized(Drain.class),
                new Conditions(
                        5, 2, new HostSettings(1, 1L << 32, wide), MS / 100, MS / 10, 80 * MS, 100 * MS, SECOND, 0, 0));
        awaitCommits(1);
        script.cluster.lost = packet -> PacketKind.of(packet) == PacketKind.DIRECTION
                && Direction.CODEC.decode(PacketKind.body(packet)) instanceof Direction.View view
                && view.standing().checkpointWanted();
        script.runUntilSaved(Drain.RESULTS - 2);
        assertThat(script.machineOf("sink")).isNotSameAs(script.machineOf("source"));

        script.cluster.crash(script.machineOf("sink"));
        script.runUntil(() -> script.state().recoveries() == 1);
        script.cluster.lost = _ -> false;

        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.count("recoveries_from_interims")).isEqualTo(1);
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

    /** A source sends 400 MB to a sink that keeps none of it. */
    public static final class Drain implements Program {
        static final int RESULTS = 20;
        private static final int PARCELS_PER_RESULT = 20;

        public interface Sink {
            Future<Long> take(int parcel, long[] words);
        }

        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("parcel-*");
            Sink sink = wiring.create("sink", Sink.class, (parcel, words) -> {
                if (parcel % PARCELS_PER_RESULT == 0) {
                    results.publish("parcel-" + parcel, Long.toString(words[1]));
                }
                return Future.of(words[0]);
            });
            wiring.create("source", Grinder.Task.class, () -> {
                        for (int parcel = 0; parcel < RESULTS * PARCELS_PER_RESULT; parcel++) {
                            long[] words = new long[125_000];
                            for (int i = 0; i < words.length; i++) {
                                words[i] = (parcel + i) * 0x9E3779B97F4A7C15L;
                            }
                            Future<Long> receipt = sink.take(parcel, words);
                            if (parcel % 4 == 0) {
                                var _ = receipt.get();
                            }
                        }
                    })
                    .run();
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
