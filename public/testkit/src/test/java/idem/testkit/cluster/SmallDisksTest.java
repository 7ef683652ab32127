package idem.testkit.cluster;

import idem.cluster.store.RetentionClass;
import idem.engine.run.ExecutionState;
import java.util.List;
import org.junit.jupiter.api.Test;

class SmallDisksTest {
    private static final int DISK_BYTES = 4 << 20;

    /** Lost shards and repeated seals leave such layers behind in an epoch that is carried through many losses. */
    @Test
    void anEpochWhoseOwnLeavingsFillTheDisksIsAbandonedThoughSomeAreAway() {
        var scene = new Scene(Periods.on(8, 300), 8, 1);
        scene.await("a commit", 60, () -> executionOf(scene).committed() > 0);
        List<Server> away = scene.spares().subList(0, 2);
        away.forEach(spare -> scene.world.kill(spare, true));
        scene.world.servers.forEach(server -> server.disk.refusingLayers = true);
        scene.pass(8);
        int open = executionOf(scene).checkpointEpoch();
        var retentionClass = new RetentionClass.Checkpoint(
                scene.world.history.ledger().running().getFirst().id(), open);
        for (Server server : scene.world.servers) {
            server.disk.blobs.put(new ModelDisk.Copy("0".repeat(64), retentionClass), new byte[DISK_BYTES]);
            server.disk.mostLayerBytes = DISK_BYTES;
            server.disk.refusingLayers = false;
        }

        scene.await("the next commit", 20, () -> executionOf(scene).committed() > open);

        away.forEach(scene.world::boot);
        scene.finish();
    }

    private static ExecutionState executionOf(Scene scene) {
        return scene.world.history.run().orElseThrow().execution();
    }
}
