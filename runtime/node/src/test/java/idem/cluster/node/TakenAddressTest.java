package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.NodeIdentity;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.protocol.CommitWatermark;
import idem.cluster.protocol.IndexSummary;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.transport.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TakenAddressTest {
    @TempDir
    Path root;

    /** One machine can't have two nodes at one address, so the test asks in the earlier one's name. */
    @Test
    void aProcessThatWasReplacedDoesNotReplaceItsSuccessorInTurn() throws IOException {
        try (var cluster = new InProcessCluster(root, 3)) {
            Address address = cluster.addresses().getLast();
            NodeIdentity earlier = cluster.client.status().live().stream()
                    .map(NodeRecord::who)
                    .filter(who -> who.address().equals(address))
                    .findAny()
                    .orElseThrow();
            cluster.kill(List.of(address));
            cluster.wipe(address);
            cluster.start(List.of(address));
            cluster.awaitStatus(status -> status.settled()
                    && status.live().size() == 3
                    && status.live().stream().noneMatch(node -> node.who().equals(earlier)));

            var join = new Request.Join(earlier, 0, CommitWatermark.NONE, Set.of(), IndexSummary.EMPTY);
            var reply = new AtomicReference<Reply>();
            InProcessCluster.await(() -> reply.updateAndGet(_ -> cluster.ask(join)) instanceof Reply.Refused
                    || reply.get() instanceof Reply.Joined);

            assertThat(reply.get()).isInstanceOf(Reply.Refused.class);
        }
    }
}
