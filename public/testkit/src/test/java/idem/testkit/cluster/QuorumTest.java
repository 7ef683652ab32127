package idem.testkit.cluster;

import static idem.testkit.cluster.Scene.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.ClusterConfig;
import idem.testkit.simulation.Conditions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** States in which enough sound voters were up, and once had no leader for good. */
@Execution(ExecutionMode.CONCURRENT)
class QuorumTest {
    /** Both replicas go after a minute. The node itself has the second copy of a run, so it goes only once the dead one has. */
    @ParameterizedTest
    @ValueSource(ints = {5, 120})
    void aLiveVoterIsNotRemovedWhileThatWouldLeaveNoMajority(int waitS) {
        Scene scene = idle(3);
        Server dead = scene.followers().getFirst();
        Server live = scene.followers().getLast();
        scene.world.kill(dead, false);
        scene.pass(5);

        var removed = scene.simulation.client.ask(new Request.Remove(live.address), Reply.Done.class);
        scene.pass(waitS);
        assertThat(removed).isNotDone();
        assertThat(scene.voters()).hasSize(waitS < 60 ? 3 : 1).contains(scene.world.leader());
        scene.remove(dead);
        scene.await("the removal of the live one", 120, removed::isDone);

        assertThat(scene.voters()).containsExactly(scene.world.leader());
    }

    @ParameterizedTest
    @CsvSource({"3, true, 5", "3, false, 70", "5, true, 5"})
    void aGroupWithADeadMinorityOutlastsARestart(int nodes, boolean refusing, int afterS) {
        Scene scene = idle(nodes);
        scene.followers().subList(0, nodes / 2).forEach(dead -> scene.world.kill(dead, refusing));
        scene.pass(afterS);

        scene.restart(scene.world.leader());
    }

    @Test
    void aDrainingVoterKeepsItsReplicaIfNoOtherNodeCanTakeIt() {
        Scene scene = idle(3);

        assertKeepsItsReplicaInADrain(scene, scene.followers().getFirst());
    }

    /** A new leader would forget the removal. */
    @Test
    void soDoesOneAtTheAddressOfARemovedNode() {
        Scene scene = idle(3);
        Server successor = scene.followers().getFirst();
        scene.remove(successor);
        scene.world.kill(successor, true);
        successor.disk = scene.world.newDisk();
        scene.pass(5);
        scene.world.boot(successor);
        scene.await("its replica", 200, () -> scene.voters().contains(successor));

        assertKeepsItsReplicaInADrain(scene, successor);
    }

    @Test
    void soDoesOneWhoseRemovalWasGivenUp() {
        Scene scene = idle(3);
        World world = scene.world;
        Server away = scene.followers().getFirst();
        Server kept = scene.followers().getLast();
        world.pause(away, seconds(20));
        scene.pass(5);
        askOnce(scene, new Request.Remove(kept.address));
        askOnce(scene, new Request.Drain(kept.address, false));
        scene.pass(30);

        assertKeepsItsReplicaInADrain(scene, kept);
    }

    private static void askOnce(Scene scene, Request request) {
        Server leader = scene.world.leader();
        var answer = new Calls(leader.node.transport).send(leader.address, request, Timeouts.SLOW_ANSWER);
        scene.await("the answer", 10, answer::isDone);
        assertThat(answer.join()).isInstanceOfAny(Reply.NotYet.class, Reply.Done.class);
    }

    private static void assertKeepsItsReplicaInADrain(Scene scene, Server voter) {
        var draining = scene.simulation.client.ask(new Request.Drain(voter.address, true), Reply.Done.class);
        scene.await("the drain", 30, draining::isDone);
        scene.pass(30);
        assertThat(scene.voters()).as("the voters after the drain").contains(voter);
    }

    @Test
    void aLoneVoterDoesNotWaitForAPartnerThatWasRemoved() {
        Scene scene = idle(1);
        World world = scene.world;
        Server founder = world.leader();
        Server partner = world.addServer();
        world.boot(partner);
        while (founder.partner == null) {
            world.timeline.step();
        }
        world.kill(partner, false);
        scene.remove(partner);

        long term = scene.term();
        world.kill(founder, true);
        world.boot(founder);

        scene.await("a leader", 30, () -> scene.term() > term);
    }

    @Test
    void aVoterThatMissedAChangeOfReplicasHelpsAfterAPowerCut() {
        Scene scene = idle(5);
        World world = scene.world;
        List<Server> followers = scene.followers();
        List<Server> wiped = List.of(world.leader(), followers.get(3));
        world.partition(followers.subList(0, 1), seconds(20));
        followers.subList(1, 3).forEach(scene::restart);

        scene.cutPower();
        wiped.forEach(server -> server.disk = world.newDisk());
        scene.pass(20);
        long term = scene.term();
        world.servers.forEach(world::boot);

        scene.await("a leader", 30, () -> scene.term() > term);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oneOfTwoCatchesUpFromAnEmptyDisk(boolean otherRestarts) {
        var scene = new Scene(Periods.on(2, 400), 2, 1);
        World world = scene.world;
        Server wiped = scene.followers().getFirst();
        (otherRestarts ? world.servers : List.of(wiped)).forEach(server -> world.kill(server, true));
        wiped.disk = world.newDisk();
        world.servers.forEach(world::boot);

        scene.finish();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aPowerCutJustAfterTheFirstElectionCostsOnlyTime(int nodes) {
        var simulation = new ClusterSimulation(
                Periods.on(2, 2), Conditions.standard(nodes), ClusterConfig.USUAL_DIRECT_UP_TO, 1);
        World world = simulation.world;
        while (world.servers.stream()
                .flatMap(server -> server.disk.replicas.values().stream())
                .allMatch(replica -> replica.last() == null)) {
            world.timeline.step();
        }
        world.servers.forEach(server -> world.kill(server, false));
        world.servers.forEach(world::boot);

        assertThat(simulation.start()).isTrue();
    }

    @Test
    void theEndsOfABrokenLinkSurveyEachOtherThroughTheThirdNode() {
        Scene scene = idle(3);
        World world = scene.world;
        List<Server> ends = scene.followers();
        world.cut(ends.subList(0, 1), ends.subList(1, 2), seconds(1000));
        long term = scene.term();
        ends.forEach(server -> world.kill(server, true));
        ends.forEach(world::boot);

        scene.await("a leader", 30, () -> scene.term() > term);
    }

    /** The leader is busy with another replica until it falls. The next has less time than makes a silent replica a dead one. */
    @Test
    void aDeadVoterThatWasRemovedLosesItsReplicaUnderTheNextLeader() {
        Scene scene = idle(5);
        World world = scene.world;
        Server dead = scene.followers().getFirst();
        Server slow = scene.followers().getLast();
        world.kill(dead, false);
        scene.pass(5);
        world.kill(slow, true);
        slow.logDelayNs = seconds(1);
        world.boot(slow);
        scene.await("its return", 10, () -> world.history.ledger().roster().lives() == 6);
        scene.remove(dead);
        world.pause(world.leader(), seconds(5));
        slow.logDelayNs = 0;

        scene.await("the end of its replica", 40, () -> !scene.voters().contains(dead));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void aLeaderThatMovesLeavesNoReplicaAtItsOldAddress(int nodes) {
        Scene scene = idle(nodes);
        World world = scene.world;
        Server left = world.leader();
        Server taken = world.addServer();
        world.kill(left, true);
        taken.disk = left.disk;
        left.disk = world.newDisk();
        world.boot(taken);
        scene.pass(15);

        assertThat(scene.voters()).hasSize(nodes).contains(taken).doesNotContain(left);
    }

    @Test
    void aDrainedVoterThatRestartsVotesAgainIfThereIsNoSpare() {
        Scene scene = idle(3);
        Server drained = scene.followers().getFirst();
        var asked = scene.simulation.client.ask(new Request.Drain(drained.address, true), Reply.Done.class);
        scene.await("the drain", 10, asked::isDone);

        scene.restart(drained);
    }

    /** Ratis lets no replica stand once its own log says that it is leaving. */
    @Test
    void aReplicaThatAloneHasLoggedItsOwnLeavingDoesNotStopTheGroup() {
        Scene scene = idle(2);
        World world = scene.world;
        Server leader = world.leader();
        Server leaving = scene.followers().getFirst();
        ModelDisk backup = leader.disk.copy();
        var _ = scene.simulation.client.ask(new Request.Remove(leaving.address), Reply.Done.class);
        while (leaving.disk.replicas.values().stream()
                .noneMatch(replica -> replica.last().configuration.isChanging())) {
            world.timeline.step();
        }

        scene.cutPower();
        leader.disk = backup;
        long term = scene.term();
        world.servers.forEach(world::boot);

        scene.await("a leader", 30, () -> scene.term() > term);
    }

    static Scene idle(int nodes) {
        var scene = new Scene(Periods.on(2, 2), nodes, 1);
        scene.finish();
        return scene;
    }
}
