package idem.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.RunOptions;
import idem.cluster.ledger.RunRecord;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.engine.ports.BlobRef;
import idem.engine.run.RunState;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResubmissionTest {
    /** A client that has seen its key taken sends no plan. */
    @Test
    void oneThatComesJustBehindItsRunsDeletionBeginsNoRun() {
        var scene = new Scene(Periods.on(2, 5), 3, 1);
        Client client = scene.simulation.client;
        History history = scene.world.history;
        client.submit("keyed", "", new RunOptions("", "nightly", 0), _ -> {});
        scene.await(
                "the ends",
                60,
                () -> history.ledger().lastRun() == 2
                        && history.ledger().running().isEmpty());
        RunRecord keyed = history.ledger().run(2).orElseThrow();
        RunState planless = RunState.submitted(new BlobRef("0".repeat(64), 1, List.of()), List.of(), 1);
        scene.world.servers.forEach(server -> server.logDelayNs = Scene.seconds(0.1));

        // Both wait for the round of reads after this one's. The later is served first, so its entry is in the log when
        // the other is.
        var _ = client.ask(new Request.Status(), Reply.Status.class);
        scene.pass(0.05);
        var retry = client.ask(new Request.Submit("retry", keyed.origin(), planless), Reply.Admission.class);
        var deletion = client.ask(new Request.Delete("keyed"), Reply.Done.class);
        scene.await("the replies", 60, () -> deletion.isDone() && retry.isDone());

        assertThat(history.ledger().runs()).extracting(RunRecord::identity).containsExactly("only");
        assertThat(retry.join()).isEqualTo(new Reply.Submitted(2, keyed.serial()));
    }
}
