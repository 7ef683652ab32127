package idem.testkit.cluster;

import static idem.testkit.cluster.Scene.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.transport.ClusterConfig;
import idem.testkit.simulation.Conditions;
import java.util.List;
import org.junit.jupiter.api.Test;

class BrokenLinkTest {
    /** Three voters keep a dead one for so long. */
    private static final int AN_HOUR_S = 3600;

    private static final String COMMITTED = "an entry was committed within two minutes";

    /** All three nodes run, and the third reaches both of the others. */
    @Test
    void threeNodesOutlastALinkThatBreaksWhileOneOfThemRestarts() {
        var scene = new Scene(Periods.on(2, 2), 3, 1);
        scene.finish();
        World world = scene.world;
        Server restarted = scene.followers().getFirst();
        world.kill(restarted, true);
        scene.await("a pair", AN_HOUR_S + 10, () -> scene.voters().size() == 2);

        world.cut(scene.voters().subList(0, 1), scene.voters().subList(1, 2), seconds(1000));
        world.boot(restarted);

        assertCommits(scene);
    }

    @Test
    void aPairReopensThroughANodeThatHasNeverJoined() {
        var scene = new Scene(Periods.on(2, 2), 2, 1);
        scene.finish();
        World world = scene.world;
        List<Server> pair = scene.voters();
        scene.cutPower();
        world.partition(pair.subList(0, 1), seconds(1000));

        Server third = world.addServer();
        world.servers.forEach(world::boot);

        assertCommits(scene);
        scene.await("its replica", 30, () -> scene.voters().contains(third));
    }

    /** The cluster's folder names only the two ends of the link. */
    @Test
    void aFounderJoinsThroughALaterVoterThatOnlyItsReplicaKnows() {
        var scene = new Scene(Periods.on(2, 2), 2, 1);
        scene.finish();
        World world = scene.world;
        Server restarted = scene.followers().getFirst();
        world.boot(world.addServer());
        scene.await("three voters", 30, () -> scene.voters().size() == 3);
        scene.pass(2);
        world.kill(restarted, false);
        world.cut(List.of(restarted), List.of(world.leader()), seconds(1000));

        world.boot(restarted);

        scene.await("its return", 30, () -> world.history.ledger().roster().lives() > 3);
    }

    @Test
    void aClusterIsFoundedThoughOneLinkIsBrokenFromTheStart() {
        var simulation =
                new ClusterSimulation(Periods.on(2, 2), Conditions.standard(3), ClusterConfig.USUAL_DIRECT_UP_TO, 1);
        World world = simulation.world;
        world.cut(world.servers.subList(0, 1), world.servers.subList(1, 2), seconds(1000));

        var committed = simulation.client.ask(new Request.SkipRuns(0), Reply.Done.class);

        assertThat(simulation.holdsWithin(seconds(120), committed::isDone))
                .as(COMMITTED)
                .isTrue();
    }

    /** The third node is draining, and so gets no replica. */
    @Test
    void aPairDoesWithoutItsGoBetweenOnceTheLinkIsWhole() {
        var scene = new Scene(Periods.on(2, 2), 3, 1);
        scene.finish();
        World world = scene.world;
        Server third = scene.followers().getFirst();
        world.kill(third, true);
        scene.await("a pair", AN_HOUR_S + 10, () -> scene.voters().size() == 2);
        var drained = scene.simulation.client.ask(new Request.Drain(third.address, true), Reply.Done.class);
        scene.await("the drain", 10, drained::isDone);
        world.cut(scene.voters().subList(0, 1), scene.voters().subList(1, 2), seconds(20));
        world.boot(third);
        long before = scene.term();
        scene.await("a leader", 19, () -> scene.term() > before);
        scene.pass(40);
        long term = scene.term();

        world.kill(third, false);

        assertCommits(scene);
        assertThat(scene.term()).isEqualTo(term);
    }

    private static void assertCommits(Scene scene) {
        var committed = scene.simulation.client.ask(new Request.SkipRuns(0), Reply.Done.class);
        assertThat(scene.simulation.holdsWithin(seconds(120), committed::isDone))
                .as(COMMITTED)
                .isTrue();
    }
}
