package idem.cluster.leader.voters;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.NodeIdentity;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Leader;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.FreePorts;
import idem.cluster.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LateNodeNotifierTest {
    @Test
    void aServerThatHasBeenForgottenIsStillCalled() throws IOException {
        Address gone = FreePorts.onLoopback(1).getFirst();
        ClusterConfig config = ClusterConfig.onLoopback(List.of(gone));
        Ledger ledger = Ledger.EMPTY
                .apply(new Entry.Join(new NodeIdentity(1, "folder", gone, "machine", 1)))
                .apply(new Entry.Suspect(List.of(0)))
                .apply(new Entry.Forget(List.of(0)));
        var called = new CompletableFuture<Request>();
        try (Transport leader = Transport.client(config);
                Transport server = Transport.listen(config, gone, 1, false)) {
            new Calls(server).serve(request -> {
                called.complete(request);
                return CompletableFuture.completedFuture(new Reply.Done());
            });

            new LateNodeNotifier(new Leader(1, gone), new Calls(leader), List::of).tick(ledger.roster(), 0);

            assertThat(called).succeedsWithin(Duration.ofMinutes(1));
        }
    }
}
