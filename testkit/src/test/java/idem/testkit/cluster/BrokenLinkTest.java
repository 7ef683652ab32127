package idem.testkit.cluster;

import static idem.testkit.cluster.Scene.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import idem.bugs.OpenBug;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import org.junit.jupiter.api.Test;

class BrokenLinkTest {
    private static final String COMMITTED = "an entry was committed within two minutes";

    /** All three nodes run, and the third reaches both of the others. */
    @Test
    @OpenBug(name = "pair-with-a-broken-link-waits", symptom = COMMITTED)
    void threeNodesOutlastALinkThatBreaksWhileOneOfThemRestarts() {
        var scene = new Scene(Periods.on(2, 2), 3, 1);
        scene.finish();
        World world = scene.world;
        Server restarted = scene.followers().getFirst();
        world.kill(restarted, true);
        scene.await("a pair", 10, () -> scene.voters().size() == 2);

        world.cut(scene.voters().subList(0, 1), scene.voters().subList(1, 2), seconds(1000));
        world.boot(restarted);

        var committed = scene.simulation.client.ask(new Request.SkipRuns(0), Reply.Done.class);
        assertThat(scene.simulation.holdsWithin(seconds(120), committed::isDone))
                .as(COMMITTED)
                .isTrue();
    }
}
