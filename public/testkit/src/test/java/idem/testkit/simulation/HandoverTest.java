package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.engine.host.HostSettings;
import idem.engine.protocol.Direction;
import idem.engine.run.Owner;
import idem.engine.run.Phase;
import idem.engine.run.RunCommand;
import idem.engine.run.SavedResult;
import idem.engine.wire.PacketKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;

/**
 * A shard that is handed over replays nothing. So the machines may compute otherwise from the moment of the move, and the saved
 * results are still of one history. Each plant breaks one of the rules that this rests on.
 */
public class HandoverTest {
    private static final Patch SKEWED_VALUES = Patch.argument("idem/engine/calls/Words", "setLong", 2, "skewedMark");
    private static final String REPLAY_CHECK = "idem/engine/shard/ReplayCheck";
    private static final String TWO_HISTORIES = "two histories";

    @Test
    void aPlannedMoveReplaysNothingAndWithholdsNothing() throws Exception {
        assertThat(ending("ofADrainedNode")).isEqualTo("FINISHED");
    }

    @Test
    void aSealedShardMustNotRunOn() throws Exception {
        Patch isNotDismissed = Patch.emptied("idem/engine/host/ShardRunner", "sealed");
        var returns = new Patch("idem/engine/shard/Shard", "handOver", method -> {
            for (AbstractInsnNode instruction : method.instructions.toArray()) {
                if (instruction.getOpcode() == Opcodes.ATHROW) {
                    method.instructions.set(instruction, new InsnNode(Opcodes.RETURN));
                }
            }
        });

        assertThat(ending("withALateImage")).isEqualTo("FINISHED");
        assertThat(ending("withALateImage", isNotDismissed, returns)).isEqualTo(TWO_HISTORIES);
    }

    @Test
    void aSuccessorWithoutTheLastImageMustNotStart() throws Exception {
        Patch startsAnyway =
                Patch.result("idem/engine/host/StateFetcher", "hasLastImage", new InsnNode(Opcodes.ICONST_1));

        assertThat(ending("withoutAnImage")).isEqualTo("FAILED");
        assertThat(ending("withoutAnImage", startsAnyway)).isEqualTo(TWO_HISTORIES);
    }

    @Test
    void aSuccessorMustDoubtASenderThatWasReplacedDuringTheMove() throws Exception {
        assertThat(ending("ofAWitness")).isEqualTo("FAILED");
        assertThat(ending("ofAWitness", Patch.emptied(REPLAY_CHECK, "restored")))
                .isEqualTo(TWO_HISTORIES);
    }

    @Test
    void aHostThatMissedARecoveryMustSeeItBehindAHandover() throws Exception {
        Patch overlooks = Patch.call(REPLAY_CHECK, "follow", "latestReplay", "latestReplayNotHandedOn");

        assertThat(ending("afterAMissedRecovery")).isEqualTo("FAILED");
        assertThat(ending("afterAMissedRecovery", overlooks)).isEqualTo(TWO_HISTORIES);
    }

    /** The machines compute otherwise from the kill on, so whatever is replayed differs. */
    @ParameterizedTest
    @ValueSource(strings = {"owner", "successor", "leader"})
    void aKillAtEachStepLeavesOneHistory(String victim) throws Exception {
        List<String> sound = PatchedIdem.run(List.of(), HandoverTest.class, "killingAtEachStep", victim);
        List<String> skewed = PatchedIdem.run(List.of(SKEWED_VALUES), HandoverTest.class, "killingAtEachStep", victim);

        assertThat(sound).hasSizeGreaterThanOrEqualTo(7).containsOnly("FINISHED");
        assertThat(skewed).hasSameSizeAs(sound).isSubsetOf("FINISHED", "FAILED");
    }

    /** A kill comes as each direction leaves, as it has arrived and been answered, and as the ledger names the successor. */
    public static List<String> killingAtEachStep(String victim) {
        var rehearsal = new Trial();
        SortedSet<Long> momentsNs = new TreeSet<>();
        Set<String> steps = new HashSet<>();
        rehearsal.lose(direction -> {
            String step = switch (direction) {
                case Direction.Successors named when named.moving() -> "successors";
                case Direction.Prefetch(var offer)
                when offer.moving() || offer.isSealed() -> offer.isSealed() ? "last image" : "interim";
                case Direction.Seal _ -> "seal";
                default -> "";
            };
            if (!step.isEmpty() && steps.add(step)) {
                long nowNs = rehearsal.script.cluster.timeline.nowNs();
                Collections.addAll(momentsNs, nowNs, nowNs + 3 * MS / 2, nowNs + 3 * MS);
            }
            return false;
        });
        rehearsal.awaitHandover("source", () -> rehearsal.drain("source"));
        long endNs = rehearsal.script.cluster.timeline.nowNs();
        Collections.addAll(momentsNs, endNs - MS, endNs, endNs + 3 * MS);
        assertThat(steps).contains("successors", "seal", "last image");
        int successor = rehearsal.ownerOf("source").node();

        List<String> endings = new ArrayList<>();
        for (long momentNs : momentsNs) {
            Hooks.skew = 0;
            var trial = new Trial();
            Machine machine = switch (victim) {
                case "owner" -> trial.script.machineOf("source");
                case "successor" -> trial.script.cluster.nodes.get(successor).machine;
                default -> trial.script.leader().node.machine;
            };
            trial.drain("source");
            trial.script.runUntil(() -> trial.script.cluster.timeline.nowNs() >= momentNs);
            trial.script.restart(machine);
            endings.add(trial.endingOnOtherMachines());
        }
        return endings;
    }

    @Test
    void aShardWhoseImageIsLostOnItsWayStartsFromItsCheckpoint() {
        var trial = new Trial();
        var _ = trial.sealAndKeepImage("source");

        assertThat(trial.script.finish().violations()).isEmpty();
        assertThat(trial.script.state().phase()).isEqualTo(Phase.FINISHED);
    }

    @Test
    void aNewLeaderFinishesAHandover() {
        var trial = new Trial();
        Runnable delivery = trial.sealAndKeepImage("source");
        Leader old = trial.script.leader();
        old.node.pause();
        trial.script.runUntil(() -> trial.script.cluster.log.leader() instanceof Leader next && !next.equals(old));
        old.node.resume();
        trial.awaitHandover("source", delivery);

        assertThat(trial.script.finish().violations()).isEmpty();
    }

    /** A replay that agrees is invisible, so this counts. A checkpoint may leave out the results of tasks that ran ahead. */
    @Test
    void noTaskIsComputedTwiceAndNoResultPublishedTwice() throws Exception {
        Patch tasks = Patch.prologue(
                "idem/engine/tasks/TaskQueue", "conclude", new LdcInsnNode("tasks"), Patch.hook("reach"));
        Patch results =
                Patch.prologue("idem/engine/shard/Results", "add", new LdcInsnNode("results"), Patch.hook("reach"));
        Patch asACheckpoint = Patch.emptied("idem/engine/tasks/TaskQueue", "setMoving");

        Map<String, Long> still = PatchedIdem.run(List.of(tasks, results), HandoverTest.class, "workWith", 0);
        Map<String, Long> moved = PatchedIdem.run(List.of(tasks, results), HandoverTest.class, "workWith", 40);
        Map<String, Long> planted = PatchedIdem.run(List.of(tasks, asACheckpoint), HandoverTest.class, "workWith", 40);

        assertThat(moved).containsKeys("tasks", "results").isEqualTo(still);
        assertThat(planted.get("tasks")).isGreaterThan(still.get("tasks"));
    }

    public static Map<String, Long> workWith(int moves) {
        var script =
                new Script(Workload.sized(TasksTest.Paced.class, "lag=20", "words=1", "work=2000"), Trial.CONDITIONS);
        shuffle(script, new Dice(1), moves);

        Verdict verdict = script.finish();

        assertThat(verdict.violations()).isEmpty();
        assertThat(verdict.coverage().of("handovers")).isGreaterThanOrEqualTo(moves / 8);
        assertThat(verdict.coverage().of("placements")).isOne();
        return Hooks.REACHED.counts();
    }

    static Stream<Workload> workloads() {
        return Stream.concat(
                Workload.examples().stream().limit(Integer.getInteger("idem.examples", 0)),
                Stream.of(
                        Workload.tangle(10),
                        Workload.tangleWithTasks(11),
                        Workload.braid(0),
                        Workload.laggingCatLoss()));
    }

    /** The properties {@code idem.schedules} and {@code idem.examples} make a longer search. */
    @ParameterizedTest
    @MethodSource("workloads")
    void handoversAtAnyMomentOfARandomScheduleKeepEveryPromise(Workload workload) {
        long handovers = 0;
        long first = SchedulesTest.firstSeedOf(workload);
        for (long seed = first; seed < first + Integer.getInteger("idem.schedules", 12); seed++) {
            var dice = new Dice(seed);
            var script = new Script(workload, Conditions.draw(dice), seed);
            shuffle(script, dice, 40);

            Verdict verdict = script.finish();

            assertThat(verdict.violations()).as("seed %d", seed).isEmpty();
            handovers += verdict.coverage().of("handovers");
        }
        System.out.println(workload + ": " + handovers + " handovers");
        assertThat(handovers).isPositive();
    }

    /** Stands for a deposed leader, whose directions may come at any time. */
    private static void shuffle(Script script, Dice dice, int moves) {
        Cluster cluster = script.cluster;
        cluster.timeline.after(dice.scale(MS, SECOND), () -> {
            int shards = script.state().execution().shards().size();
            int shard = dice.between(0, shards - 1);
            if (script.state().ownerOf(shard) >= 0 && !cluster.running().isEmpty()) {
                script.orderHandover(shard, dice.pick(cluster.running()), dice.scale(MS, 100 * MS));
            }
            if (moves > 1) {
                shuffle(script, dice, moves - 1);
            }
        });
    }

    private static String ending(String way, Patch... plants) throws Exception {
        List<Patch> patches =
                Stream.concat(Stream.of(SKEWED_VALUES), Stream.of(plants)).toList();
        return PatchedIdem.run(patches, HandoverTest.class, way);
    }

    public static String ofADrainedNode() {
        var trial = new Trial();
        List<Direction> withheld = new ArrayList<>();
        trial.lose(direction -> direction instanceof Direction.Withheld && !withheld.add(direction));

        trial.awaitHandover("source", () -> trial.drain("source"));

        String ending = trial.endingOnOtherMachines();
        assertThat(withheld).isEmpty();
        return ending;
    }

    public static String withALateImage() {
        var trial = new Trial();
        Runnable delivery = trial.sealAndKeepImage("source");
        trial.awaitHandover("source", () -> trial.script.cluster.timeline.after(SECOND, delivery));
        return trial.endingOnOtherMachines();
    }

    /** The log says that the shard was handed over, as it does when the image is dropped after that was proposed. */
    public static String withoutAnImage() {
        var trial = new Trial();
        trial.move("source", RunCommand.Cause.HANDOVER);
        return trial.endingOnOtherMachines();
    }

    public static String ofAWitness() {
        var trial = new Trial();
        trial.script.runUntilSaved(Tally.CALLS);
        Runnable delivery = trial.sealAndKeepImage("reader");
        trial.move("source", RunCommand.Cause.PLACEMENT);
        Hooks.skew = 1;
        trial.awaitHandover("reader", delivery);
        return trial.endingOnOtherMachines();
    }

    public static String afterAMissedRecovery() {
        var trial = new Trial();
        trial.script.cluster.deafToViews.add(trial.script.machineOf("reader").node);
        trial.move("source", RunCommand.Cause.PLACEMENT);
        Hooks.skew = 1;
        trial.awaitHandover("source", trial.sealAndKeepImage("source"));
        trial.script.cluster.deafToViews.clear();
        return trial.endingOnOtherMachines();
    }

    /** A run of {@link Tally} that has saved a few results, and takes no checkpoint until it is left to end. */
    private static final class Trial {
        static final Conditions CONDITIONS =
                new Conditions(7, 2, new HostSettings(1, 1 << 30, Script.TUNING), MS, MS, MS, MS, SECOND, 0, 0);

        final Script script = new Script(Workload.sized(Tally.class), CONDITIONS);

        boolean mayCheckpoint;

        Trial() {
            lose(_ -> false);
            script.runUntilSaved(2);
            assertThat(script.machineOf("source")).isNotSameAs(script.machineOf("reader"));
        }

        void lose(Predicate<Direction> which) {
            script.cluster.lost = packet -> PacketKind.of(packet) == PacketKind.DIRECTION
                    && switch (Direction.CODEC.decode(PacketKind.body(packet))) {
                        case Direction.View view -> view.standing().checkpointWanted() && !mayCheckpoint;
                        case Direction other -> which.test(other);
                    };
        }

        /** Has an object's shard sealed, and returns what delivers its image. */
        Runnable sealAndKeepImage(String object) {
            List<Direction> images = new ArrayList<>();
            lose(direction -> direction instanceof Direction.Prefetch(var offer)
                    && (offer.isSealed() ? images.add(direction) : !offer.moving()));
            Node from = script.machineOf(object).node;
            Node successor = idleNode();
            script.orderHandover(script.shardOf(object), successor, 50 * MS);
            script.runUntil(() -> !images.isEmpty());
            mayCheckpoint = true;
            return () -> successor.host.receive(from.number, images.getFirst().toPacket());
        }

        void awaitHandover(String object, Runnable cause) {
            Owner before = ownerOf(object);
            cause.run();
            script.runUntil(() -> !ownerOf(object).equals(before));
            assertThat(ownerOf(object).since()).isEqualTo(before.since());
        }

        void drain(String object) {
            mayCheckpoint = true;
            script.machineOf(object).node.draining = true;
        }

        void move(String object, RunCommand.Cause cause) {
            script.move(object, idleNode(), cause);
        }

        /** Has every number come out wrong from now on. */
        String endingOnOtherMachines() {
            Hooks.skew = 1;
            mayCheckpoint = true;
            var _ = script.finish();
            List<String> names =
                    script.state().results().stream().map(SavedResult::name).toList();
            long read = names.stream().filter(name -> name.startsWith("read-")).count();
            return names.stream().anyMatch(name -> name.startsWith("sent-") && !name.equals("sent-" + read))
                    ? TWO_HISTORIES
                    : script.state().phase().name();
        }

        private Owner ownerOf(String object) {
            return script.state()
                    .execution()
                    .shards()
                    .get(script.shardOf(object))
                    .owner();
        }

        private Node idleNode() {
            return script.nodeWithout("source", "reader");
        }
    }

    /** A source calls a reader for each of its numbers that is right, and in the end says how often it has. */
    public static final class Tally implements Program {
        static final int CALLS = 40;

        public interface Step {
            void take(int number);
        }

        @Override
        public void wire(Wiring wiring) {
            Publisher read = wiring.publisher("read-*");
            Step reader = wiring.create("reader", Step.class, number -> read.publish("read-" + number, ""));
            Publisher sent = wiring.publisher("sent-*");
            wiring.create("source", Step.class, calls -> {
                        int made = 0;
                        long ground = 0;
                        for (int round = 0; round < calls + calls / 2; round++) {
                            if (round < calls
                                    && Idem.task(seed -> seed + Hooks.MARK - 1, 1L)
                                                    .get()
                                            == Hooks.MARK) {
                                reader.take(made++);
                            }
                            for (int step = 0; step < 20_000; step++) {
                                for (int i = 0; i < 2; i++) {
                                    ground = 31 * ground + i;
                                }
                            }
                        }
                        sent.publish("sent-" + made, "" + ground);
                    })
                    .take(CALLS);
        }
    }
}
