package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.cluster.ledger.RunListing;
import idem.cluster.node.disk.DataFolder;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.RunStatus;
import idem.cluster.store.Folders;
import idem.cluster.transport.Address;
import idem.cluster.transport.RunSerial;
import idem.engine.ports.BlobRef;
import idem.engine.run.SavedResult;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A new leader has not heard what a disk that is down knows, but only that it was more than the ledger. */
class AbsentDiskTest {
    @TempDir
    Path root;

    @Test
    void theRuleSparesWhatItMayKnowMoreOfUntilItIsRemoved() throws Exception {
        try (var cluster = new InProcessCluster(root, 5)) {
            LeavingDisksTest.squares(cluster);
            cluster.record("stump");

            List<Address> last = loseADiskThatKnowsMoreAndThenTheLeader(cluster);

            cluster.client.retain(Duration.ofMillis(1), false);

            assertThat(cluster.awaitStatus(status -> status.deleted().contains(1))
                            .runs())
                    .extracting(RunStatus::identity)
                    .containsExactly("stump");
            assertThatThrownBy(() -> cluster.client.delete("stump")).hasMessageContaining("may know more");
            cluster.client.remove(last.getFirst());
            cluster.awaitStatus(status -> status.runs().isEmpty());
        }
    }

    /** The disk may only have failed to mount. */
    @Test
    void anEmptyDiskAtItsAddressDoesNotLetTheRuleTakeARunWhoseEndIsUnknown() throws Exception {
        try (var cluster = new InProcessCluster(root, 5)) {
            LeavingDisksTest.squares(cluster);
            var found = new Request.Restore(new RunListing(2, "stump", null, null, List.of(), List.of()));
            InProcessCluster.await(() -> cluster.ask(found) instanceof Reply.Done);
            List<Address> last = loseADiskThatKnowsMoreAndThenTheLeader(cluster);
            Folders.delete(cluster.data(last.getFirst()));
            cluster.start(last);
            cluster.awaitStatus(status -> status.live().size() == 5);

            cluster.client.retain(Duration.ofMillis(1), false);

            assertThat(cluster.awaitStatus(status -> status.deleted().contains(1))
                            .runs())
                    .extracting(RunStatus::identity)
                    .containsExactly("stump");
            cluster.client.delete("stump");
        }
    }

    private static List<Address> loseADiskThatKnowsMoreAndThenTheLeader(InProcessCluster cluster) throws Exception {
        List<Address> last = cluster.addresses().subList(4, 5);
        cluster.kill(last);
        var result = new SavedResult("saved", new BlobRef("a".repeat(64), 1, List.of()));
        DataFolder.openIndexIn(cluster.data(last.getFirst())).confirm(2, "stump", RunSerial.NONE, List.of(result));
        cluster.start(last);
        cluster.awaitStatus(status -> status.behind().contains("stump")
                && status.groupIsWhole()
                && status.voters().size() == 5);
        assertThatThrownBy(() -> cluster.client.delete("stump")).hasMessageContaining("knows more");
        cluster.kill(last);
        List<Address> leader =
                List.of(cluster.awaitStatus(status -> status.live().size() == 4)
                        .leader()
                        .address());
        cluster.kill(leader);
        cluster.start(leader);
        return last;
    }
}
