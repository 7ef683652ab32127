package idem.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RemovedNodeTest {
    @Test
    void itIsTurnedAwayWithAnEarlierDiskToo() {
        Scene scene = QuorumTest.idle(4);
        World world = scene.world;
        Server retired = scene.followers().getFirst();
        ModelDisk first = retired.disk;
        restartWith(world.newDisk(), retired, world);
        scene.pass(30);
        scene.remove(retired);
        world.violations.clear();

        restartWith(first, retired, world);
        Scene.stepUntil(world, () -> !world.violations.isEmpty());

        assertThat(world.violations).singleElement().asString().contains("it was removed from the cluster");
    }

    private static void restartWith(ModelDisk disk, Server server, World world) {
        world.kill(server, true);
        server.disk = disk;
        world.boot(server);
    }
}
