package idem.cli;

import static idem.cli.JammedCluster.eventually;
import static idem.cli.JammedCluster.lineOf;
import static org.assertj.core.api.Assertions.assertThat;

import com.example.jam.Jam;
import com.example.jam.Wedge;
import idem.cli.command.ExitCode;
import idem.cluster.local.LocalNode;
import idem.cluster.transport.Address;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(240)
class StatusTest {
    @Test
    void saysWhoWaitsForWhatAndWhereEvenWhenShardsAndNodesAreSilent() throws Exception {
        try (JammedCluster cluster = new JammedCluster()) {
            assertThat(cluster.status(1))
                    .contains("asker waits at " + lineOf("awaits a future") + " for the reply of spinner.answer")
                    .contains("clogged waits at " + lineOf("awaits a sender") + " for a request from mute")
                    .containsPattern("flooder waits at Jam.java:\\d+ for credit from clogged")
                    .contains("faulty halted at " + lineOf("halts") + " with java.lang.IllegalStateException")
                    .containsPattern("DEEPEST QUEUE.*\\R +clogged +Jam.Clogged +[\\d.]+ +1 +[1-9][\\d,]{2,} ")
                    .doesNotContain("\u001b");
            eventually(() -> assertThat(cluster.status(1))
                    .containsPattern("BUSIEST.*\\R +spinner .* runs at Jam.java")
                    .contains("limited by one object: spinner", "the last checkpoint"));
            assertThat(cluster.status("--json")).hasLineCount(1).contains("\"doing\":\"awaiting_credit\"");

            assertThat(Invocation.of("status", 1, "--object", "nobody", "--cluster", cluster.nodes.folder())
                            .exitCode())
                    .as("the exit code for an object that the run does not have")
                    .isEqualTo(ExitCode.BAD_USAGE_OR_INPUT);

            cluster.client.cancel(1);
            long wedge = cluster.submit(Wedge.class);
            eventually(() -> assertThat(cluster.status(wedge))
                    .containsPattern("wedged has not let go of its core on [\\d.:]+, at Wedge.java:\\d+")
                    .contains("shards did not answer")
                    .doesNotContain("Jam"));

            cluster.client.cancel(wedge);
            long again = cluster.submit(Jam.class);
            eventually(() ->
                    assertThat(cluster.status(again)).contains("faulty halted").doesNotContain("did not answer"));

            Address leader = cluster.client.status().leader().address();
            LocalNode paused = cluster.nodes.nodes().stream()
                    .filter(node -> !node.address().equals(leader))
                    .findFirst()
                    .orElseThrow();
            paused.pause();
            assertThat(cluster.status()).containsPattern(paused.address() + " +(silent|suspected)");
        }
    }
}
