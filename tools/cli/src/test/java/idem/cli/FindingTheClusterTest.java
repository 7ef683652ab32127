package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.bugs.OpenBug;
import idem.cli.command.ExitCode;
import idem.cluster.client.ClusterClient;
import idem.cluster.client.KnownNodes;
import idem.cluster.node.Node;
import idem.cluster.node.NodeRunner;
import idem.cluster.node.NodeSettings;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.store.Folders;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.FreePorts;
import idem.cluster.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The founders' addresses are dead, or have passed to somebody else. */
@Timeout(240)
class FindingTheClusterTest {
    @TempDir
    Path folder;

    private final Map<Address, NodeRunner> nodes = new LinkedHashMap<>();

    @AfterEach
    void stopNodes() throws IOException {
        for (NodeRunner node : nodes.values()) {
            node.close();
        }
    }

    @Test
    void aGrownClusterIsFoundWithoutItsFounder() throws Exception {
        List<Address> addresses = FreePorts.onLoopback(3);
        ClusterConfig config = ClusterConfig.create(cluster(), addresses.subList(0, 1), false);
        start(config, addresses, status -> status.settled() && status.voters().size() == 3);
        assertThat(Invocation.of("status", "--cluster", cluster()).exitCode()).isZero();

        nodes.get(addresses.getFirst()).close();
        Invocation submit = Invocation.of("submit", "hello", "--cluster", cluster());
        assertThat(submit.exitCode()).as(submit.err()).isZero();
    }

    @Test
    void itIsFoundByCommandsAndNewNodesThoughNoCommandSawItGrow() throws Exception {
        List<Address> addresses = FreePorts.onLoopback(4);
        ClusterConfig config = ClusterConfig.create(cluster(), addresses.subList(0, 1), false);
        start(
                config,
                addresses.subList(0, 3),
                status -> status.settled() && status.voters().size() == 3);
        while (new KnownNodes(cluster(), config).all().size() < 2) {
            Thread.sleep(50);
        }
        nodes.get(addresses.getFirst()).close();

        Invocation submit = Invocation.of("submit", "hello", "--cluster", cluster());
        assertThat(submit.exitCode()).as(submit.err()).isZero();
        Address late = addresses.getLast();
        nodes.put(late, NodeRunner.start(new NodeSettings(config, late, "late", data(late), 1, false, false)));
        while (!nodes.get(late).hasEverJoined()) {
            Thread.sleep(50);
        }
    }

    /** Its own copy of the folder hears nothing from the nodes. */
    @Test
    void aWaitingCommandFollowsItAsItsNodesAreReplaced() throws Exception {
        List<Address> addresses = FreePorts.onLoopback(4);
        Address founder = addresses.getFirst();
        ClusterConfig config = ClusterConfig.create(cluster(), List.of(founder), false);
        Path copy = folder.resolve("copy");
        Folders.copy(cluster(), copy);
        start(config, List.of(founder), ClusterStatus::settled);
        var waiting = CompletableFuture.supplyAsync(
                () -> Invocation.of("submit", "rally", "--set", "rounds=1000000000", "--cluster", copy),
                Thread.ofPlatform().daemon()::start);
        while (!Files.exists(copy.resolve("submitted"))) {
            Thread.sleep(50);
        }
        Thread.sleep(1000);

        start(
                config,
                addresses.subList(1, 4),
                status -> status.settled() && status.voters().size() >= 3);
        Thread.sleep(2000);
        nodes.get(founder).close();
        Invocation cancel = Invocation.of("cancel", "--cluster", cluster());

        assertThat(cancel.exitCode()).as(cancel.err()).isZero();
        assertThat(waiting.get(60, TimeUnit.SECONDS).err()).contains("was cancelled");
    }

    /** A folder in the file's place keeps even root from writing it. */
    @Test
    void itIsFoundByAClientThatSawItGrownButMayNotWriteToItsFolder() throws Exception {
        List<Address> addresses = FreePorts.onLoopback(3);
        ClusterConfig config = ClusterConfig.create(cluster(), addresses.subList(0, 1), false);
        Path copy = folder.resolve("copy");
        Folders.copy(cluster(), copy);
        Files.createDirectory(copy.resolve("known-nodes"));
        start(config, addresses, status -> status.settled() && status.voters().size() == 3);
        String home = System.setProperty("user.home", folder.toString());
        try {
            assertThat(Invocation.of("status", "--cluster", copy).exitCode()).isZero();
            nodes.get(addresses.getFirst()).close();

            Invocation submit = Invocation.of("submit", "hello", "--cluster", copy);

            assertThat(submit.exitCode()).as(submit.err()).isZero();
        } finally {
            System.setProperty("user.home", home);
        }
    }

    @Test
    void itIsFoundWithAFolderThatWasIssuedAfterItGrew() throws Exception {
        List<Address> addresses = FreePorts.onLoopback(3);
        ClusterConfig config = ClusterConfig.create(cluster(), addresses.subList(0, 1), true);
        start(config, addresses, status -> status.settled() && status.voters().size() == 3);
        Invocation issue =
                Invocation.of("cluster", "issue", "--cluster", cluster(), "--role=reader", "--out", folder, "ann");
        assertThat(issue.exitCode()).as(issue.err()).isZero();
        nodes.get(addresses.getFirst()).close();

        Invocation runs = Invocation.of("runs", "--cluster", folder.resolve("ann"));

        assertThat(runs.exitCode()).as(runs.err()).isZero();
    }

    /** Its copy of the folder names no address at which anybody listens. */
    @Test
    @OpenBug(name = "grown-cluster-unreachable-without-founder", symptom = "no node of the cluster answers")
    void itIsFoundWithACopyOfItsFolderFromBeforeItGrew() throws Exception {
        List<Address> addresses = FreePorts.onLoopback(3);
        ClusterConfig config = ClusterConfig.create(cluster(), addresses.subList(0, 1), false);
        Folders.copy(cluster(), folder.resolve("copy"));
        start(config, addresses, status -> status.settled() && status.voters().size() == 3);
        nodes.get(addresses.getFirst()).close();

        Invocation status = Invocation.of("status", "--cluster", folder.resolve("copy"));

        assertThat(status.exitCode()).as(status.err()).isZero();
    }

    @Test
    void aNodeThatHasBelongedIsNotStoppedForGoodByWhatItMeetsAtItsStart() throws Exception {
        List<Address> addresses = FreePorts.onLoopback(2);
        start(ClusterConfig.create(cluster(), addresses, false), addresses, ClusterStatus::settled);
        while (!nodes.values().stream().allMatch(NodeRunner::hasEverJoined)) {
            Thread.sleep(50);
        }
        stopNodes();

        Address taken = addresses.getLast();
        try (var _ = Transport.listen(ClusterConfig.onLoopback(List.of(taken)), taken, 1, false)) {
            Invocation blocked =
                    Invocation.of("node", "--cluster", cluster(), "--address", taken, "--data", data(taken));
            assertThat(blocked.exitCode()).as(blocked.err()).isEqualTo(ExitCode.RUN_FAILED);

            Path log = folder.resolve("log");
            Process node = startProcess(addresses.getFirst(), log);
            try {
                while (node.isAlive() && !Files.readString(log).contains("turned away")) {
                    Thread.sleep(50);
                }
                assertThat(Files.readString(log)).contains("waiting for the cluster all the same");
            } finally {
                node.destroyForcibly().waitFor();
            }
        }
    }

    private Process startProcess(Address address, Path log) throws IOException {
        return new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx256m",
                        "-XX:-OmitStackTraceInFastThrow",
                        "-cp",
                        System.getProperty("java.class.path"),
                        IdemCommand.class.getName(),
                        "node",
                        "--cluster=" + cluster(),
                        "--address=" + address,
                        "--data=" + data(address),
                        "--warm-up=0")
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
    }

    private void start(ClusterConfig config, List<Address> addresses, Predicate<ClusterStatus> ready) throws Exception {
        for (Address address : addresses) {
            if (config.founders().contains(address)) {
                Node.format(config, address, data(address));
            }
            nodes.put(
                    address,
                    NodeRunner.start(
                            new NodeSettings(config, address, address.toString(), data(address), 1, false, false)));
        }
        try (ClusterClient client = ClusterClient.connect(config)) {
            while (!ready.test(client.awaitMembers(addresses.size()))) {
                Thread.sleep(50);
            }
        }
    }

    private Path cluster() {
        return folder.resolve("cluster");
    }

    private Path data(Address address) {
        return folder.resolve("data-" + address.port());
    }
}
