package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.CommandId;
import idem.cluster.ledger.Deletions;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.Origin;
import idem.cluster.ledger.Safeguards;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterGeneration;
import idem.engine.ports.BlobRef;
import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A change whose answer was lost is sent again, after another client has made a later one. */
@Execution(ExecutionMode.CONCURRENT)
class ResentChangesTest {
    @TempDir
    Path root;

    @Test
    void noSettingIsUndoneEvenUnderAnotherLeader() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            cluster.record("run");
            Address node = cluster.addresses().getFirst();
            ClusterStatus before = cluster.client.status();
            List<Request> changes = List.of(
                    Request.Hold.after(before, "run", "audit"),
                    new Request.Retain(
                            Duration.ofDays(1).toMillis(), false, Deletions.NOT_SUSPENDED, before.newCommandId()),
                    new Request.Safeguard(confirming("false", 1), true, before.newCommandId()),
                    new Request.Drain(node, false, before.newCommandId()));
            changes.forEach(change -> send(change, cluster));
            cluster.client.hold("run", "");
            cluster.client.retain(Duration.ZERO, false);
            cluster.client.safeguard(confirming("true", 2), true);
            cluster.client.drain(node, true);
            cluster.kill(List.of(node));
            cluster.start(List.of(node));

            changes.forEach(change -> send(change, cluster));

            ClusterStatus after = cluster.client.status();
            assertThat(List.<Object>of(
                            after.runs().getFirst().hold(),
                            after.keepMs(),
                            after.safeguards().confirms(),
                            after.nodes().getFirst().draining()))
                    .containsExactly("", 0L, true, true);
        }
    }

    @Test
    void aRemovalSparesTheNextNodeAtItsAddress() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            List<Address> last = cluster.addresses().subList(2, 3);
            var removal =
                    new Request.Remove(last.getFirst(), cluster.client.status().newCommandId());
            send(removal, cluster);
            cluster.kill(last);
            cluster.wipe(last.getFirst());
            cluster.start(last);
            cluster.awaitStatus(status -> status.live().size() == 3);

            send(removal, cluster);

            assertThat(cluster.client.status().live()).hasSize(3).noneMatch(NodeRecord::draining);
        }
    }

    @Test
    void aChangeFromAnotherGenerationIsRefused() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            var change = new Request.Retain(
                    1, false, Deletions.NOT_SUSPENDED, new CommandId(1, ClusterGeneration.FIRST.next(), 0));

            InProcessCluster.await(() -> cluster.ask(change) instanceof Reply.Refused);

            assertThat(cluster.client.status().keepMs()).isZero();
        }
    }

    /** A recovery numbers the disks anew, and may have fewer. Nothing would ever say that the others have no copy. */
    @Test
    void aSubmissionThatNamesAnUnknownDiskIsStoredAgain() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            BlobRef stored =
                    LeavingDisksTest.squares(cluster).getFirst().chunks().getFirst();
            BlobRef jar = stored.alsoOn(List.of(2));
            var submit = new Request.Submit(
                    "resent",
                    new Origin("resent", jar, "", stored, "", "", 0),
                    RunState.submitted(stored, List.of(), 0).apply(new RunCommand.Cancel()));

            assertThat(cluster.send(cluster.addresses().getFirst(), submit).join())
                    .isEqualTo(new Reply.StoreAgain(List.of(jar)));
        }
    }

    private static Safeguards confirming(String value, long id) {
        return new Safeguards(Safeguards.Setting.UNSET, Safeguards.Setting.of(value, id));
    }

    private static void send(Request change, InProcessCluster cluster) {
        InProcessCluster.await(() -> cluster.ask(change) instanceof Reply.Done);
    }
}
