package idem.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.NodeRecord;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.engine.run.ShardRecord;
import idem.testkit.simulation.Conditions;
import idem.testkit.simulation.Timeline;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The voters of a large cluster get shards only once it has really shrunk. */
class ClusterScaleTest {
    private static final int NODES = 20;

    private final Scene scene = new Scene(large());
    private final World world = scene.world;

    @Test
    void nearlyHalfOfTheNodesMayPause() {
        scene.spares().subList(0, 9).forEach(server -> world.pause(server, Scene.seconds(20)));

        passWithoutShardsOn(scene.voters(), 15);
        awaitResults();
        passWithoutShardsOn(scene.voters(), 10);
    }

    @Test
    void aNewLeaderKnowsItThoughNodesAreAway() {
        List<Server> voters = scene.followers();
        List<Server> spares = scene.spares();
        spares.subList(0, 2).forEach(server -> world.kill(server, true));
        passWithoutShardsOn(voters, 3);

        world.kill(world.leader(), true);
        spares.subList(2, 11).forEach(server -> world.kill(server, true));

        passWithoutShardsOn(voters, 15);
    }

    @Test
    void aRunWaitsOutACutThatLeavesOnlyTheVoters() {
        List<Server> voters = scene.voters();
        world.partition(voters, Scene.seconds(20));

        passWithoutShardsOn(voters, 25);
        awaitResults();
        assertThat(world.history.run().orElseThrow().recoveries()).isZero();
    }

    @Test
    void nodesThatReturnOneByOneFromAPowerCutGetTheirShardsBackTogether() {
        scene.pass(5);
        long owners = owners();
        List<Server> others = scene.spares();
        scene.cutPower();

        scene.voters().forEach(world::boot);
        for (Server other : others) {
            scene.pass(0.7);
            world.boot(other);
        }

        awaitResults();
        assertThat(world.history.run().orElseThrow().recoveries()).isOne();
        assertThat(owners()).isEqualTo(owners);
    }

    @Test
    void aRunWaitsOutACutThatTookAShardWithAllItsHolders() {
        scene.await(
                "work that is worth a wait",
                60,
                () -> world.history.run().orElseThrow().execution().ranMs() > 30_000);
        ShardRecord shard =
                world.history.run().orElseThrow().execution().shards().getFirst();
        List<Server> victims = world.history.ledger().roster().disks().stream()
                .filter(node -> node.node() == shard.owner().node()
                        || shard.checkpoint().getLast().blob().holders().contains(node.disk()))
                .map(node -> world.serverAt(node.address()))
                .toList();

        world.partition(victims, Scene.seconds(8));
        scene.pass(8);

        assertThat(scene.verdicts.cover(victims)).isTrue();
        awaitResults();
        assertThat(world.history.run().orElseThrow().recoveries()).isZero();
    }

    @Test
    void theVotersGoOnWithARunOnceAllTheOthersStayAway() {
        List<Server> voters = scene.voters();
        scene.spares().forEach(server -> world.kill(server, true));

        scene.await("shards on the voters", 75, () -> ownShards(voters));
        awaitResults();
    }

    @Test
    void untilThenTheRunSaysWhatItWaitsFor() {
        scene.spares().forEach(server -> world.kill(server, true));
        scene.pass(20);

        var status = scene.simulation.client.ask(new Request.Status(), Reply.Status.class);
        scene.await("the status", 10, status::isDone);

        assertThat(status.join().status().runs().getFirst().blockedReason()).contains("only voters", "a minute");
    }

    @Test
    void theyTakeTheShardsOfAllTheOthersIfThoseAreDrained() {
        List<Server> voters = scene.voters();
        List<Server> others = scene.spares();
        for (Server other : others) {
            var drained = scene.simulation.client.ask(new Request.Drain(other.address, true), Reply.Done.class);
            scene.await("a drain", 10, drained::isDone);
        }

        scene.await("the end of the drains", 90, () -> !ownShards(others));
        assertThat(ownShards(voters)).isTrue();
        awaitResults();
    }

    private static ClusterSimulation large() {
        var simulation = new ClusterSimulation(Periods.on(8, 20_000), Conditions.standard(NODES), 0, 1);
        simulation.world.countAsLargeFrom(NODES);
        return simulation;
    }

    private void passWithoutShardsOn(List<Server> servers, double seconds) {
        long startNs = world.timeline.nowNs();
        assertThat(scene.simulation.holdsWithin(Scene.seconds(seconds), () -> ownShards(servers)))
                .withFailMessage(
                        () -> "a voter has a shard after " + (world.timeline.nowNs() - startNs) / Timeline.MS + " ms")
                .isFalse();
    }

    private void awaitResults() {
        int saved = scene.simulation.client.results.size();
        scene.await("results", 60, () -> scene.simulation.client.results.size() > saved + 3);
    }

    private long owners() {
        return IntStream.of(world.history.run().orElseThrow().execution().nodes())
                .distinct()
                .count();
    }

    private boolean ownShards(List<Server> servers) {
        Set<Integer> nodes = servers.stream()
                .flatMap(server -> world.history.ledger().roster().at(server.address).stream())
                .map(NodeRecord::node)
                .collect(Collectors.toSet());
        return IntStream.of(world.history.run().orElseThrow().execution().nodes())
                .anyMatch(nodes::contains);
    }
}
