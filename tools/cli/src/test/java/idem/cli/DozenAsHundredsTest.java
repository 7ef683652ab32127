package idem.cli;

import static idem.cli.JammedCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.client.ClusterClient;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Twelve real processes, on a grid, follow the rules for hundreds of nodes. */
@Timeout(600)
class DozenAsHundredsTest {
    private static final int NODES = 12;

    private static final List<String> PROGRAM =
            List.of("stencil", "--set=width=6", "--set=height=6", "--set=steps=40", "--set=report_every=10");

    @TempDir
    Path folder;

    private final Map<Address, Process> processes = new HashMap<>();

    @AfterEach
    void stop() throws InterruptedException {
        kill(List.copyOf(processes.keySet()));
    }

    @Test
    void theVotersGetShardsOnlyOnceTheClusterHasShrunk() throws Exception {
        succeed(List.of("reference"), PROGRAM, "--out=" + folder.resolve("reference"));
        try (ClusterClient client = ClusterClient.connect(start(), Duration.ofMinutes(2))) {
            eventually(() -> assertThat(client.status())
                    .matches(status -> status.settled() && status.live().size() == NODES));
            kill(nonVoters(client.status()).subList(0, 2));
            eventually(() -> assertThat(client.status().live()).hasSize(NODES - 2));
            assertThatVotersAreSpared(client, 1);

            kill(List.of(client.status().leader().address()));
            eventually(() -> assertThat(client.status())
                    .matches(status -> status.live().size() == NODES - 3
                            && nonVoters(status).size() == NODES - 8));
            assertThatVotersAreSpared(client, 2);
            assertThatARunGivesTheReference("without three");

            kill(nonVoters(client.status()));
            assertThatARunGivesTheReference("on the voters");
        }
    }

    private void assertThatVotersAreSpared(ClusterClient client, int run) throws InterruptedException {
        List<String> endless = List.of("stencil", "--set=width=6", "--set=height=6", "--set=steps=100000000");
        succeed(List.of("submit", "--cluster=" + cluster()), endless, "--detach");
        eventually(() -> assertThat(client.numbered(run).owners()).isNotEmpty().allMatch(node -> node >= 0));
        ClusterStatus status = client.status();

        assertThat(client.numbered(run).owners())
                .doesNotContainAnyElementsOf(status.live().stream()
                        .filter(node -> status.voters().contains(node.address()))
                        .map(NodeRecord::node)
                        .toList());
        succeed(List.of("cancel", "--cluster=" + cluster()), List.of(), "" + run);
    }

    private void assertThatARunGivesTheReference(String name) {
        succeed(List.of("submit", "--cluster=" + cluster()), PROGRAM, "--out=" + folder.resolve(name));

        String[] results = folder.resolve("reference").toFile().list();
        assertThat(folder.resolve(name).toFile().list()).isNotEmpty().containsExactlyInAnyOrder(results);
        for (String result : results) {
            assertThat(folder.resolve(name).resolve(result))
                    .hasSameBinaryContentAs(folder.resolve("reference").resolve(result));
        }
    }

    private ClusterConfig start() throws IOException {
        succeed(
                List.of("cluster", "init", "--nodes=" + NODES, "--large-from=" + NODES, "--direct-up-to=0"),
                List.of(),
                "--cluster=" + cluster());
        ClusterConfig config = ClusterConfig.load(cluster());
        for (Address node : config.founders()) {
            processes.put(
                    node,
                    NodeProcess.start(
                            ":",
                            folder.resolve("log-" + node.port()),
                            "--found",
                            "--cores=1",
                            "--machine=m" + node.port(),
                            "--cluster=" + cluster(),
                            "--address=" + node,
                            "--data=" + folder.resolve("data-" + node.port())));
        }
        return config;
    }

    private void kill(List<Address> nodes) throws InterruptedException {
        for (Address node : nodes) {
            processes.remove(node).destroyForcibly().waitFor();
        }
    }

    private Path cluster() {
        return folder.resolve("cluster");
    }

    private static List<Address> nonVoters(ClusterStatus status) {
        return status.live().stream()
                .map(NodeRecord::address)
                .filter(node -> !status.voters().contains(node))
                .toList();
    }

    private static void succeed(List<String> command, List<String> program, String last) {
        List<String> words = new ArrayList<>();
        Stream.of(command, program, List.of(last)).forEach(words::addAll);
        Invocation done = Invocation.of(words.toArray());
        assertThat(done.exitCode()).as(done.err()).isZero();
    }
}
