package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import idem.cluster.client.ClusterClient;
import idem.cluster.local.LocalCluster;
import idem.cluster.local.NodeOptions;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A run that skips objects loses a node that holds no tape, and so goes on with its smaller plan. */
class RecoveredSmallerPlanTest {
    @TempDir
    Path folder;

    @Test
    @Timeout(600)
    void itEndsWithTheReceiptOfTheReference() throws Exception {
        Path jar = folder.resolve("refinery.jar");
        Jars.pack(Path.of("target/test-classes"), "idem/samples/Refinery", jar);
        try (LocalCluster cluster = LocalCluster.start(
                        3, NodeOptions.sharing(3).withHeapMiB(256).withCores(1));
                ClusterClient client = ClusterClient.connect(cluster.config())) {
            drain(cluster, 1, 2);
            idem(cluster, "submit", jar);
            drain(cluster, 0, 2);

            idem(cluster, "submit", jar, "--set=rounds=100", "--reuse=1", "--detach");
            while (client.results(2).size() < 3) {
                Thread.sleep(20);
            }
            cluster.node(1).kill();
            idem(cluster, "cluster", "drain", "--undo", cluster.node(2).address());
            JsonObject summary = idem(cluster, "wait", 2);

            assertThat(summary.get("recoveries").getAsInt()).as("%s", summary).isPositive();
            assertThat(summary.getAsJsonObject("reuse")
                            .getAsJsonObject("skipping")
                            .get("skipped")
                            .getAsInt())
                    .as("%s", summary)
                    .isOne();
            assertThat(summary.get("receipt"))
                    .isNotNull()
                    .isEqualTo(json("reference", jar, "--set=rounds=100", "--out", folder.resolve("out"))
                            .get("receipt"));
        }
    }

    /** Leaves only the third of the nodes to run objects. */
    private static void drain(LocalCluster cluster, int one, int other) {
        idem(
                cluster,
                "cluster",
                "drain",
                "--undo",
                cluster.node(3 - one - other).address());
        IntStream.of(one, other)
                .forEach(node -> idem(
                        cluster,
                        "cluster",
                        "drain",
                        "--no-wait",
                        cluster.node(node).address()));
    }

    private static JsonObject idem(LocalCluster cluster, Object... arguments) {
        return json(Stream.concat(Stream.of(arguments), Stream.of("--cluster", cluster.folder()))
                .toArray());
    }

    private static JsonObject json(Object... arguments) {
        Invocation done = Invocation.of(
                Stream.concat(Stream.of(arguments), Stream.of("--json")).toArray());
        assertThat(done.exitCode()).as(done.toString()).isZero();
        return JsonParser.parseString(done.out().lines().toList().getLast()).getAsJsonObject();
    }
}
