package idem.cli;

import static idem.cli.JammedCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cli.command.ExitCode;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.FreePorts;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class NodeProbesTest {
    @TempDir
    Path folder;

    private final List<Process> processes = new ArrayList<>();
    private List<Address> nodes;
    private Address http;

    @BeforeEach
    void describeACluster() throws IOException {
        List<Address> ports = FreePorts.onLoopback(4);
        nodes = ports.subList(0, 3);
        http = ports.getLast();
        ClusterConfig.create(folder.resolve("cluster"), nodes, false);
    }

    @AfterEach
    void stop() throws InterruptedException {
        for (Process process : processes) {
            process.destroyForcibly().waitFor();
        }
    }

    @Test
    void aNodeIsAlwaysHealthyButReadyOnlyWhileItHasALeader() throws Exception {
        start(0, "--http=" + http);
        eventually(() -> assertThat(get("/healthz")).isEqualTo("200 ok\n"));
        assertThat(get("/readyz")).isEqualTo("503 it has not found the leader\n");

        List<Process> others = List.of(start(1, "--cores=1"), start(2, "--cores=1"));
        eventually(() -> assertThat(get("/readyz")).startsWith("200"));
        eventually(() -> assertThat(get("/metrics")).contains("idem_node_ready 1.0", "idem_node_heap_max_bytes"));

        others.forEach(Process::destroyForcibly);
        eventually(() -> assertThat(get("/readyz")).startsWith("503"));
        assertThat(get("/healthz")).startsWith("200");
        assertThat(get("/status")).startsWith("404");
    }

    @Test
    void aPortThatIsTakenIsNamed() throws Exception {
        assertThat(start(0, "--http=" + nodes.getFirst()).waitFor()).isEqualTo(ExitCode.BAD_USAGE_OR_INPUT);
        assertThat(folder.resolve("log-0")).content().contains("choose another --http");
    }

    private Process start(int index, String option) throws IOException {
        processes.add(NodeProcess.start(
                ":",
                folder.resolve("log-" + index),
                "--cluster=" + folder.resolve("cluster"),
                "--address=" + nodes.get(index),
                "--data=" + folder.resolve("data-" + index),
                "--found",
                option));
        return processes.getLast();
    }

    /** Returns the status and the body, or why there are none. */
    private String get(String path) {
        try (HttpClient client = HttpClient.newHttpClient()) {
            HttpResponse<String> response = client.send(
                    HttpRequest.newBuilder(URI.create("http://" + http + path)).build(),
                    HttpResponse.BodyHandlers.ofString());
            return response.statusCode() + " " + response.body();
        } catch (IOException | InterruptedException e) {
            return e.toString();
        }
    }
}
