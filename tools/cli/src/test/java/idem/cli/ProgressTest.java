package idem.cli;

import static idem.cli.JammedCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.example.slips.Slips;
import idem.cluster.client.ClusterClient;
import idem.cluster.local.LocalCluster;
import idem.cluster.local.NodeOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(240)
class ProgressTest {
    @Test
    void statusShowsWhatObjectsAndCollectionsReport() throws Exception {
        try (LocalCluster nodes = LocalCluster.start(
                        1, NodeOptions.sharing(1).withHeapMiB(256).withCores(2));
                ClusterClient client = ClusterClient.connect(nodes.config())) {
            long own = JammedCluster.submit(client, Slips.Stuck.class);
            eventually(() -> assertThat(status(nodes, own))
                    .contains("running ([#########-----------] 45% objects: 2", "Slips.Job")
                    .doesNotContain("Lambda"));
            assertThat(status(nodes, "--json")).contains("\"progress\":0.45");
            client.cancel(own);

            long collection = JammedCluster.submit(client, Slips.StuckCollection.class);
            eventually(() -> assertThat(status(nodes, collection)).containsPattern("] (49|50)% "));
        }
    }

    private static String status(LocalCluster nodes, Object argument) {
        return Invocation.of("status", "--cluster", nodes.folder(), argument).out();
    }
}
