package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.engine.protocol.Direction;
import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import idem.engine.run.SavedResult;
import idem.engine.wire.PacketKind;
import idem.examples.common.Sizes;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A replay differs, and its only witness is out of touch for some seconds. Meanwhile the difference reaches a publisher that was never
 * lost, by way of a third shard. That result must wait, while those of an unrelated ticker are saved.
 */
public class TaintTest {
    private static final Patch SKEWED_VALUES = Patch.argument("idem/engine/calls/Words", "setLong", 2, "skewedMark");

    /** How the difference reaches the publisher, and the method that must pass the taint on for that. */
    public enum Way {
        IN_A_REQUEST("idem/engine/channels/BatchReceiver", "apply"),
        AS_A_VALUE("idem/engine/futures/Subscriptions", "receive"),
        AS_A_LARGE_VALUE("idem/engine/futures/Subscriptions", "receive"),
        BEFORE_IT_IS_HANDED_OVER("idem/engine/shard/ShardImage", "read"),
        AFTER_LOSSES_THAT_ALL_AGREED_WITH("idem/engine/channels/BatchReceiver", "apply"),
        BEFORE_THE_REPLAY_IS_LOST_TOO("idem/engine/channels/BatchReceiver", "apply"),
        BEFORE_THE_LEADER_IS_LOST("idem/engine/channels/BatchReceiver", "apply");

        private final String owner;
        private final String method;

        Way(String owner, String method) {
            this.owner = owner;
            this.method = method;
        }
    }

    @ParameterizedTest
    @EnumSource
    void onlyWhatTheReplayHasNotInfluencedIsSaved(Way way) throws Exception {
        assertThat(PatchedIdem.<String>run(List.of(SKEWED_VALUES), TaintTest.class, "replay", way.ordinal()))
                .startsWith("FAILED [read-early] while ticks were saved")
                .contains("not deterministic");
    }

    @ParameterizedTest
    @EnumSource
    void aTaintThatWasDroppedWouldLetTwoHistoriesBeSaved(Way way) throws Exception {
        Patch dropped = Patch.call(way.owner, way.method, "raiseTo", "ignore");

        assertThat(PatchedIdem.<String>run(List.of(SKEWED_VALUES, dropped), TaintTest.class, "replay", way.ordinal()))
                .startsWith("FAILED [read-early, told] ");
    }

    @ParameterizedTest
    @EnumSource
    void aReplayThatAgreesFinishes(Way way) {
        assertThat(replay(way.ordinal())).startsWith("FINISHED [read-early, told] while ticks were saved");
    }

    public static String replay(int ordinal) {
        Way way = Way.values()[ordinal];
        var script = new Script(Workload.sized(Grapevine.class, "way=" + ordinal), 9, 5).withoutCheckpoints();
        script.runUntil(() -> names(script).anyMatch("read-early"::equals));
        if (way == Way.AFTER_LOSSES_THAT_ALL_AGREED_WITH) {
            for (String object : List.of("teller", "ticker", "gossip")) {
                script.move(object, script.machineOf(object).node, RunCommand.Cause.PLACEMENT);
                pass(script, 300 * MS);
            }
        }
        Machine witness = script.machineOf("reader");
        script.cluster.machines.forEach(other -> {
            script.cluster.wires.slowDown(witness, other, 30 * SECOND);
            script.cluster.timeline.after(12 * SECOND, () -> script.cluster.wires.slowDown(witness, other, 0));
        });
        Hooks.skew = 1;
        replaySource(script);
        pass(script, SECOND);
        long ticks = names(script).count();

        // The source passes its number on after about 2 s, and the teller publishes it 2 s later.
        pass(script, 2 * SECOND);
        strike(script, way);
        pass(script, 5 * SECOND);

        boolean ticked = names(script).count() > ticks + 1;
        script.cluster.lost = _ -> false;
        var _ = script.finish();
        RunState last = script.state();
        return last.phase() + " "
                + names(script).filter(name -> !name.startsWith("tick-")).toList()
                + (ticked ? " while ticks were saved " : " ") + last.error();
    }

    private static void strike(Script script, Way way) {
        switch (way) {
            case BEFORE_IT_IS_HANDED_OVER -> {
                int teller = script.shardOf("teller");
                var calls = script.cluster.lost;
                script.cluster.lost = packet -> calls.test(packet) && !isPrefetch(packet);
                script.orderHandover(teller, idleNode(script), 20 * MS);
                script.runUntil(() ->
                        script.state().execution().shards().get(teller).owner().wasHandedOver());
            }
            case BEFORE_THE_REPLAY_IS_LOST_TOO -> replaySource(script);
            case BEFORE_THE_LEADER_IS_LOST -> {
                Leader old = script.leader();
                while (old.equals(script.leader())) {
                    script.cluster.log.elect();
                }
            }
            default -> {}
        }
    }

    private static boolean isPrefetch(byte[] packet) {
        return Direction.CODEC.decode(PacketKind.body(packet)) instanceof Direction.Prefetch;
    }

    private static void replaySource(Script script) {
        script.move("source", idleNode(script), RunCommand.Cause.PLACEMENT);
    }

    private static Node idleNode(Script script) {
        return script.nodeWithout("source", "reader", "gossip", "teller", "ticker");
    }

    private static Stream<String> names(Script script) {
        return script.state().results().stream().map(SavedResult::name);
    }

    private static void pass(Script script, long ns) {
        long untilNs = script.cluster.timeline.nowNs() + ns;
        var _ = script.reaches(() -> script.cluster.timeline.nowNs() >= untilNs);
    }

    /** A source calls a reader only if its number is right. Later a gossip gets the number from it, and passes it on to a teller. */
    public static final class Grapevine implements Program {
        private static final int TURNS_PER_SECOND = 1_400_000;

        public interface Source {
            void start();

            Future<long[]> number();
        }

        public interface Teller {
            void tell(Future<long[]> number);
        }

        @Override
        public void wire(Wiring wiring) {
            Way way = Way.values()[new Sizes(wiring.input(), "way").get("way", 0, 0)];
            boolean passesFuture = way == Way.AS_A_VALUE || way == Way.AS_A_LARGE_VALUE;
            Publisher read = wiring.publisher("read-early");
            Floods.Source reader = wiring.create("reader", Floods.Source.class, () -> read.publish("read-early", ""));
            Source source = wiring.create(
                    "source", Source.class, new Fickle(reader, way == Way.AS_A_LARGE_VALUE ? 100_000 : 1));
            source.start();
            Publisher told = wiring.publisher("told");
            Teller teller = wiring.create(
                    "teller",
                    Teller.class,
                    number -> told.publish("told", number.get()[0] + " " + spin(2 * TURNS_PER_SECOND)));
            wiring.create("gossip", Floods.Source.class, () -> {
                        Future<long[]> number = source.number();
                        teller.tell(passesFuture ? number : Future.of(new long[] {number.get()[0]}));
                    })
                    .start();
            Publisher ticks = wiring.publisher("tick-*");
            wiring.create("ticker", Floods.Source.class, () -> {
                        for (int tick = 0; tick < 60; tick++) {
                            ticks.publish("tick-" + tick, "" + spin(TURNS_PER_SECOND / 5));
                        }
                    })
                    .start();
        }

        private static final class Fickle implements Source {
            private final Floods.Source reader;
            private final int length;
            private long number;

            Fickle(Floods.Source reader, int length) {
                this.reader = reader;
                this.length = length;
            }

            @Override
            public void start() {
                number = Idem.task(seed -> seed + Hooks.MARK - 1, 1L).get();
                if (number == Hooks.MARK) {
                    reader.start();
                }
                var _ = spin(2 * TURNS_PER_SECOND);
            }

            @Override
            public Future<long[]> number() {
                long[] numbers = new long[length];
                numbers[0] = number;
                return Future.of(numbers);
            }
        }

        private static long spin(int turns) {
            long value = 1;
            for (long turn = 0; turn < turns; turn++) {
                for (int i = 0; i < 2; i++) {
                    value = 31 * value + i;
                }
            }
            return value;
        }
    }
}
