package idem.cli;

import static idem.cli.JammedCluster.eventually;
import static idem.cli.JammedCluster.lineOf;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.example.jam.Jam;
import idem.cli.command.ExitCode;
import idem.cli.dashboard.DashboardRoutes;
import idem.cli.dashboard.Lookout;
import idem.cli.dashboard.LoopbackServer;
import idem.cluster.client.ClusterClient;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(240)
class DashboardTest {
    private static JammedCluster cluster;
    private static Lookout lookout;
    private static LoopbackServer server;

    @BeforeAll
    static void start() throws Exception {
        cluster = new JammedCluster();
        lookout = new Lookout(cluster.client, Duration.ofMillis(200));
        server = new LoopbackServer(0, new DashboardRoutes(cluster.client, lookout, cluster.nodes.folder()));
    }

    @AfterAll
    static void stop() {
        server.close();
        lookout.close();
        cluster.close();
    }

    @Test
    void aBrowserShowsTheRunAndTakesNoneOfItsTextForMarkup() throws Exception {
        eventually(() -> assertThat(lookout.timeline(1)).hasSizeGreaterThan(3));

        String awaiting = lineOf("awaits a future");
        try (var browser = Browser.open(server.address())) {
            eventually(() -> assertThat(browser.driver().getPageSource())
                    .contains("<title>Jam #1", "3 of 3 nodes live", "<polyline", "href=\"runs/1/results/page.html\"")
                    .contains("waits at " + awaiting + " for the reply of spinner.answer")
                    .contains(cluster.nodes.node(2).address().toString())
                    .contains("&lt;img src=x id=injected&gt;")
                    .doesNotContain("id=\"injected\"", "out of touch"));
        }
    }

    @Test
    void thePollingOutlastsALackOfMemory() throws Exception {
        var looks = new AtomicInteger();
        try (ClusterClient client = ClusterClient.connect(cluster.nodes.config())) {
            client.onStatus(_ -> {
                if (Thread.currentThread().isVirtual() && looks.incrementAndGet() == 1) {
                    throw new OutOfMemoryError();
                }
            });
            try (Lookout _ = new Lookout(client, Duration.ofMillis(50))) {
                eventually(() -> assertThat(looks).hasValueGreaterThan(1));
            }
        }
    }

    @Test
    void aResultIsADownloadAndNeverAPage() throws IOException {
        assertThat(request("GET " + server.address().getPath() + "runs/1/results/page.html", "localhost"))
                .startsWith("HTTP/1.1 200")
                .containsIgnoringCase("Content-Disposition: attachment")
                .containsIgnoringCase("Content-Type: application/octet-stream")
                .endsWith("\r\n\r\n" + Jam.MARKUP);
        assertThat(request("GET " + server.address().getPath() + "runs/1/results/../../page.js", "localhost"))
                .startsWith("HTTP/1.1 404");
        assertThat(request("GET " + server.address().getPath() + "runs/7", "localhost"))
                .startsWith("HTTP/1.1 404");
    }

    @Test
    void anotherUserOfTheMachineCanNotDownloadAResult() throws IOException {
        assertThat(request("GET /runs/1/results/page.html", "localhost"))
                .startsWith("HTTP/1.1 403")
                .doesNotContain(Jam.MARKUP);
        assertThat(request("GET /", "evil.example"))
                .doesNotContain(server.address().getPath());
    }

    @Test
    void norCanTheySeeItsNameOrItsHash() throws IOException {
        assertThat(request("GET /runs/1", "localhost")).startsWith("HTTP/1.1 403");
        assertThat(request("GET /status", "localhost")).startsWith("HTTP/1.1 403");
        assertThat(request("GET /metrics", "localhost")).doesNotContain("page.html");
    }

    @Test
    void prometheusIsToldOfNodesRunsAndClasses() throws IOException {
        assertThat(request("GET /metrics", "127.0.0.1:9090"))
                .contains("idem_up 1.0", "idem_runs{phase=\"running\"} 1.0")
                .contains("idem_node_up{node=\"" + cluster.nodes.node(0).address() + "\"} 1.0")
                .contains("idem_run_results_total{program=\"Jam\",run=\"1\"} 1.0")
                .contains("idem_class_waiting_objects{class=\"Jam.Asker\",program=\"Jam\",run=\"1\"} 1.0");
    }

    @Test
    void otherSitesAndOtherMethodsAreTurnedAway() throws IOException {
        assertThat(request("GET /metrics", "evil.example")).startsWith("HTTP/1.1 403");
        assertThat(request("GET /metrics", "localhost.evil.example:7780")).startsWith("HTTP/1.1 403");
        assertThat(request("POST /status", "localhost")).startsWith("HTTP/1.1 405");
    }

    @Test
    void aBusyPortGetsOneLine() {
        Invocation second = Invocation.of(
                "dashboard",
                "--cluster",
                cluster.nodes.folder(),
                "--port",
                server.address().getPort());
        assertThat(second.err()).contains("choose another --port").hasLineCount(1);
        assertThat(second.exitCode()).isEqualTo(ExitCode.BAD_USAGE_OR_INPUT);
    }

    /** Uses a bare socket, since an HTTP client would not let the host's name be forged. */
    private static String request(String line, String host) throws IOException {
        try (Socket socket =
                new Socket(server.address().getHost(), server.address().getPort())) {
            socket.getOutputStream()
                    .write((line + " HTTP/1.1\r\nHost: " + host + "\r\nConnection: close\r\n\r\n").getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }
}
