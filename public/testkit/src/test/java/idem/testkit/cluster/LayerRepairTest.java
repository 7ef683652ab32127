package idem.testkit.cluster;

import static idem.testkit.cluster.Scene.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.Entry;
import idem.engine.ports.BlobRef;
import idem.engine.run.RunCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The holders of a committed checkpoint go for good, one after another, while no other can be committed. */
class LayerRepairTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void theRunGoesOnFromItsCheckpointAndTheCopiesAreCollected(long seed) {
        var scene = new Scene(Periods.on(12, 300), 14, seed);
        World world = scene.world;
        scene.await(
                "a layer that no voter holds", 120, () -> offTheVoters(scene).isPresent());
        BlobRef layer = offTheVoters(scene).orElseThrow();
        List<RunCommand> commands = new ArrayList<>();
        world.history.observe(entry -> {
            if (entry.change instanceof Entry.Advance advance) {
                commands.add(advance.command());
            }
        });
        List<Server> holders = holdersOf(world, layer);

        Server owner = world.serverAt(world.history.ledger().roster().disks().stream()
                .filter(node -> world.history.run().orElseThrow().execution().shards().stream()
                        .anyMatch(shard -> shard.owner().node() == node.node()
                                && shard.checkpoint().stream()
                                        .anyMatch(own -> own.blob().equals(layer))))
                .findFirst()
                .orElseThrow()
                .address());
        world.servers.forEach(server -> server.disk.refusingLayers = true);

        for (Server holder : holders) {
            destroy(world, holder);
            scene.pass(2.5);
        }
        destroy(world, owner);
        world.servers.forEach(server -> server.disk.refusingLayers = false);
        long lostAtNs = world.timeline.nowNs();
        assertThat(commands).noneMatch(RunCommand.Commit.class::isInstance);
        scene.await("the next commit", 600, () -> commands.stream().anyMatch(RunCommand.Commit.class::isInstance));

        assertThat(commands)
                .noneMatch(command -> command instanceof RunCommand.Reassign reassign
                        && reassign.cause() == RunCommand.Cause.LOST_CHECKPOINT);
        assertThat(world.timeline.nowNs() - lostAtNs).isLessThan(seconds(30));
        scene.finish();
        scene.await("the collection", 20, () -> world.copiesOf(layer.sha256()) == 0);
    }

    @Test
    void theNextLeaderCollectsTheCopiesThatWereSpentBeforeItCame() {
        var scene = new Scene(Periods.on(12, 300), 14, 1);
        World world = scene.world;
        scene.await(
                "a layer that no voter holds", 120, () -> offTheVoters(scene).isPresent());
        BlobRef layer = offTheVoters(scene).orElseThrow();
        BooleanSupplier isRepaired =
                () -> world.servers.stream().anyMatch(server -> server.disk.hasDurable(layer.sha256()));
        world.servers.forEach(server -> server.disk.refusingLayers = true);
        destroy(world, holdersOf(world, layer).getFirst());
        scene.await("the repair", 10, isRepaired);
        world.servers.forEach(server -> server.disk.refusingLayers = false);
        scene.await(
                "a commit without the layer",
                60,
                () -> !world.history.ledger().layers().contains(layer));

        Server leader = world.leader();
        world.kill(leader, true);
        world.boot(leader);

        scene.await("the collection", 20, () -> !isRepaired.getAsBoolean());
        scene.finish();
    }

    /** An overloaded cluster may take longer to miss a machine than the next ones take to go. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void afterOneLossALayerOutlivesHoldersThatAllGoBeforeAnyIsMissed(long seed) {
        var scene = new Scene(Periods.on(12, 300), 14, seed);
        World world = scene.world;
        scene.await(
                "a layer that no voter holds", 120, () -> offTheVoters(scene).isPresent());
        BlobRef layer = offTheVoters(scene).orElseThrow();
        List<Server> holders = holdersOf(world, layer);
        world.servers.forEach(server -> server.disk.refusingLayers = true);

        destroy(
                world,
                world.history.ledger().layers().stream()
                        .flatMap(other -> holdersOf(world, other).stream())
                        .filter(server ->
                                !holders.contains(server) && !scene.voters().contains(server))
                        .findFirst()
                        .orElseThrow());
        scene.pass(4);
        holders.forEach(holder -> destroy(world, holder));

        assertThat(world.copiesOf(layer.sha256())).isPositive();
        world.servers.forEach(server -> server.disk.refusingLayers = false);
        scene.finish();
    }

    private static Optional<BlobRef> offTheVoters(Scene scene) {
        return scene.world.history.ledger().layers().stream()
                .filter(layer -> holdersOf(scene.world, layer).stream().noneMatch(scene.voters()::contains))
                .findFirst();
    }

    private static List<Server> holdersOf(World world, BlobRef layer) {
        return layer.holders().stream()
                .map(disk -> world.serverAt(
                        world.history.ledger().roster().disks().get(disk).address()))
                .toList();
    }

    private static void destroy(World world, Server server) {
        world.kill(server, false);
        world.servers.remove(server);
    }
}
