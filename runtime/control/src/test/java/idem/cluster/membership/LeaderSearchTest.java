package idem.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Leader;
import idem.cluster.protocol.Reply;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.FreePorts;
import idem.cluster.transport.Transport;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LeaderSearchTest {
    @Test
    void aClientOfALargeClusterAsksTheNodeThatAnsweredItThoughTheFirstVotersAreGone() throws Exception {
        ClusterConfig config = ClusterConfig.onLoopback(FreePorts.onLoopback(200));
        Address answered = config.founders().getLast();
        var leader = new Leader(7, answered);
        try (Transport node = Transport.listen(config, answered, 1, false);
                Transport client = Transport.client(config)) {
            new Calls(node).serve(_ -> CompletableFuture.completedFuture(new Reply.Redirect(leader)));
            var directory = new Directory(_ -> new CompletableFuture<>());
            var search = new LeaderSearch(config, new Calls(client), directory, client.loop());
            search.alsoAsk(List.of(answered));

            Optional<Leader> found = Optional.empty();
            for (int attempt = 0; attempt < 20 && found.isEmpty(); attempt++) {
                found = search.find().join();
            }
            assertThat(found).contains(leader);
        }
    }
}
