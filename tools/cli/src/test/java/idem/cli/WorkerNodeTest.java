package idem.cli;

import static idem.cli.JammedCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.bugs.OpenBug;
import idem.cli.command.ExitCode;
import idem.cluster.client.ClusterClient;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.NodeState;
import idem.cluster.store.Folders;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.FoundingPermit;
import idem.cluster.transport.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Real processes of {@code idem node}, as they are started on rented machines. */
@Timeout(240)
class WorkerNodeTest {
    @TempDir
    Path folder;

    private final List<Process> processes = new ArrayList<>();
    private List<Address> nodes;
    private Path cluster;
    private ClusterConfig config;

    @BeforeEach
    void describeAClusterOfOne() throws IOException {
        nodes = FreePorts.onLoopback(2);
        cluster = folder.resolve("cluster");
        config = ClusterConfig.create(cluster, nodes.subList(0, 1), false);
    }

    @AfterEach
    void stop() throws InterruptedException {
        for (Process process : processes) {
            process.destroyForcibly().waitFor();
        }
    }

    @Test
    void aWorkerThatGetsSigtermHandsItsShardsOverAndIsForgotten() throws Exception {
        start(0, "--found");
        Process worker = start(1, "--role=worker", "--zone=b", "--grace=120");
        try (ClusterClient client = ClusterClient.connect(config, Duration.ofMinutes(2))) {
            eventually(() -> assertThat(client.status().live()).hasSize(2));
            Invocation submitted = Invocation.of(
                    "submit",
                    "stencil",
                    "--set=width=4",
                    "--set=height=4",
                    "--set=steps=100000000",
                    "--set=report_every=1000000",
                    "--detach",
                    "--cluster=" + cluster);
            assertThat(submitted.exitCode()).as(submitted.err()).isZero();
            NodeRecord joined = client.status().live().stream()
                    .filter(node -> !node.isServer())
                    .findAny()
                    .orElseThrow();
            eventually(() -> assertThat(client.numbered(1).owners()).contains(joined.node()));
            assertThat(joined.who().zone()).isEqualTo("b");
            assertThat(client.status().voters()).containsExactly(nodes.getFirst());
            int recoveries = client.numbered(1).recoveries();

            worker.destroy();
            worker.waitFor();

            assertThat(folder.resolve("log-1")).content().contains("nothing more to hand over");
            eventually(() -> assertThat(client.status().nodes())
                    .anyMatch(node -> node.disk() == joined.disk() && node.standing() == NodeState.FORGOTTEN));
            assertThat(client.numbered(1).recoveries()).isEqualTo(recoveries);
        }
    }

    @ParameterizedTest
    @CsvSource({"remove, REMOVED", "drain, LIVE"})
    void whatIsDoneToAForgottenWorkerHoldsWhenItReturns(String command, NodeState expected) throws Exception {
        start(0, "--found");
        Process worker = start(1, "--role=worker");
        try (ClusterClient client = ClusterClient.connect(config, Duration.ofMinutes(2))) {
            eventually(() -> assertThat(client.status().live()).hasSize(2));
            worker.destroy();
            worker.waitFor();
            eventually(() -> assertThat(workerIn(client).standing()).isEqualTo(NodeState.FORGOTTEN));

            Invocation done = Invocation.of("cluster", command, nodes.get(1), "--cluster=" + cluster);
            assertThat(done.exitCode()).as(done.err()).isZero();
            Process again = start(1, "--role=worker");

            eventually(
                    () -> assertThat(!again.isAlive() || client.status().live().size() == 2)
                            .isTrue());
            assertThat(workerIn(client))
                    .extracting(NodeRecord::standing, NodeRecord::draining)
                    .containsExactly(expected, true);
        }
    }

    @Test
    void foundThatIsLeftOnBeginsNoSecondClusterOnAnEmptyDisk() throws Exception {
        Process founder = start(0, "--found");
        try (ClusterClient client = ClusterClient.connect(config, Duration.ofMinutes(2))) {
            eventually(() -> assertThat(client.status().live()).hasSize(1));
        }
        Invocation saved = Invocation.of("submit", "hello", "--out", folder.resolve("out"), "--cluster=" + cluster);
        assertThat(saved.exitCode()).as(saved.err()).isZero();
        founder.destroyForcibly().waitFor();
        Folders.delete(folder.resolve("data-0"));

        start(0, "--found");

        eventually(() -> assertThat(folder.resolve("data-0/index")).exists());
        assertThatThrownBy(() -> {
                    try (ClusterClient client = ClusterClient.connect(config, Duration.ofSeconds(10))) {
                        var _ = client.status();
                    }
                })
                .hasMessageContaining("recover");
        assertThat(folder.resolve("log-0")).content().contains("--found is passed over");
    }

    @Test
    void aClientThatKnewTheClusterNoticesASecondFoundingWhileThePermitLasts() throws Exception {
        loseTheFounderWithItsState();
        startAgainWithFound();
        // Any sooner, a command might fail only because the node is slow to start.
        eventually(() -> assertThat(folder.resolve("log-0")).content().contains("joined as node"));

        Invocation submit = Invocation.of("submit", "hello", "--detach", "--cluster=" + cluster);
        assertThat(submit.exitCode()).isNotZero();
        assertThat(submit.err()).contains("is behind what this client has seen");
        assertThat(Invocation.of("cluster", "permit", "--cluster=" + cluster).err())
                .contains("has already begun");

        assertThat(Invocation.of("cluster", "recover", "--cluster=" + cluster).exitCode())
                .isZero();
        assertThat(Invocation.of("runs", "--cluster=" + cluster).exitCode()).isZero();
    }

    @Test
    @OpenBug(name = "restored-cluster-serves-a-new-client", symptom = "the exit code of status")
    void soDoesOneThatNeverReachedIt() throws Exception {
        loseTheFounderWithItsState();
        Backups.becomeANewClient(cluster);
        startAgainWithFound();
        eventually(() -> assertThat(folder.resolve("log-0")).content().contains("joined as node"));

        Invocation status = Invocation.of("status", "--cluster=" + cluster);
        assertThat(status.exitCode())
                .as("the exit code of status, which said %s", status.out())
                .isNotZero();
    }

    @Test
    void onceThePermitHasEndedThereIsNoSecondFoundingForAnyClient() throws Exception {
        loseTheFounderWithItsState();
        Backups.becomeANewClient(cluster);
        letThePermitEnd();
        startAgainWithFound();

        Invocation status = Invocation.of("status", "--cluster=" + cluster);
        assertThat(status.exitCode())
                .as("the exit code of status, which said %s", status.out())
                .isNotZero();
        assertThat(status.err()).contains("no leader answered", "is up");
    }

    @Test
    void aClusterThatHasNeverRunBeginsOnceItsPermitIsRenewed() throws Exception {
        letThePermitEnd();
        Process late = start(0, "--found");
        eventually(() -> assertThat(folder.resolve("log-0")).content().contains("idem cluster permit", "listening on"));
        late.destroyForcibly().waitFor();

        assertThat(Invocation.of("cluster", "permit", "--cluster=" + cluster).exitCode())
                .isZero();
        start(0, "--found");

        try (ClusterClient client = ClusterClient.connect(config, Duration.ofMinutes(2))) {
            eventually(() -> assertThat(client.status().live()).hasSize(1));
        }
    }

    private void letThePermitEnd() throws IOException {
        FoundingPermit.grant(
                cluster, Instant.now().minus(FoundingPermit.LIFETIME).minusSeconds(1));
    }

    private void loseTheFounderWithItsState() throws Exception {
        Path state = folder.resolve("state");
        Process founder = start(0, "--found", "--state=" + state);
        try (ClusterClient client = ClusterClient.connect(config, Duration.ofMinutes(2))) {
            eventually(() -> assertThat(client.status().live()).hasSize(1));
        }
        assertThat(Invocation.of("submit", "hello", "--out", folder.resolve("out"), "--cluster=" + cluster)
                        .exitCode())
                .isZero();
        founder.destroyForcibly().waitFor();
        Folders.delete(folder.resolve("data-0"));
        Folders.delete(state);
        // Only the submitter's copy of the cluster's folder has this file.
        Files.delete(cluster.resolve("submitted"));
        Files.delete(folder.resolve("log-0"));
    }

    private void startAgainWithFound() throws Exception {
        start(0, "--found", "--state=" + folder.resolve("state"));
        eventually(() -> assertThat(folder.resolve("log-0")).content().contains("listening on"));
    }

    @Test
    void aProgramIsCutForTheCoresThatAreYetToCome() throws Exception {
        start(0, "--found");
        try (ClusterClient client = ClusterClient.connect(config, Duration.ofMinutes(2))) {
            eventually(() -> assertThat(client.status().live()).hasSize(1));

            assertThat(shardsFor(64, client)).isGreaterThanOrEqualTo(64);
            assertThat(shardsFor(0, client)).isLessThan(64);
        }
    }

    @Test
    void nodesWithAFolderForTheirStateWriteNothingBesideTheirCredentials() throws Exception {
        Path state = folder.resolve("volume/state");
        start(0, "--found", "--state=" + state);
        start(1, "--state=" + folder.resolve("other"));

        try (ClusterClient client = ClusterClient.connect(config, Duration.ofMinutes(2))) {
            eventually(() -> assertThat(client.status().voters()).hasSize(2));
        }

        eventually(() -> assertThat(state)
                .isDirectoryContaining("glob:**/partner-*")
                .isDirectoryContaining("glob:**/known-nodes"));
        assertThat(cluster.toFile().list()).containsExactly("cluster.properties");
    }

    @ParameterizedTest
    @CsvSource({
        "--role=voter, server or worker",
        "--role=worker, leave out --found",
        "--grace=-1, 0 or more",
        "--state=DATA/state, inside --data"
    })
    void aBadOptionIsNamed(String option, String advice) throws Exception {
        Process node = start(
                0, "--found", option.replace("DATA", folder.resolve("data-0").toString()));

        assertThat(node.waitFor()).isEqualTo(ExitCode.BAD_USAGE_OR_INPUT);
        assertThat(folder.resolve("log-0")).content().contains(advice);
    }

    private static NodeRecord workerIn(ClusterClient client) {
        return client.status().nodes().stream()
                .filter(node -> !node.isServer())
                .findAny()
                .orElseThrow();
    }

    private int shardsFor(int cores, ClusterClient client) throws InterruptedException {
        Invocation submitted = Invocation.of(
                "submit",
                "stencil",
                "--set=width=30",
                "--set=height=30",
                "--set=steps=100000000",
                "--set=report_every=1000000",
                "--cores=" + cores,
                "--detach",
                "--cluster=" + cluster);
        assertThat(submitted.exitCode()).as(submitted.err()).isZero();
        long run = Long.parseLong(submitted.out().strip());
        eventually(() -> assertThat(client.numbered(run).owners()).isNotEmpty());
        int shards = client.numbered(run).owners().size();
        assertThat(Invocation.of("cancel", run, "--cluster=" + cluster).exitCode())
                .isZero();
        return shards;
    }

    private Process start(int index, String... options) throws IOException {
        Stream<String> usual = Stream.of(
                "--cluster=" + cluster,
                "--address=" + nodes.get(index),
                "--data=" + folder.resolve("data-" + index),
                "--cores=1",
                "--machine=m" + index);
        processes.add(NodeProcess.start(
                ":",
                folder.resolve("log-" + index),
                Stream.concat(usual, Stream.of(options)).toArray(String[]::new)));
        return processes.getLast();
    }
}
