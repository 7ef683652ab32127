package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.cluster.ledger.RunListing;
import idem.cluster.protocol.Leader;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.RunStatus;
import idem.engine.run.Phase;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a run needs recorded may be larger than one entry of Ratis's log. */
class LargeEntryTest {
    @TempDir
    Path root;

    public static final class LongName implements Program {
        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("sum");
            wiring.create("w".repeat(4_200_000), RunsTest.Task.class, () -> {
                        long sum = 0;
                        for (long i = 0; i < 100_000_000; i++) {
                            sum = sum * 6364136223846793005L + i;
                        }
                        results.publish("sum", sum + "\n");
                    })
                    .start();
        }
    }

    @Test
    void anObjectWithAnEnormousNameSavesItsResult() throws IOException {
        try (var cluster = new InProcessCluster(root, 1)) {
            var program = Verifier.check(ProgramSource.ofClass(LongName.class), MemoryInput.EMPTY);
            cluster.client.submit("long", program, new byte[1], Map.of());
            RunStatus end = cluster.awaitStatus(
                            status -> status.runs().getFirst().phase() != Phase.RUNNING)
                    .runs()
                    .getFirst();
            assertThat(end.phase()).isEqualTo(Phase.FINISHED);
            assertThat(end.results()).isOne();
        }
    }

    @Test
    void anEntryOfOverFourMebibytesIsCommittedWithoutAnElection() throws IOException {
        String error = "e".repeat(4_300_000);
        try (var cluster = new InProcessCluster(root, 1)) {
            Leader leader = cluster.client.status().leader();
            var stop = new RunListing.Stop(Phase.FAILED, null, error, 0);
            assertThat(cluster.ask(new Request.Restore(new RunListing(7, "old", null, stop, List.of(), List.of()))))
                    .isInstanceOf(Reply.Done.class);
            assertThat(cluster.client.status().runs()).map(RunStatus::id).containsExactly(7L);
            assertThat(cluster.client.status().leader()).isEqualTo(leader);
        }
    }
}
