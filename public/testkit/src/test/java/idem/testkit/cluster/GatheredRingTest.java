package idem.testkit.cluster;

import static idem.testkit.cluster.Scene.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import idem.bugs.OpenBug;
import idem.testkit.simulation.Errands;
import idem.testkit.simulation.Workload;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class GatheredRingTest {
    private static final String NODES = "nodes that the ring is on";

    /** It has one request under way, so it can't use a second core, and every hop between nodes is as much slower. */
    @Test
    @OpenBug(name = "gathered-ring-is-spread-again", symptom = NODES)
    void itStaysOnItsNodeWhenEveryMachineSlowsDown() {
        LongStream.rangeClosed(1, 4).forEach(GatheredRingTest::assertItStays);
    }

    private static void assertItStays(long seed) {
        var scene = new Scene(Workload.sized(Errands.class).subject(), 7, seed);
        scene.await("the gathering", 60, () -> owners(scene) == 1);

        scene.world.servers.forEach(server -> server.slowness *= 4);
        scene.simulation.holdsWithin(seconds(20), () -> owners(scene) > 1);

        assertThat(owners(scene)).as(NODES).isOne();
    }

    private static long owners(Scene scene) {
        return IntStream.of(scene.world.history.run().orElseThrow().execution().nodes())
                .distinct()
                .count();
    }
}
