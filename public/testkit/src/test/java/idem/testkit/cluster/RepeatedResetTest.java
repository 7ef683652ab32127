package idem.testkit.cluster;

import static idem.testkit.cluster.Scene.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.run.SavedResult;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RepeatedResetTest {
    private static final int NODES = 64;
    private static final int ROUNDS = 12;

    /** Whatever resets a machine's connections takes a while, and so also meets some that are being opened again. */
    @Test
    void aResetThatBreaksTheNewConnectionsTooHoldsResultsUpForUnderASecond() {
        var scene = new Scene(Periods.on(NODES, 2_000), NODES, 1);
        scene.pass(4);
        List<SavedResult> results = scene.simulation.client.results;
        List<Double> longestWaits = new ArrayList<>();
        for (int round = 0; round < ROUNDS; round++) {
            for (Server victim : scene.spares().subList(0, NODES / 10)) {
                scene.world.reset(victim);
                scene.world.timeline.after(seconds(0.001 * (1 + round)), () -> scene.world.reset(victim));
            }
            double longest = 0;
            for (double passed = 0; passed < 1.5; ) {
                int before = results.size();
                double waited = scene.await("a result", 5, () -> results.size() > before);
                longest = Math.max(longest, waited);
                passed += waited;
            }
            longestWaits.add(longest);
        }

        System.out.println("the longest waits: " + longestWaits);
        assertThat(longestWaits).allMatch(waited -> waited < 0.8);
        assertThat(scene.verdicts.entries()).isZero();
    }
}
