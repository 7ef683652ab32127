package idem.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.Entry;
import idem.cluster.ledger.RunOptions;
import idem.cluster.ledger.RunRecord;
import idem.cluster.protocol.QueueReason;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.RunStatus;
import idem.cluster.store.RetentionClass;
import idem.engine.run.Phase;
import idem.engine.run.RunCommand;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs that share whole simulated nodes. */
class QueueTest {
    private Scene scene;
    private World world;

    @Test
    void theQueueKeepsItsOrderThroughAnElectionAndAPowerCutAndCanBeCancelledFrom() {
        begin(150);
        world.heapPercentPerRun = 70;
        List<Long> begun = new ArrayList<>();
        world.history.observe(entry -> entry.ledger.running().stream()
                .filter(run -> run.isAdmitted() && !begun.contains(run.id()))
                .forEach(run -> begun.add(run.id())));
        for (int priority : new int[] {-1, -1, 0, -1}) {
            submit("run " + world.history.ledger().lastRun(), new RunOptions("", "", priority));
        }
        var _ = scene.simulation.client.ask(new Request.Cancel(3), Reply.Done.class);
        scene.pass(1.5);
        assertThat(scene.simulation.client.cluster().orElseThrow().runs())
                .map(run -> run.verdict() + " " + run.placeInQueue())
                .containsExactly("RUNNING 0", "QUEUED 2", "CANCELLED 0", "QUEUED 1", "QUEUED 3");
        assertThat(world.servers).noneMatch(server -> server.node.hosts(2));

        scene.restart(world.leader());
        scene.cutPower();
        world.servers.forEach(world::boot);
        scene.finish();

        assertThat(begun).containsSubsequence(1L, 4L, 2L, 5L).doesNotContain(3L);
        assertThat(scene.simulation.client.cluster().orElseThrow().runs())
                .map(RunStatus::verdict)
                .doesNotContain(Phase.FAILED);
    }

    /** Whichever of the two a node stops, it is the later that makes room. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void aRunThatIsCrowdedOutGoesOnFromItsCheckpoint(long stopped) {
        begin(300);
        List<RunCommand.Cause> causes = new ArrayList<>();
        world.history.observe(entry -> {
            if (entry.change instanceof Entry.Advance(long _, RunCommand.Reassign reassign)) {
                causes.add(reassign.cause());
            }
        });
        submit("second", RunOptions.NONE);
        scene.await("its checkpoint", 60, () -> run(2).state().committedEpoch() > 0);

        fillUntilQueued(stopped);
        scene.pass(1);

        assertThat(run(1).isAdmitted()).isTrue();
        assertThat(world.servers).noneMatch(server -> server.node.hosts(2));
        assertThat(run(2).state().execution().shards())
                .allMatch(shard -> !shard.checkpoint().isEmpty());
        scene.finish();
        assertThat(run(2).state().phase()).isEqualTo(Phase.FINISHED);
        assertThat(causes)
                .contains(RunCommand.Cause.PLACEMENT)
                .isSubsetOf(RunCommand.Cause.PLACEMENT, RunCommand.Cause.HANDOVER);
    }

    @Test
    void heapsThatAreEmptyOnlyUntilARunHasBeenRecoveredLetNoOtherIn() {
        begin(600);
        world.heapPercentPerRun = 70;
        submit("second", RunOptions.NONE);
        scene.await("a checkpoint", 60, () -> run(1).state().committedEpoch() > 0);
        assertThat(run(2).isQueued()).isTrue();

        scene.cutPower();
        world.heapPercentPerRun = 0;
        world.servers.forEach(server -> server.delayNs = Scene.seconds(0.1));
        world.servers.forEach(world::boot);
        scene.await("the recovery", 60, () -> run(1).state().recoveries() > 0);
        int recoveredIn = run(1).state().execution().epoch();
        scene.await("the second run's start", 120, () -> run(2).isAdmitted());

        assertThat(run(1).state().committedEpoch()).isGreaterThanOrEqualTo(recoveredIn);
    }

    @Test
    void aQueuedRunThatIsCancelledLeavesNoCheckpoints() {
        begin(300);
        submit("second", RunOptions.NONE);
        scene.await("its checkpoint", 60, () -> run(2).state().committedEpoch() > 0);
        fillUntilQueued(2);
        scene.pass(1);
        assertThat(checkpointsOf(2)).isPositive();

        var _ = scene.simulation.client.ask(new Request.Cancel(2), Reply.Done.class);

        scene.await("their deletion", 30, () -> checkpointsOf(2) == 0);
    }

    /** What fills the heap may be the shards that the other run has brought from that node. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRunDoesNotFailOfWhatAnotherTakesWhileANodeIsAway(boolean nodeReturns) {
        begin(300);
        world.heapPercentPerRun = 50;
        submit("second", RunOptions.NONE);
        scene.await("its checkpoint", 60, () -> run(2).state().committedEpoch() > 0);
        Server away = scene.followers().getFirst();
        world.kill(away, false);
        scene.await("the recovery", 30, () -> run(2).state().recoveries() > 0);
        scene.pass(1);

        fillUntilQueued(2);
        scene.pass(5);

        assertThat(run(2).isRunning()).as(run(2).state().error()).isTrue();
        if (!nodeReturns) {
            scene.await("its end", 600, () -> !run(2).isRunning());
        }
        world.boot(away);
        scene.finish();
        assertThat(run(2).state().phase()).isEqualTo(Phase.FINISHED);
    }

    @Test
    void aRunThatKeepsFillingHeapsBesideOneThatHoldsNothingFails() {
        begin(600);
        world.heapPercentPerRun = 0;
        submit("greedy", RunOptions.NONE);
        while (run(2).isRunning()) {
            scene.pass(0.5);
            world.servers.forEach(server -> server.node.runOutOfMemory(2));
        }

        assertThat(run(2).state().error()).isEqualTo("the heap is full");
        assertThat(run(1).ticket().suspensions()).isOne();
        assertThat(run(1).ticket().requeues()).isZero();
        scene.await("the other's return", 1, () -> run(1).isAdmitted());
    }

    @Test
    void soDoesOneBesideARunThatHoldsMuch() {
        begin(600);
        world.heapPercentPerRun = 40;
        submit("greedy", RunOptions.NONE);
        while (run(2).isRunning()) {
            scene.pass(0.5);
            world.servers.forEach(server -> server.node.runOutOfMemory(2));
        }

        assertThat(run(2).state().error()).isEqualTo("the heap is full");
        assertThat(run(1).isRunning()).as("its neighbour still runs").isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoesOneThatMadeRoomForTheRunThatANodeStoppedInItsPlace(boolean leaderChanges) {
        begin(6000);
        world.heapPercentPerRun = 10;
        submit("greedy", RunOptions.NONE);
        scene.await("its start", 10, () -> run(2).isAdmitted());
        scene.pass(1);
        fillUntilQueued(1);
        if (leaderChanges) {
            scene.restart(world.leader());
        }

        for (int halves = 0; halves < 2 * (leaderChanges ? 40 : 25) && run(2).isRunning(); halves++) {
            scene.pass(0.5);
            world.servers.forEach(server -> server.node.runOutOfMemory(2));
        }

        assertThat(run(2).state().error()).isEqualTo("the heap is full");
        assertThat(run(1).isRunning()).as("its neighbour still runs").isTrue();
    }

    @Test
    void aHigherPriorityTakesTheMemoryOfARunWhichGoesOnLaterFromItsCheckpoint() {
        begin(300);
        world.heapPercentPerRun = 70;
        scene.await("a checkpoint", 60, () -> run(1).state().committedEpoch() > 0);
        long committed = run(1).state().committedEpoch();

        submit("urgent", new RunOptions("", "", 10));
        scene.await("its start", 3, () -> run(2).isAdmitted());

        assertThat(run(1).isQueued()).isTrue();
        assertThat(run(1).state().committedEpoch()).isGreaterThan(committed);
        scene.pass(2);
        RunStatus waiting =
                scene.simulation.client.cluster().orElseThrow().runs().getFirst();
        assertThat(waiting.scheduling().reason().kind()).isEqualTo(QueueReason.Kind.MEMORY);
        assertThat(waiting.requeues()).isZero();
        scene.finish();
        assertThat(run(1).state().phase()).isEqualTo(Phase.FINISHED);
    }

    @Test
    void aKeyMakesOneRunThoughItsLeaderDiesBeforeItCanAnswer() {
        begin(150);
        var booking = new RunOptions("", "tonight", 0);
        Server leader = world.leader();
        world.history.observe(entry -> {
            if (entry.change instanceof Entry.Submit submit && submit.identity().equals("first try")) {
                world.timeline.after(0, () -> world.kill(leader, false));
            }
        });
        List<Long> numbers = new ArrayList<>();
        scene.simulation.client.submit("first try", "", booking, numbers::add);
        scene.await("the leader's death", 30, () -> leader.node == null);
        assertThat(numbers).isEmpty();

        scene.simulation.client.submit("second try", "", booking, numbers::add);
        scene.await("both answers", 60, () -> numbers.size() == 2);

        assertThat(numbers).containsExactly(2L, 2L);
        assertThat(world.history.ledger().runs()).hasSize(2);
    }

    /** Starts run 1. Every run has so many periods. */
    private void begin(int periods) {
        scene = new Scene(Periods.on(2, periods), 4, 1);
        world = scene.world;
    }

    private void fillUntilQueued(long stopped) {
        for (int fillings = 0; fillings < 4 && !run(2).isQueued(); fillings++) {
            world.servers.stream()
                    .filter(server -> server.node != null)
                    .forEach(server -> server.node.runOutOfMemory(stopped));
            scene.pass(0.5);
        }
        assertThat(run(2).isQueued()).isTrue();
    }

    private long checkpointsOf(long run) {
        return world.servers.stream()
                .flatMap(server -> server.disk.blobs.keySet().stream())
                .filter(copy -> copy.retentionClass() instanceof RetentionClass.Checkpoint checkpoint
                        && checkpoint.run() == run)
                .count();
    }

    private void submit(String identity, RunOptions booking) {
        List<Long> numbers = new ArrayList<>();
        scene.simulation.client.submit(identity, identity, booking, numbers::add);
        scene.await("the submission", 30, () -> !numbers.isEmpty());
    }

    private RunRecord run(long id) {
        return world.history.ledger().run(id).orElseThrow();
    }
}
