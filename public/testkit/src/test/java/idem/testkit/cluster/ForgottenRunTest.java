package idem.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.transport.Label;
import idem.cluster.transport.RunTag;
import idem.cluster.transport.Service;
import idem.engine.ports.BlobRef;
import idem.engine.protocol.Report;
import idem.engine.protocol.WithheldResults;
import idem.engine.run.ExecutionState;
import idem.engine.run.SavedResult;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ForgottenRunTest {
    /** A node that has outlived a rollback of the voters still hosts a run whose number has been given again. */
    @Test
    void theResultsOfAnotherRunWithTheSameNumberAreNotSaved() {
        var scene = new Scene(Periods.on(2, 40), 6, 1);
        var foreign = List.of(new SavedResult("foreign", new BlobRef("ab", 1, List.of(0, 1))));
        for (int incarnation = ExecutionState.FIRST_INCARNATION; incarnation < 10; incarnation++) {
            scene.spares()
                    .getFirst()
                    .node
                    .transport
                    .send(
                            scene.world.leader().address,
                            Service.COORDINATOR,
                            new Label(RunTag.of(1, "a forgotten run", 0), 5, 0),
                            new Report.Published(
                                            0,
                                            incarnation,
                                            incarnation,
                                            0,
                                            foreign,
                                            List.of(),
                                            Map.of(),
                                            WithheldResults.NONE)
                                    .toPacket());
        }
        scene.finish();
        assertThat(scene.simulation.client.results)
                .noneMatch(result -> result.name().equals("foreign"));
    }
}
