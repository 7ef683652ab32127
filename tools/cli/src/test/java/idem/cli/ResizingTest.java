package idem.cli;

import static idem.cli.JammedCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cli.command.ExitCode;
import idem.cluster.client.ClusterClient;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.protocol.RunStatus;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.FaultInjection;
import idem.cluster.transport.Faults;
import idem.cluster.transport.Transport;
import idem.engine.run.Phase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Adds, drains and removes node processes during a run. Every lap of the convoy crosses the network, so a delay on
 * the links keeps the run going on any machine, until the test lifts it.
 */
@Timeout(300)
class ResizingTest {
    private static final List<Object> SLOW_SMALL_NODES = List.of("--heap", "128m", "--cores", 1, "--delay", 20);

    @TempDir
    Path folder;

    @AfterEach
    void stopNodes() {
        succeed("cluster", "down");
    }

    @Test
    void aRunThatOutlivesMostOfItsNodesGivesTheReferencesBytes() throws Exception {
        Path input = Files.createDirectory(folder.resolve("input"));
        Path jar = folder.resolve("convoy.jar");
        Jars.pack(Path.of("target/test-classes"), "com/example/convoy/", jar);
        start("up", 3);
        ClusterConfig config = ClusterConfig.load(folder.resolve("cluster"));
        try (ClusterClient client = ClusterClient.connect(config)) {
            succeed("submit", jar, "--input", input, "--detach");
            eventually(() -> assertThat(run(client).results()).isPositive());
            NodeRecord first = nodeAt(client, client.status().leader().address());
            NodeRecord second = client.status().live().stream()
                    .filter(node -> !node.equals(first))
                    .findFirst()
                    .orElseThrow();
            assertThat(run(client).owners()).contains(first.node());

            start("add", 2);
            assertThat(client.status().live()).hasSize(5);

            assertThat(succeed("cluster", "drain", first.address(), second.address()))
                    .contains("is drained");
            assertThat(run(client).owners()).isNotEmpty().doesNotContain(first.node(), second.node());
            assertThat(client.results(1))
                    .allSatisfy(result -> assertThat(result.firstChunk().holders())
                            .filteredOn(disk -> disk != first.disk() && disk != second.disk())
                            .hasSizeGreaterThan(1));

            succeed("cluster", "remove", first.address(), second.address());
            List<Address> left =
                    client.status().live().stream().map(NodeRecord::address).toList();
            assertThat(left).hasSize(3).doesNotContain(first.address(), second.address());
            assertThat(client.status().voters()).isSubsetOf(left);
            assertThat(run(client).phase()).isEqualTo(Phase.RUNNING);
            assertRefused("no live node to take over", "drain", left.get(0), left.get(1), left.get(2));
            assertRefused("no node is at", "remove", "127.0.0.1:1");

            liftDelays(config, left);
            assertThat(client.await(1, _ -> {}, _ -> {}).phase()).isEqualTo(Phase.FINISHED);
        }
        assertThat(succeed("cluster", "down")).contains("stopped: 3");
        assertThat(succeed("cluster", "up", "--heap", "128m", "--cores", 1)).contains("nodes: 3");
        succeed("results", "--out", folder.resolve("actual"));

        Invocation reference =
                Invocation.of("reference", jar, "--input", input, "--out", folder.resolve("expected"), "--json");
        assertThat(reference.out()).contains(succeed("status", 1).replaceAll("(?s).*receipt: (\\w{64}).*", "$1"));
        String[] names = folder.resolve("expected").toFile().list();
        assertThat(folder.resolve("actual").toFile().list()).isNotEmpty().containsExactlyInAnyOrder(names);
        for (String name : names) {
            assertThat(folder.resolve("actual").resolve(name))
                    .hasSameBinaryContentAs(folder.resolve("expected").resolve(name));
        }
    }

    private static RunStatus run(ClusterClient client) {
        return client.watch(1, 0, Duration.ZERO).status();
    }

    private static NodeRecord nodeAt(ClusterClient client, Address address) {
        return client.status().live().stream()
                .filter(node -> node.address().equals(address))
                .findAny()
                .orElseThrow();
    }

    private static void liftDelays(ClusterConfig config, List<Address> nodes) throws IOException {
        try (Transport transport = Transport.client(config)) {
            nodes.forEach(
                    node -> FaultInjection.set(transport, node, Faults.NONE).join());
        }
    }

    private void start(String verb, int nodes) {
        succeed(Stream.concat(Stream.of("cluster", verb, "--nodes", nodes), SLOW_SMALL_NODES.stream())
                .toArray());
    }

    private void assertRefused(String words, Object... arguments) {
        Invocation invocation =
                invoke(Stream.concat(Stream.of("cluster"), Stream.of(arguments)).toArray());
        assertThat(invocation.err()).contains(words).hasLineCount(1);
        assertThat(invocation.exitCode()).isEqualTo(ExitCode.BAD_USAGE_OR_INPUT);
    }

    private String succeed(Object... arguments) {
        Invocation invocation = invoke(arguments);
        assertThat(invocation.exitCode()).as(invocation.err()).isZero();
        return invocation.out();
    }

    private Invocation invoke(Object... arguments) {
        return Invocation.of(Stream.concat(Stream.of(arguments), Stream.of("--cluster", folder.resolve("cluster")))
                .toArray());
    }
}
