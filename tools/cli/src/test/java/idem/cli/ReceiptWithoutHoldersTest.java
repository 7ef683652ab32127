package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.client.ClusterClient;
import idem.cluster.transport.ClusterConfig;
import idem.engine.ports.BlobRef;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Trims can take every holder from a run's record of a blob that other runs share, so that alone is no sign of a loss. */
@Timeout(240)
class ReceiptWithoutHoldersTest extends OnOneNode {
    @Test
    void aBlobIsGoneOnlyIfTheClusterLacksIt() throws IOException {
        node.idem(0, "submit", "hello");

        try (var client = ClusterClient.connect(ClusterConfig.load(node.cluster()), ClusterClient.USUAL_PATIENCE)) {
            BlobRef outcome = client.status().runs().getFirst().outcome();

            assertThat(client.fetchUnlessGone(new BlobRef(outcome.sha256(), outcome.size(), List.of())))
                    .contains(client.fetch(outcome));
            assertThat(client.fetchUnlessGone(new BlobRef("0".repeat(64), 1, List.of())))
                    .isEmpty();
        }
    }
}
