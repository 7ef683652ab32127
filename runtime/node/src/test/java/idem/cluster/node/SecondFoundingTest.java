package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.client.KnownNodes;
import idem.cluster.node.disk.DiskReader;
import idem.cluster.protocol.CommitWatermark;
import idem.cluster.protocol.InventoryPart;
import idem.cluster.protocol.Leader;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.recovery.Recovery;
import idem.cluster.transport.Address;
import idem.cluster.transport.Faults;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The only founder has lost its data and its notes, and a node that joined later has not. */
class SecondFoundingTest {
    @TempDir
    Path root;

    @Test
    void theFounderLearnsFromThatNodeThatTheClusterHasBegun(@TempDir Path state) throws IOException {
        try (var cluster = new InProcessCluster(root, 1)) {
            Address founder = growAndWipeTheFounder(cluster);
            NodeSettings settings = new NodeSettings(
                            cluster.config, founder, "founder", cluster.data(founder), 1, false, false)
                    .withState(state);
            assertThat(Node.clusterHasBegun(settings)).isFalse();

            new KnownNodes(state, cluster.config).add(cluster.addresses());

            assertThat(Node.clusterHasBegun(settings)).isTrue();
        }
    }

    @Test
    void aSecondClusterThatMeetsThatNodeServesNobodyUntilARecoveryHasAddedItsRuns() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            List<Address> later = foundAgain(cluster);

            cluster.start(later);
            InProcessCluster.await(() -> Reply.NotYet.RESTORED.equals(cluster.ask(new Request.Status())));
            assertThat(cluster.answersWithin(Duration.ofSeconds(3))).isFalse();
            assertThat(cluster.node(later.getFirst()).refusal()).isNotDone();

            DeletedRunsTest.recover(cluster);
            assertThat(cluster.recorded()).containsExactly("first");
        }
    }

    @Test
    void thatNodeJoinsWithItsRunsIfItReturnsAfterTheRecovery() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            List<Address> later = foundAgain(cluster);
            cluster.record("second");
            DeletedRunsTest.recover(cluster);

            cluster.start(later);
            cluster.awaitSettled(2);

            DeletedRunsTest.recover(cluster);
            assertThat(cluster.recorded()).containsExactlyInAnyOrder("first", "second");
        }
    }

    @Test
    void survivorsThatHaveElectedALeaderOfTheirOwnAreRecoveredWithIt() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            cluster.start(List.of(cluster.newAddress()));
            List<Address> later = foundAgain(cluster);

            cluster.start(later);
            InProcessCluster.await(() -> !leadersAmong(later, cluster).isEmpty());

            DeletedRunsTest.recover(cluster);
            cluster.awaitSettled(3);
            assertThat(cluster.recorded()).containsExactly("first");
        }
    }

    @Test
    void aRecoveryTakesThatNodeInThoughTheLeaderChanges() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            List<Address> later = foundAgain(cluster);
            List<Address> voters = List.of(cluster.addresses().getFirst(), cluster.newAddress(), cluster.newAddress());
            cluster.start(voters.subList(1, 3));
            cluster.awaitSettled(3);
            voters.forEach(node -> cutOff(cluster, node, later));
            cluster.start(later);
            var who = (Reply.Identified)
                    cluster.send(later.getFirst(), new Request.Identify()).join();
            var itsRequest = new Request.Join(who.who(), who.who().life(), CommitWatermark.NONE);

            try (Recovery recovery = Recoveries.survey(cluster.config, later)) {
                var done = new FutureTask<>(() -> recovery.carryOut(0));
                Thread.ofPlatform().daemon().start(done);
                InProcessCluster.await(() -> cluster.ask(itsRequest) instanceof Reply.Superseded);
                List<Address> leading = new ArrayList<>();
                InProcessCluster.await(() -> leading.addAll(leadersAmong(voters, cluster)));
                Address told = leading.getFirst();
                cutOff(cluster, told, cluster.addresses());
                InProcessCluster.await(() -> {
                    List<Address> leaders = leadersAmong(voters, cluster);
                    return !leaders.isEmpty() && !leaders.contains(told);
                });
                voters.forEach(node -> cluster.setFaults(node, Faults.NONE));

                assertThat(done.get().found().nodes()).containsAll(later);
            }
            assertThat(cluster.recorded()).containsExactly("first");
        }
    }

    private static void cutOff(InProcessCluster cluster, Address node, List<Address> from) {
        cluster.setFaults(node, Faults.NONE.withCuts(Set.copyOf(from), Set.copyOf(from)));
    }

    private static List<Address> leadersAmong(List<Address> nodes, InProcessCluster cluster) {
        return nodes.stream()
                .filter(node ->
                        cluster.send(node, new Request.WhoLeads()).join() instanceof Reply.Redirect(Leader leader)
                                && leader != null
                                && leader.address().equals(node))
                .toList();
    }

    /** Returns the other nodes, which are stopped. */
    private List<Address> foundAgain(InProcessCluster cluster) throws IOException {
        Address founder = growAndWipeTheFounder(cluster);
        List<Address> later = cluster.addresses().subList(1, cluster.addresses().size());
        cluster.kill(later);
        Node.format(cluster.config, founder, cluster.data(founder));
        cluster.start(List.of(founder));
        cluster.awaitSettled(1);
        return later;
    }

    private Address growAndWipeTheFounder(InProcessCluster cluster) throws IOException {
        Address founder = cluster.addresses().getFirst();
        cluster.start(List.of(cluster.newAddress()));
        cluster.awaitSettled(cluster.addresses().size());
        cluster.record("first");
        var disk = new DiskReader(cluster.data(cluster.addresses().getLast()));
        InProcessCluster.await(() -> {
            try {
                return !disk.contents(new InventoryPart(0, 1)).runs().isEmpty();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        cluster.kill(List.of(founder));
        cluster.wipe(founder);
        try (var notes = Files.newDirectoryStream(root, "partner-*")) {
            for (Path note : notes) {
                Files.delete(note);
            }
        }
        return founder;
    }
}
