package idem.testkit.cluster;

import static idem.testkit.cluster.Scene.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import org.junit.jupiter.api.Test;

/** A node comes back with an empty disk, which takes its replica at once, and its copies only slowly. */
class RefillTest {
    @Test
    void theClusterIsNotSettledUntilTheCopiesAreBackAndSaysHowManyAreMissing() {
        var scene = new Scene(Periods.on(2, 100), 3, 1);
        scene.finish();
        World world = scene.world;
        Server emptied = scene.followers().getFirst();
        world.kill(emptied, true);
        emptied.disk = world.newDisk();
        world.boot(emptied);
        scene.await(
                "its joining", 10, () -> world.history.ledger().roster().disks().size() == 4);

        int seenRefilling = 0;
        for (ClusterStatus status = status(scene); !status.settled(); status = status(scene)) {
            seenRefilling += status.groupIsWhole() && status.copies().underReplicated() > 0 ? 1 : 0;
        }

        assertThat(scene.simulation.client.results)
                .flatMap(result -> result.chunks())
                .allMatch(chunk -> world.copiesOf(chunk.sha256()) == 3);
        assertThat(seenRefilling).isPositive();
    }

    private static ClusterStatus status(Scene scene) {
        assertThat(scene.world.timeline.nowNs()).isLessThan(seconds(600));
        var answer = scene.simulation.client.ask(new Request.Status(), Reply.Status.class);
        Scene.stepUntil(scene.world, answer::isDone);
        return answer.join().status();
    }
}
