package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.bugs.OpenBug;
import idem.engine.host.HostSettings;
import idem.engine.protocol.Direction;
import idem.engine.run.BlockedReason;
import idem.engine.run.RunCommand;
import idem.engine.wire.PacketKind;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A worker that stands still inside an object, as in a long call of the JDK's, while another node is killed. In most cases the ticker
 * then has to replay too, so that its results are saved only if the gate opens.
 */
class LongCallTest {
    private static final String SAVED = "results saved during the call";

    private final Script script = new Script(
                    Workload.sized(Neighbours.class),
                    new Conditions(
                            7, 4, new HostSettings(1, 4 << 20, Script.TUNING), MS / 10, MS, MS, MS, SECOND, 0, 0))
            .withoutCheckpoints();

    private boolean tickerReplays = true;
    private int saved = -1;
    private boolean ownedAfterDrain = true;
    private Optional<BlockedReason> blockedReason = Optional.empty();

    @Test
    void resultsAreSavedIfItHasHadNothingFromTheLostShard() {
        killDuringTheCall("idler");

        assertThat(saved).as(SAVED).isPositive();
        assertThat(blockedReason).isEmpty();
    }

    @Test
    void theyAreWithheldWhileItHasWordsToCompareAndTheRunSaysSo() {
        killDuringTheCall("caller");

        assertThat(saved).as(SAVED).isZero();
        assertThat(blockedReason).map(BlockedReason::lack).contains(BlockedReason.Lack.AGREEMENT);
    }

    @Test
    @OpenBug(name = "replays-wait-for-the-slowest", symptom = SAVED)
    void thoseOfAReplayAreSavedOnceItsCallerHasSentTheSameAgain() {
        killDuringTheCall("caller");

        assertThat(saved).as(SAVED).isPositive();
    }

    @Test
    void theyAreSavedOnceItsCallerHasSentTheSameAgain() {
        tickerReplays = false;
        killDuringTheCall("caller");

        assertThat(saved).as(SAVED).isPositive();
    }

    @Test
    void aCallerThatWasReplacedAndHadCaughtUpBeforeTheCallHoldsUpNoResult() {
        script.runUntilSaved(1);
        move("caller", script.machineOf("ticker").node);
        script.runUntilSaved(5);

        killDuringTheCall("idler");

        assertThat(saved).as(SAVED).isPositive();
    }

    @Test
    void aCallerThatIsHandedOverDuringTheCallHoldsUpNoResultEvenAfterALoss() {
        script.runUntilSaved(1);

        duringTheCall(() -> {
            int caller = script.shardOf("caller");
            Predicate<byte[]> calls = script.cluster.lost;
            script.cluster.lost = packet ->
                    calls.test(packet) && Direction.CODEC.decode(PacketKind.body(packet)) instanceof Direction.View;
            script.orderHandover(caller, script.machineOf("ticker").node, 20 * MS);
            script.runUntil(() ->
                    script.state().execution().shards().get(caller).owner().wasHandedOver());
            script.cluster.crash(script.machineOf("idler"));
            script.runUntil(() -> script.state().recoveries() > 0);
        });

        assertThat(saved).as(SAVED).isPositive();
    }

    @Test
    void itDoesOnceItIsReplacedAgain() {
        script.runUntilSaved(1);
        move("caller", script.machineOf("idler").node);
        script.runUntilSaved(5);

        killDuringTheCall("caller");

        assertThat(saved).as(SAVED).isZero();
    }

    @Test
    void aShardThatIsGivenToItsNodeStartsElsewhere() {
        script.runUntilSaved(1);

        duringTheCall(() -> move("idler", onlyCoreOfTheCall()));

        assertThat(saved).as(SAVED).isPositive();
    }

    @Test
    void oneThatAlreadyWaitsForItsCoreHoldsUpNoResult() {
        script.runUntilSaved(1);
        move("idler", onlyCoreOfTheCall());
        script.runUntilSaved(5);

        duringTheCall(() -> {});

        assertThat(saved).as(SAVED).isPositive();
    }

    @ParameterizedTest
    @ValueSource(strings = {"ticker", "slow"})
    void aNodeIsDrainedThoughTheCheckpointsThatWereCalledForCannotBeTaken(String itsObject) {
        script.runUntilSaved(1);
        Node drained = script.machineOf(itsObject).node;
        tickerReplays = false;

        duringTheCall(() -> {
            assertThat(script.reachesCallForCheckpoints()).isTrue();
            drained.draining = true;
            long untilNs = script.cluster.timeline.nowNs() + 25 * SECOND;
            script.runUntil(() -> script.cluster.timeline.nowNs() > untilNs || !ownsShards(drained));
            ownedAfterDrain = ownsShards(drained);
        });

        assertThat(ownedAfterDrain)
                .as("whether the drained node still had shards")
                .isFalse();
    }

    private boolean ownsShards(Node node) {
        return IntStream.of(script.state().execution().nodes()).anyMatch(owner -> owner == node.number);
    }

    private Node onlyCoreOfTheCall() {
        Node node = script.machineOf("slow").node;
        assertThat(node.cores).isOne();
        return node;
    }

    private void move(String object, Node target) {
        script.move(object, target, RunCommand.Cause.PLACEMENT);
    }

    private void killDuringTheCall(String victim) {
        script.runUntilSaved(1);
        assertThat(script.machineOf("slow")).isNotIn(script.machineOf("ticker"), script.machineOf(victim));
        duringTheCall(() -> {
            script.cluster.crash(script.machineOf(victim));
            script.runUntil(() -> script.state().recoveries() > 0);
        });
    }

    private void duringTheCall(Runnable fault) {
        Machine slow = script.machineOf("slow");
        script.cluster.midSlice = node -> {
            if (node.machine == slow && isInsideAnObject()) {
                script.cluster.midSlice = null;
                fault.run();
                if (tickerReplays) {
                    move("ticker", script.machineOf("ticker").node);
                }
                pass(200 * MS);
                int before = script.state().results().size();
                pass(30 * SECOND);
                saved = script.state().results().size() - before;
                blockedReason =
                        Objects.requireNonNull(script.cluster.log.leader()).blockedReason();
                script.cluster.lost = _ -> false;
            }
        };

        assertThat(script.finish().violations()).isEmpty();
    }

    private void pass(long ns) {
        long untilNs = script.cluster.timeline.nowNs() + ns;
        script.runUntil(() -> script.cluster.timeline.nowNs() >= untilNs);
    }

    private static boolean isInsideAnObject() {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("isSliceOver")));
    }

    private static long spin(long seed, int turns) {
        long value = seed;
        for (long turn = 0; turn < turns; turn++) {
            for (int i = 0; i < 2; i++) {
                value = 31 * value + i;
            }
        }
        return value;
    }

    public static final class Neighbours implements Program {
        @Override
        public void wire(Wiring wiring) {
            Publisher ticks = wiring.publisher("tick-*");
            Floods.Source slow = wiring.create("slow", Floods.Source.class, () -> {
                var _ = spin(1, 10_000_000);
            });
            wiring.create("caller", Floods.Source.class, () -> slow.start()).start();
            wiring.create("idler", Floods.Source.class, () -> {}).start();
            wiring.create("ticker", Floods.Source.class, () -> {
                        for (int tick = 0; tick < 300; tick++) {
                            ticks.publish("tick-" + tick, "" + spin(tick, 100_000));
                        }
                    })
                    .start();
        }
    }
}
