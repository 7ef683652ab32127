package idem.cli;

import static idem.cli.JammedCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.example.jam.Jam;
import com.example.quarters.Quarters;
import idem.cli.dashboard.DashboardRoutes;
import idem.cli.dashboard.Lookout;
import idem.cli.dashboard.LoopbackServer;
import idem.cluster.client.ClusterClient;
import idem.cluster.local.LocalCluster;
import idem.cluster.local.NodeOptions;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.transport.Address;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Uses the page in a real browser, as a reader would. */
@Timeout(300)
class DashboardPageTest {
    @AutoClose
    private Browser browser;

    @AutoClose
    private LoopbackServer server;

    @AutoClose
    private Lookout lookout;

    @AutoClose
    private ClusterClient client;

    @AutoClose
    private LocalCluster cluster;

    @Test
    void aRunThatLostANodeShowsItsPlotItsFailureAndEachLineOfItsLogAsText() throws Exception {
        open(3);
        long run = JammedCluster.submit(client, Quarters.class);
        eventually(() -> assertThat(client.listing(run).results()).isNotEmpty());
        killTheOwner();

        eventually(() ->
                assertThat(browser.text("#failures")).contains("unbalanced " + Quarters.MARKUP, "Quarters.java:"));
        eventually(() ->
                assertThat(browser.text("#log")).containsOnlyOnce("closed " + Quarters.COUNT + " " + Quarters.MARKUP));
        assertThat(browser.text("#runs")).contains("Quarters #1", "failed");
        assertThat(browser.text("#saving svg text").lines()).contains(Integer.toString(Quarters.COUNT));
        assertThat(browser.text("#saving .fault")).contains("was lost at about");
        assertThat(browser.driver().getPageSource()).doesNotContain("id=\"injected\"");
    }

    @Test
    void theQueueIsListedAndASearchLeadsToARun() throws Exception {
        open(1);
        // Each keeps the only core busy, so the last waits for minutes.
        for (int i = 0; i < 11; i++) {
            JammedCluster.submit(client, Jam.class);
        }
        client.cancel(10);

        eventually(() -> assertThat(browser.text("#queue")).contains("Jam #11").doesNotContain("Jam #10"));
        assertThat(browser.text("#runs a").lines()).hasSize(11).startsWith("Jam #11");

        browser.type("#search", "jam CANCEL");
        eventually(() -> assertThat(browser.text("#runs a")).isEqualTo("Jam #10"));
        browser.follow("Jam #10");
        eventually(() -> assertThat(browser.text("#verdict")).contains("cancelled"));

        browser.type("#search", " nothing");
        eventually(() -> assertThat(browser.text("#runs")).isEqualTo("No run matches."));
    }

    private void open(int nodes) throws Exception {
        cluster = LocalCluster.start(
                nodes, NodeOptions.sharing(nodes).withHeapMiB(256).withCores(1));
        client = ClusterClient.connect(cluster.config());
        lookout = new Lookout(client, Duration.ofMillis(200));
        server = new LoopbackServer(0, new DashboardRoutes(client, lookout, cluster.folder()));
        browser = Browser.open(server.address());
    }

    private void killTheOwner() throws InterruptedException {
        ClusterStatus status = client.status();
        int owner = status.runs().getFirst().owners().getFirst();
        Address address = status.live().stream()
                .filter(node -> node.node() == owner)
                .findFirst()
                .orElseThrow()
                .address();
        cluster.nodes().stream()
                .filter(node -> node.address().equals(address))
                .findFirst()
                .orElseThrow()
                .kill();
    }
}
