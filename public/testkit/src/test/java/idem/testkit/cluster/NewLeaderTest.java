package idem.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a leader acts on what the ledger says of a node. */
class NewLeaderTest {
    private static final int NODES = 20;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void nodesThatAreBackFromACutKeepTheirShards(long seed) {
        var scene = new Scene(Periods.on(NODES, 2_000), NODES, seed);
        World world = scene.world;
        scene.pass(3);
        List<Server> cutOff = new ArrayList<>(scene.spares().subList(0, NODES / 10));
        List<Server> voters = scene.followers().subList(0, 3);
        cutOff.addAll(voters);
        int recoveries = world.history.run().orElseThrow().recoveries();

        // The leader has lost its majority, and its verdict is committed only after the healing.
        world.partition(cutOff, Scene.seconds(8));
        world.cut(cutOff, cutOff, Scene.seconds(8));
        // So these can't elect one of themselves, whose log would lack the verdict.
        world.cut(voters, voters, Scene.seconds(11));
        scene.pass(8);
        int saved = scene.simulation.client.results.size();
        scene.await("results", 8, () -> scene.simulation.client.results.size() > saved + 3);
        scene.pass(5);

        assertThat(scene.verdicts.cover(cutOff.subList(0, 1))).isTrue();
        assertThat(world.history.run().orElseThrow().recoveries()).isEqualTo(recoveries);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aNodeGetsItsShardsBackOnlyOnceItIsReady(long seed) {
        var scene = new Scene(Periods.on(NODES, 2_000), NODES, seed);
        World world = scene.world;
        Server restarted = scene.spares().stream()
                .filter(server -> ownsShards(world, server))
                .findFirst()
                .orElseThrow();
        int former = numberOf(world, restarted);
        world.kill(restarted, false);
        world.boot(restarted);
        Scene.stepUntil(world, () -> numberOf(world, restarted) != former);

        // It has been admitted, and has yet to hear of that.
        world.pause(restarted, Scene.seconds(0.3));
        scene.pass(0.29);
        assertThat(ownsShards(world, restarted)).isFalse();

        scene.await("its shards", 2, () -> ownsShards(world, restarted));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aSuspectThatIsDeadStillLosesThem(long seed) {
        var scene = new Scene(Periods.on(NODES, 2_000), NODES, seed);
        World world = scene.world;
        scene.pass(3);
        List<Server> dead = scene.spares().subList(0, NODES / 10);
        int recoveries = world.history.run().orElseThrow().recoveries();

        dead.forEach(server -> world.kill(server, true));
        Scene.stepUntil(world, () -> scene.verdicts.entries() > 0);
        world.kill(world.leader(), true);

        scene.await("a recovery", 8, () -> world.history.run().orElseThrow().recoveries() > recoveries);
        int saved = scene.simulation.client.results.size();
        scene.await("results", 15, () -> scene.simulation.client.results.size() > saved + 3);
    }

    private static int numberOf(World world, Server server) {
        return world.history.ledger().roster().at(server.address).orElseThrow().node();
    }

    private static boolean ownsShards(World world, Server server) {
        int node = numberOf(world, server);
        return IntStream.of(world.history.run().orElseThrow().execution().nodes())
                .anyMatch(owner -> owner == node);
    }
}
