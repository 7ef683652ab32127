package idem.testkit.cluster;

import static idem.testkit.cluster.Scene.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.NodeRecord;
import idem.engine.run.RunState;
import idem.engine.run.ShardRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a fault costs the leader and the run, once it has been found. */
@Execution(ExecutionMode.CONCURRENT)
class RecoveryCostTest {
    private static final long SEED = Long.getLong("idem.seed", 1);

    @Test
    void aCutThatTakesTwoVotersAddsFewEntriesToTheLog() {
        var scene = new Scene(Periods.on(8, 3000), 100, SEED);
        scene.await(
                "many results", 60, () -> run(scene).resultBlobs().distinct().count() >= 200);
        List<Server> victims = new ArrayList<>(scene.spares().subList(0, 18));
        victims.addAll(scene.followers().subList(0, 2));

        scene.world.partition(victims, seconds(8));
        scene.pass(12);

        assertThat(scene.world.history.ledger().moved()).hasSizeGreaterThanOrEqualTo(200);
        assertThat(scene.world.coverage.of("repairs")).isBetween(1L, 20L);
        assertThat(serversOf(scene, NodeRecord::isLive)).hasSize(100);
        assertThat(scene.world.coverage.of("revivals")).isLessThanOrEqualTo(4);
    }

    @Test
    void aYoungRunGoesOnDuringAndAfterACutThatTookAShardWithAllItsHolders() {
        var scene = new Scene(Periods.on(16, 3000), 64, SEED);
        scene.await("a commit", 60, () -> run(scene).committedEpoch() > 0);
        List<Server> victims = run(scene).execution().shards().stream()
                .map(shard -> serversOf(scene, node -> ownsOrHolds(node, shard)))
                .filter(scene.spares()::containsAll)
                .findFirst()
                .orElseThrow();

        scene.world.partition(victims, seconds(8));
        scene.pass(4);
        int before = run(scene).results().size();
        scene.pass(4);
        int saved = run(scene).results().size();

        assertThat(saved).as("the results by the end of the cut").isGreaterThan(before);
        double tookS =
                scene.await("the next result", 3, () -> run(scene).results().size() > saved);
        System.out.printf(Locale.ROOT, "the next result came %.2f s after the cut%n", tookS);
    }

    @Test
    void whileMachinesKeepGoingARunDoesNotWaitForTheVerdictOnTheNext() {
        Scene scene = afterLosses(2);
        Server victim = anOwner(scene);

        scene.world.replace(victim);
        scene.await("the recovery", 0.65, () -> run(scene).recoveries() == 3);

        assertThat(scene.verdicts.cover(List.of(victim))).isFalse();
        scene.finish();
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "1, 0", "2, 1"})
    void briefPausesCostOneReplayAtMostAndOnlyAfterASeriesOfLosses(int losses, int wrongGuesses) {
        Scene scene = afterLosses(losses);

        for (int pause = 0; pause < 5; pause++) {
            scene.world.pause(anOwner(scene), seconds(0.6));
            scene.pass(1);
        }

        assertThat(scene.verdicts.entries()).isEqualTo(losses);
        assertThat(run(scene).recoveries()).isEqualTo(losses + wrongGuesses);
        scene.finish();
    }

    private static Scene afterLosses(int losses) {
        var scene = new Scene(Periods.on(16, 200), 16, SEED);
        for (int loss = 0; loss < losses; loss++) {
            scene.world.replace(anOwner(scene));
            scene.pass(2);
        }
        return scene;
    }

    private static Server anOwner(Scene scene) {
        List<Integer> owners =
                IntStream.of(run(scene).execution().nodes()).boxed().toList();
        return scene.spares().stream()
                .filter(serversOf(scene, node -> owners.contains(node.node()))::contains)
                .findFirst()
                .orElseThrow();
    }

    private static boolean ownsOrHolds(NodeRecord node, ShardRecord shard) {
        return node.node() == shard.owner().node()
                || shard.checkpoint().stream()
                        .anyMatch(layer -> layer.blob().holders().contains(node.disk()));
    }

    private static List<Server> serversOf(Scene scene, Predicate<NodeRecord> which) {
        return scene.world.history.ledger().roster().disks().stream()
                .filter(which)
                .map(node -> scene.world.serverAt(node.address()))
                .toList();
    }

    private static RunState run(Scene scene) {
        return scene.world.history.run().orElseThrow();
    }
}
