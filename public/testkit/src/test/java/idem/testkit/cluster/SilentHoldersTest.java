package idem.testkit.cluster;

import static idem.testkit.cluster.Scene.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.ports.BlobRef;
import idem.engine.run.SavedResult;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Repair waits for a node that has just fallen silent, unless too few copies are left. */
class SilentHoldersTest {
    private final Scene scene = new Scene(Periods.on(8, 3000), 30, 1);
    private final World world = scene.world;

    @Test
    void aResultIsCopiedOnlyOnceItsHolderHasBeenSilentForLong() {
        List<BlobRef> results = savedResults();
        Server voter = holdersAmong(scene.followers(), results).findFirst().orElseThrow();
        Server outsider = holdersAmong(scene.spares(), results).findFirst().orElseThrow();
        List<Server> away = List.of(voter, outsider);
        long copies = copiesBeside(away, results);

        world.partition(away, seconds(5));
        assertThat(mostCopiesWithin(12, away, results)).isEqualTo(copies);

        world.partition(List.of(outsider), seconds(60));
        assertThat(mostCopiesWithin(12, away, results)).isEqualTo(copies);
        scene.await("the repair", 10, () -> copiesBeside(List.of(outsider), results) == 5L * results.size());
    }

    @Test
    void aResultWithFewerLiveCopiesThanASaveNeedsIsCopiedAtOnce() {
        List<BlobRef> results = savedResults();
        List<Server> away = holdersAmong(scene.followers(), results).limit(2).toList();
        BooleanSupplier areOnThreeLiveVoters = () -> results.stream()
                .allMatch(result -> scene.voters().stream()
                                .filter(voter -> !away.contains(voter) && voter.disk.hasDurable(result.sha256()))
                                .count()
                        >= 3);
        assertThat(areOnThreeLiveVoters.getAsBoolean()).isFalse();

        cutOffUntilSuspected(away);

        scene.await("the repair", 3, areOnThreeLiveVoters);
    }

    @Test
    void aLayerIsCopiedAtOnceOnlyIfItHasOneHolderLeft() {
        scene.await(
                "a layer that no voter holds",
                120,
                () -> offTheVoters().findAny().isPresent());
        world.servers.forEach(server -> server.disk.refusingLayers = true);
        scene.pass(1);
        List<BlobRef> layer = offTheVoters().limit(1).toList();
        List<Server> holders = holdersOf(layer.getFirst());

        world.partition(holders.subList(0, 1), seconds(5));
        assertThat(mostCopiesWithin(10, List.of(), layer)).isZero();

        cutOffUntilSuspected(holders.subList(0, 2));
        scene.await("the repair", 3, () -> copiesBeside(List.of(), layer) > 0);
    }

    private void cutOffUntilSuspected(List<Server> away) {
        world.partition(away, seconds(60));
        scene.await(
                "the suspicions",
                10,
                () -> world.history.ledger().roster().disks().stream()
                        .noneMatch(node -> node.isLive() && away.contains(world.serverAt(node.address()))));
    }

    /** Waits until each has all its copies. */
    private List<BlobRef> savedResults() {
        scene.await("results", 60, () -> results().size() >= 30);
        List<BlobRef> results = results().stream()
                .flatMap(result -> result.chunks().stream())
                .distinct()
                .toList();
        scene.pass(5);
        assertThat(copiesBeside(List.of(), results)).isEqualTo(5L * results.size());
        return results;
    }

    private static Stream<Server> holdersAmong(List<Server> servers, List<BlobRef> results) {
        return servers.stream()
                .filter(server -> server.disk.hasDurable(results.getFirst().sha256()));
    }

    private List<SavedResult> results() {
        return world.history.run().orElseThrow().results();
    }

    private Stream<BlobRef> offTheVoters() {
        return world.history.ledger().layers().stream()
                .filter(layer -> layer.holders().size() == 3)
                .filter(layer -> holdersOf(layer).stream().noneMatch(scene.voters()::contains));
    }

    private List<Server> holdersOf(BlobRef layer) {
        return layer.holders().stream()
                .map(disk -> world.serverAt(
                        world.history.ledger().roster().disks().get(disk).address()))
                .toList();
    }

    private long mostCopiesWithin(int seconds, List<Server> ignored, List<BlobRef> blobs) {
        long most = 0;
        for (int half = 0; half < 2 * seconds; half++) {
            scene.pass(0.5);
            most = Math.max(most, copiesBeside(ignored, blobs));
        }
        return most;
    }

    private long copiesBeside(List<Server> ignored, List<BlobRef> blobs) {
        return copiesOn(world.servers, blobs) - copiesOn(ignored, blobs);
    }

    private static long copiesOn(List<Server> servers, List<BlobRef> blobs) {
        return servers.stream()
                .flatMap(server -> blobs.stream().filter(blob -> server.disk.hasDurable(blob.sha256())))
                .count();
    }
}
