package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.index.ResultIndex;
import idem.cluster.ledger.RunListing;
import idem.cluster.store.Folders;
import idem.engine.ports.BlobRef;
import idem.engine.run.Phase;
import idem.engine.run.SavedResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class LargeInventoryTest {
    private static final int RUNS = 20;
    private static final int RESULTS_PER_RUN = 5_000;

    @TempDir
    Path cluster;

    @AfterEach
    void stopTheNode() {
        succeed("down");
    }

    @Test
    void aNodeIsRecoveredThoughItsHeapHasNoRoomForItsWholeInventory() throws IOException {
        assertThat(Invocation.of("cluster", "up", "--nodes", 1, "--heap", "160m", "--cores", 1, "--cluster", cluster)
                        .exitCode())
                .isZero();
        succeed("down");
        var index = new ResultIndex(cluster.resolve("node-0/data/index"));
        for (int run = 1; run <= RUNS; run++) {
            // A holder lists a result when it is stored, when it is confirmed, and when the follower brings it.
            RunListing saved = saved(run);
            index.keep(saved.results().stream()
                    .map(result -> saved.only(List.of(), List.of(result)))
                    .toList());
            index.keep(List.of(saved, saved));
        }
        Folders.delete(cluster.resolve("node-0/data/control"));

        assertThat(succeed("recover")).contains("made a new control group (voters: 1, runs: " + RUNS);
    }

    private static RunListing saved(int run) {
        List<SavedResult> results = IntStream.range(run * RESULTS_PER_RUN, (run + 1) * RESULTS_PER_RUN)
                .mapToObj(n -> new SavedResult("part/" + n + ".bin", new BlobRef("%064x".formatted(n), 1, List.of(0))))
                .toList();
        var stop = new RunListing.Stop(Phase.CANCELLED, null, "", results.size());
        return new RunListing(run, "run-" + run, null, stop, results, List.of());
    }

    private String succeed(String command) {
        Invocation invocation = Invocation.of("cluster", command, "--cluster", cluster);
        assertThat(invocation.exitCode()).as(invocation.err()).isZero();
        return invocation.out();
    }
}
