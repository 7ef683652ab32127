package idem.testkit.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.Ledger;
import idem.cluster.transport.ClusterConfig;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;

/** What a run and its faults cost a leader that pays for its computing. The property {@code idem.nodes} chooses the larger cluster. */
class LeaderLoadTest {
    private static final int LARGE = Integer.getInteger("idem.nodes", 200);
    private static final int SMALL = Math.max(50, LARGE / 8);
    private static final long SEED = Long.getLong("idem.seed", 1);

    /** The share of its core that the leader used in some seconds, and the longest wait for a result in them. */
    private record Cost(double busy, double waitS) {}

    private record Costs(Cost calm, Cost kill, Cost cut) {}

    @Test
    void itHardlyGrowsWithTheCluster() {
        Costs small = costsOn(SMALL);
        Costs large = costsOn(LARGE);

        assertThat(large.calm.busy).isLessThan(1.5 * small.calm.busy);
        assertThat(large.kill.busy).isLessThan(1.5 * small.kill.busy);
        assertThat(large.cut.busy).isLessThan(1.5 * small.cut.busy);
    }

    @Test
    void theEndIsKnownAfterOneCommit() {
        int periods = 10;
        var scene = new Scene(Periods.on(LARGE, periods), LARGE, SEED);
        scene.world.chargesForWork = true;
        scene.await("the last result", 60, () -> scene.simulation.client.results.size() == periods);
        int epoch = scene.world.history.run().orElseThrow().execution().epoch();

        double tookS = scene.await(
                "the end", 2, () -> scene.simulation.client.stopped().isPresent());

        System.out.printf(Locale.ROOT, "%d nodes: the end was known after %.2f s%n", LARGE, tookS);
        assertThat(scene.world.history.run().orElseThrow().committedEpoch()).isLessThanOrEqualTo(epoch + 1);
    }

    @Test
    void theVotersOfALargeClusterAreSentNoCheckpoints() {
        int nodes = ClusterConfig.USUAL_LARGE_FROM;
        var scene = new Scene(Periods.on(nodes, 2_000), nodes, SEED);
        scene.await("a commit", 60, () -> !scene.world.history.ledger().layers().isEmpty());
        Ledger ledger = scene.world.history.ledger();

        assertThat(ledger.layers().stream()
                        .flatMap(layer -> layer.holders().stream())
                        .map(disk -> scene.world.serverAt(
                                ledger.roster().disk(disk).orElseThrow().address())))
                .doesNotContainAnyElementsOf(scene.voters());
    }

    private static Costs costsOn(int nodes) {
        var scene = new Scene(Periods.on(nodes, 2_000), nodes, SEED);
        World world = scene.world;
        world.chargesForWork = true;
        world.leader().slowness = 1;
        scene.pass(3);
        List<Server> spares = scene.spares();

        Cost calm = costOfNext(8, scene);
        world.kill(spares.getLast(), true);
        Cost kill = costOfNext(5, scene);
        world.partition(spares.subList(0, nodes / 10), Scene.seconds(5));
        var costs = new Costs(calm, kill, costOfNext(10, scene));

        System.out.printf(Locale.ROOT, "%d nodes: %s%n", nodes, costs);
        return costs;
    }

    private static Cost costOfNext(double seconds, Scene scene) {
        Core core = requireNonNull(scene.world.leader().node).core;
        long busyBeforeNs = core.busyNs();
        long startNs = scene.world.timeline.nowNs();
        long endNs = startNs + Scene.seconds(seconds);
        double waitS = 0;
        while (scene.world.timeline.nowNs() < endNs) {
            int saved = scene.simulation.client.results.size();
            waitS = Math.max(waitS, scene.await("a result", 30, () -> scene.simulation.client.results.size() > saved));
        }
        return new Cost((double) (core.busyNs() - busyBeforeNs) / (scene.world.timeline.nowNs() - startNs), waitS);
    }
}
