package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.client.ClusterClient;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.Origin;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.transport.Address;
import idem.cluster.transport.Build;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.FreePorts;
import idem.engine.run.SavedResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Restarts node processes one by one on another build, while they run the main job. This process keeps the first build. */
@Timeout(400)
class RollingUpgradeTest {
    private static final int NODES = 3;

    /** Leaves the program's own code to the interpreter, so that the run outlasts the first build. */
    private static final List<String> SLOW = List.of(
            "-XX:CompileCommand=quiet", "-XX:CompileCommand=exclude,idem.examples.*::*", "-XX:TieredStopAtLevel=1");

    @TempDir
    Path folder;

    private final List<Address> addresses = FreePorts.onLoopback(NODES);
    private final Map<Address, Process> nodes = new HashMap<>();

    RollingUpgradeTest() throws IOException {}

    @AfterEach
    void stopTheNodes() throws InterruptedException {
        for (Process node : nodes.values()) {
            node.destroyForcibly().waitFor();
        }
    }

    @Test
    void theMainJobFinishesWithTheReferencesBytes() throws Exception {
        List<String> first = Stream.concat(SLOW.stream(), Stream.of("-cp", System.getProperty("java.class.path")))
                .toList();
        List<String> next = OtherBuild.jvmOptions(folder);
        ClusterConfig config = ClusterConfig.create(cluster(), addresses, false);
        for (Address address : addresses) {
            startNode(first, address, "--found");
        }
        try (ClusterClient client = ClusterClient.connect(config)) {
            awaitSettled(client, 0);
            CompletableFuture<Invocation> submit = CompletableFuture.supplyAsync(() -> Invocation.of(
                    "submit",
                    "catloss",
                    "--set=samples=400",
                    "--set=years_per_period=2",
                    "--cluster",
                    cluster(),
                    "--out",
                    folder.resolve("out")));
            await(client, status -> submit.isDone() || status.runs().stream().anyMatch(run -> run.results() > 0));

            // The first is killed, and the others hand their work over.
            Objects.requireNonNull(nodes.get(addresses.getFirst())).destroyForcibly();
            upgrade(0, next, client);
            assertThat(Invocation.of("status", "--cluster", cluster()).out())
                    .contains("2 of them have the build " + Build.id());
            assertThat(client.counters(1))
                    .hasSize(NODES)
                    .allSatisfy((node, counters) ->
                            assertThat(counters.containsKey("shards")).isEqualTo(isOld(node)));
            Process hello =
                    start(next, "hello", "submit", "hello", "--cluster", cluster(), "--out", folder.resolve("hello"));
            assertThat(hello.waitFor())
                    .as(Files.readString(folder.resolve("hello.log")))
                    .isZero();
            assertThat(folder.resolve("hello/hello.txt")).hasContent("Hello, world!");
            upgrade(1, next, client);
            upgrade(2, next, client);

            Invocation ended = awaitEnd(submit, client);
            assertThat(ended.exitCode()).as(ended.err()).isZero();
            Origin origin = client.numbered(1).origin();
            assertThat(origin.build()).isNotEqualTo(Build.describe());
            assertThat(origin.earlierBuilds())
                    .singleElement()
                    .matches(earlier -> earlier.build().equals(Build.describe()) && earlier.results() > 0);
        }

        Invocation verify = Invocation.of("verify", "catloss", "--fast", "--out", folder.resolve("out"));
        assertThat(verify.out()).as(verify.err()).startsWith("identical");
        Invocation late = Invocation.of("submit", "hello", "--cluster", cluster());
        assertThat(late.exitCode()).isNotZero();
        assertThat(late.err()).contains("no node has this client's build");
    }

    private void upgrade(int index, List<String> build, ClusterClient client) throws Exception {
        Process node = Objects.requireNonNull(nodes.get(addresses.get(index)));
        node.destroy();
        node.waitFor();
        SavedResult saved = client.results(1).getFirst();
        assertThat(client.fetch(saved)).as("a result, while a node is down").isNotEmpty();
        startNode(build, addresses.get(index));
        awaitSettled(client, index + 1);
    }

    /** When the test's time is up, this tells a slow job from one that hangs, and that from a client that does. */
    private Invocation awaitEnd(CompletableFuture<Invocation> submit, ClusterClient client) throws Exception {
        long startNs = System.nanoTime();
        try {
            return submit.get();
        } catch (InterruptedException timeIsUp) {
            for (Address address : addresses) {
                System.out.print(Files.readString(folder.resolve("node-" + address.port() + ".log")));
            }
            System.out.println(
                    Duration.ofNanos(System.nanoTime() - startNs) + " after the last upgrade: " + client.numbered(1));
            throw timeIsUp;
        }
    }

    private static void awaitSettled(ClusterClient client, int upgraded) throws InterruptedException {
        await(
                client,
                status -> status.settled()
                        && status.live().size() == NODES
                        && status.live().stream()
                                        .filter(RollingUpgradeTest::isOld)
                                        .count()
                                == NODES - upgraded);
    }

    private static void await(ClusterClient client, Predicate<ClusterStatus> condition) throws InterruptedException {
        while (!condition.test(client.status())) {
            Thread.sleep(100);
        }
    }

    private static boolean isOld(NodeRecord node) {
        return node.who().build().equals(Build.id());
    }

    private Path cluster() {
        return folder.resolve("cluster");
    }

    private void startNode(List<String> jvmOptions, Address address, String... more) throws IOException {
        String name = "node-" + address.port();
        Stream<Object> usual = Stream.of(
                "node",
                "--cluster",
                cluster(),
                "--address",
                address,
                "--data",
                folder.resolve(name),
                "--machine",
                name,
                "--cores=1",
                "--warm-up=0");
        nodes.put(
                address,
                start(jvmOptions, name, Stream.concat(usual, Stream.of(more)).toArray()));
    }

    private Process start(List<String> jvmOptions, String name, Object... arguments) throws IOException {
        return OtherBuild.start(jvmOptions, folder.resolve(name + ".log"), arguments);
    }
}
