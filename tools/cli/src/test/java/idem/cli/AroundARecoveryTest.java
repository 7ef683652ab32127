package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.cli.dashboard.DashboardRoutes;
import idem.cli.dashboard.Lookout;
import idem.cli.dashboard.Response;
import idem.cluster.client.ClusterClient;
import idem.cluster.client.ClusterException;
import idem.cluster.index.ResultIndex;
import idem.cluster.ledger.RunListing;
import idem.cluster.node.Node;
import idem.cluster.node.NodeRunner;
import idem.cluster.node.NodeSettings;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.RunStatus;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.FreePorts;
import idem.cluster.transport.Transport;
import idem.engine.ports.BlobRef;
import idem.engine.run.SavedResult;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the commands say just before a recovery, and after it. */
@Timeout(240)
class AroundARecoveryTest {
    @TempDir
    Path folder;

    private final List<NodeRunner> nodes = new ArrayList<>();

    @AfterEach
    void stopNodes() throws IOException {
        for (NodeRunner node : nodes) {
            node.close();
        }
    }

    @Test
    void aDiskThatIsDownIsNotRemovedWhileTheClusterHasForgottenARun() throws Exception {
        List<Address> addresses = FreePorts.onLoopback(3);
        ClusterConfig config = found(addresses);
        Address down = addresses.getLast();
        nodes.getLast().close();
        try (ClusterClient client = ClusterClient.connect(config)) {
            while (client.status().live().size() > 2) {
                Thread.sleep(50);
            }
        }
        forgetARun();

        for (String command : List.of("drain", "remove")) {
            Invocation refused = Invocation.of("cluster", command, down, "--cluster", cluster());
            assertThat(refused.exitCode()).as(command).isOne();
            assertThat(refused.err()).contains("has forgotten", "--lost");
        }
        assertThat(Invocation.of("cluster", "remove", down, "--lost", "--cluster", cluster())
                        .exitCode())
                .isZero();
    }

    @Test
    void aRecoveryReportsThoughItCannotNoteWhatWasLost() throws Exception {
        found(FreePorts.onLoopback(1));
        forgetARun();
        Files.createDirectories(cluster().resolve("submitted.draft/in-the-way"));

        Invocation recovered = Invocation.of("cluster", "recover", "--cluster", cluster());

        assertThat(recovered.exitCode()).as(recovered.err()).isZero();
        assertThat(recovered.out()).contains("was submitted from here");
        assertThat(recovered.err()).contains("could not note the recovery");
    }

    @Test
    void theResultsOfARunWhoseEndNoDiskShowsAreNotPassedOffAsAllOfThem() throws Exception {
        Path data = folder.resolve("data");
        List<Address> address = FreePorts.onLoopback(1);
        Node.format(ClusterConfig.onLoopback(address), address.getFirst(), data);
        new ResultIndex(data.resolve("index"))
                .keep(List.of(new RunListing(1, "cut", null, null, List.of(), List.of())));

        Invocation read = Invocation.of("results", 1, "--data", data, "--out", folder.resolve("out"));

        assertThat(read.exitCode()).as(read.err()).isOne();
        assertThat(read.err()).contains("may not be all of its results");
        assertThat(Invocation.of("results", 1, "--data", data).exitCode()).isZero();
    }

    /** The disk missed a recovery, or both it and the voters have had one since they parted. */
    @Test
    void noCommandAnswersForARunOfWhichALiveDiskKnowsBetter() throws Exception {
        ClusterConfig config = found(FreePorts.onLoopback(1));
        try (ClusterClient client = ClusterClient.connect(config)) {
            List<RunStatus> runs = meetADiskThatKnowsBetter(config, client);

            for (List<String> name :
                    List.of(List.of("1"), List.of("2"), List.of("4"), List.of("last"), List.<String>of())) {
                Invocation refused =
                        Invocation.of(Stream.concat(Stream.of("results", "--cluster", cluster()), name.stream())
                                .toArray());
                assertThat(refused.exitCode()).as("results of %s", name).isOne();
                assertThat(refused.err().lines().toList().getLast())
                        .startsWith("idem: ")
                        .contains("idem cluster recover");
            }
            for (String name : List.of("3", runs.getFirst().identity())) {
                assertThat(Invocation.of("results", name, "--cluster", cluster())
                                .exitCode())
                        .isZero();
            }
            assertThat(Invocation.of("cancel", 1, "--cluster", cluster()).exitCode())
                    .isOne();
            assertThat(Invocation.of("status", "--cluster", cluster()).exitCode())
                    .isZero();
            assertThat(Invocation.of("cluster", "recover", "--cluster", cluster())
                            .exitCode())
                    .isZero();
            assertThat(Invocation.of("results", 2, "--cluster", cluster()).out())
                    .contains("later");
            assertThat(Invocation.of("results", "last", "--cluster", cluster()).exitCode())
                    .isZero();
        }
    }

    @Test
    void norDoesARetryOrACommandThatPassesItsResultsOn() throws Exception {
        ClusterConfig config = found(FreePorts.onLoopback(1));
        try (ClusterClient client = ClusterClient.connect(config)) {
            var _ = meetADiskThatKnowsBetter(config, client);
        }
        Path archive = Files.createDirectory(folder.resolve("archive"));

        assertThat(List.of(
                        Invocation.of("wait", 2, "--cluster", cluster()),
                        Invocation.of(
                                "submit", "hello", "--key=2", "--out", folder.resolve("out"), "--cluster", cluster()),
                        Invocation.of("submit", "hello", "--input-from=2", "--cluster", cluster()),
                        Invocation.of("archive", 2, "--archive", archive, "--cluster", cluster())))
                .allSatisfy(refused -> {
                    assertThat(refused.exitCode()).isOne();
                    assertThat(refused.err()).contains("a disk knows more of run 2");
                });
    }

    @Test
    void norDoesTheJavaClient() throws Exception {
        ClusterConfig config = found(FreePorts.onLoopback(1));
        try (ClusterClient client = ClusterClient.connect(config)) {
            String first = meetADiskThatKnowsBetter(config, client).getFirst().identity();

            for (long run : List.of(1, 2, 4)) {
                assertRefused(() -> client.results(run));
                assertRefused(() -> client.watch(run, 0, Duration.ZERO));
                assertRefused(() -> client.await(run, _ -> {}, _ -> {}));
            }
            assertRefused(() -> client.cancel(1));
            assertRefused(() -> client.trace(1));
            assertThat(client.results(3)).isNotEmpty();
            assertThat(client.await(1, first, _ -> {}, _ -> {}).identity()).isEqualTo(first);
            assertThatThrownBy(() -> client.results(5)).hasMessageStartingWith("there is no run");

            assertThat(Invocation.of("cluster", "recover", "--cluster", cluster())
                            .exitCode())
                    .isZero();
            assertThat(client.results(2)).extracting(SavedResult::name).contains("later");
        }
    }

    @Test
    void norDoesTheDashboard() throws Exception {
        ClusterConfig config = found(FreePorts.onLoopback(1));
        try (ClusterClient client = ClusterClient.connect(config)) {
            String first = meetADiskThatKnowsBetter(config, client).getFirst().identity();
            String result = "/results/" + client.results(3).getFirst().name();
            try (Lookout lookout = new Lookout(client, Duration.ofMinutes(1))) {
                var routes = new DashboardRoutes(client, lookout, cluster());

                for (String path : List.of("1", "1" + result, "2", "2/results/later", "4", "last")) {
                    Response refusal = routes.apply("/runs/" + path);
                    assertThat(refusal.status()).as(path).isEqualTo(HttpURLConnection.HTTP_CONFLICT);
                    assertThat(text(refusal)).contains("idem cluster recover");
                }
                for (String path : List.of(first, first + result, "2" + result, "3")) {
                    assertThat(routes.apply("/runs/" + path).status()).as(path).isEqualTo(HttpURLConnection.HTTP_OK);
                }
                assertThat(text(routes.apply("/runs/" + first))).contains("\"number_in_doubt\":true");
                assertThat(text(routes.apply("/status"))).contains("has forgotten 2 of its runs");
                assertThat(text(routes.apply("/metrics"))).contains("idem_control_stale 1.0");
            }
        }
    }

    @Test
    void theDashboardHeedsTheRunsThatWereSubmittedWithItsFolder() throws Exception {
        ClusterConfig config = found(FreePorts.onLoopback(1));
        try (ClusterClient client = ClusterClient.connect(config);
                Lookout lookout = new Lookout(client, Duration.ofMinutes(1))) {
            var routes = new DashboardRoutes(client, lookout, cluster());
            assertThat(Invocation.of("submit", "hello", "--cluster", cluster()).exitCode())
                    .isZero();
            assertThat(text(routes.apply("/metrics"))).contains("idem_control_stale 0.0");

            forgetARun();

            assertThat(text(routes.apply("/metrics"))).contains("idem_control_stale 1.0");
            assertThat(text(routes.apply("/runs/1"))).contains("more than one run has had the number 1");
        }
    }

    @Test
    void anEarlierRunDoesNotPassForALatestOneThatOnlyTheFolderKnows() throws Exception {
        found(FreePorts.onLoopback(1));
        assertThat(Invocation.of("submit", "hello", "--cluster", cluster()).exitCode())
                .isZero();
        Files.writeString(cluster().resolve("submitted"), "2 " + UUID.randomUUID() + "\n", StandardOpenOption.APPEND);

        for (String command : List.of("results", "cancel", "trace")) {
            Invocation refused = Invocation.of(command, "--cluster", cluster());
            assertThat(refused.exitCode()).as(command).isOne();
            assertThat(refused.err()).contains("the latest run may be run 2");
        }
        assertThat(Invocation.of("status", "--cluster", cluster()).exitCode()).isZero();
        assertThat(Invocation.of("results", 1, "--cluster", cluster()).exitCode())
                .isZero();
        assertThat(Invocation.of("submit", "hello", "--cluster", cluster()).exitCode())
                .isZero();
        assertThat(Invocation.of("results", "--cluster", cluster()).out()).contains("run 3");
    }

    @Test
    void theDashboardMarksAResultThatIsUnconfirmed() throws Exception {
        ClusterConfig config = found(FreePorts.onLoopback(1));
        var result = new SavedResult("last", new BlobRef("0".repeat(64), 1, List.of()));
        var restore = new Request.Restore(new RunListing(1, "cut", null, null, List.of(), List.of(result)));
        try (Transport transport = Transport.client(config);
                ClusterClient client = ClusterClient.connect(config)) {
            new Calls(transport)
                    .send(config.founders().getFirst(), restore, Duration.ofMinutes(1))
                    .join();
            try (Lookout lookout = new Lookout(client, Duration.ofSeconds(1))) {
                assertThat(new DashboardRoutes(client, lookout, cluster())
                                .apply("/runs/1")
                                .body())
                        .asString(StandardCharsets.UTF_8)
                        .contains("\"state\":\"unconfirmed\"");
            }
        }
    }

    /** Returns the cluster's three runs. The disk has another first one, more of the second, and a fourth. */
    private List<RunStatus> meetADiskThatKnowsBetter(ClusterConfig config, ClusterClient client) throws Exception {
        Path elsewhere = Files.createDirectory(folder.resolve("elsewhere"));
        Files.copy(cluster().resolve("cluster.properties"), elsewhere.resolve("cluster.properties"));
        for (int run = 1; run <= 3; run++) {
            assertThat(Invocation.of("submit", "hello", "--key", run, "--cluster", elsewhere)
                            .exitCode())
                    .isZero();
        }
        List<RunStatus> runs = client.status().runs();
        List<SavedResult> more = new ArrayList<>(client.results(2));
        more.add(new SavedResult("later", more.getFirst().firstChunk()));
        Address address = FreePorts.onLoopback(1).getFirst();
        Path data = folder.resolve("returned");
        Node.format(config, address, data);
        new ResultIndex(data.resolve("index"))
                .keep(List.of(
                        new RunListing(1, "first", null, null, List.of(), List.of()),
                        new RunListing(2, runs.get(1).identity(), null, null, more, List.of()),
                        new RunListing(4, "last", null, null, List.of(), List.of())));
        nodes.add(NodeRunner.start(new NodeSettings(config, address, "returned", data, 1, false, false)));
        while (client.status().forgotten().isEmpty()) {
            Thread.sleep(50);
        }
        return runs;
    }

    private static void assertRefused(ThrowingCallable call) {
        assertThatThrownBy(call).isInstanceOf(ClusterException.class).hasMessageContaining("idem cluster recover");
    }

    private static String text(Response response) {
        return new String(response.body(), StandardCharsets.UTF_8);
    }

    private ClusterConfig found(List<Address> addresses) throws Exception {
        ClusterConfig config = ClusterConfig.create(cluster(), addresses, false);
        for (Address address : addresses) {
            Path data = folder.resolve("data-" + address.port());
            Node.format(config, address, data);
            nodes.add(NodeRunner.start(new NodeSettings(config, address, address.toString(), data, 1, false, false)));
        }
        try (ClusterClient client = ClusterClient.connect(config)) {
            client.awaitMembers(addresses.size());
        }
        return config;
    }

    private void forgetARun() throws IOException {
        Files.writeString(cluster().resolve("submitted"), "1 " + UUID.randomUUID() + "\n");
    }

    private Path cluster() {
        return folder.resolve("cluster");
    }
}
