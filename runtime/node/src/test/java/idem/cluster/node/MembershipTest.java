package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.cluster.client.ClusterClient;
import idem.cluster.client.ClusterException;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.transport.Address;
import idem.cluster.transport.Faults;
import idem.cluster.transport.Label;
import idem.cluster.transport.Service;
import idem.cluster.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class MembershipTest {
    @TempDir
    Path root;

    @Test
    void aKilledLeaderIsSucceededAndItsReplicaGoesToASpare() throws IOException {
        try (var cluster = new InProcessCluster(root, 6)) {
            cluster.record("before");
            ClusterStatus before = cluster.client.status();
            Address leader = before.leader().address();
            cluster.kill(List.of(leader));

            ClusterStatus after = cluster.awaitSettled(5);
            assertThat(after.voters()).hasSize(5).doesNotContain(leader);
            assertThat(cluster.recorded()).containsExactly("before");

            cluster.start(List.of(leader));
            NodeRecord again = at(cluster.awaitSettled(6), leader);
            assertThat(again.disk()).isEqualTo(at(before, leader).disk());
            assertThat(again.node()).isEqualTo(6);
            InProcessCluster.await(() -> replicasAt(cluster, leader).isEmpty());
        }
    }

    @Test
    void aNodeThatIsCutOffEitherWayIsSuspectedAndThenLiveAgain() throws IOException {
        try (var cluster = new InProcessCluster(root, 5)) {
            ClusterStatus before = cluster.client.status();
            List<Address> followers = new ArrayList<>(cluster.addresses());
            followers.remove(before.leader().address());
            Set<Address> all = Set.copyOf(cluster.addresses());
            cluster.setFaults(followers.get(0), Faults.NONE.withCuts(all, Set.of()));
            cluster.setFaults(followers.get(1), Faults.NONE.withCuts(Set.of(), all));
            cluster.awaitStatus(status -> !at(status, followers.get(0)).isLive()
                    && !at(status, followers.get(1)).isLive());

            followers.forEach(node -> cluster.setFaults(node, Faults.NONE));
            assertThat(cluster.awaitSettled(5).live())
                    .map(NodeRecord::node)
                    .containsExactlyInAnyOrderElementsOf(
                            before.live().stream().map(NodeRecord::node).toList());
        }
    }

    @Test
    void aNodeThatHearsAllButTheLeaderStaysLiveUntilItHearsNobody() throws IOException, InterruptedException {
        try (var cluster = new InProcessCluster(root, 6)) {
            ClusterStatus before = cluster.awaitSettled(6);
            Address spare = sparesOf(cluster, before).getFirst();
            cluster.setFaults(
                    spare, Faults.NONE.withCuts(Set.of(), Set.of(before.leader().address())));

            Thread.sleep(10_000);

            assertThat(at(cluster.client.status(), spare)).isEqualTo(at(before, spare));
            Set<Address> all = Set.copyOf(cluster.addresses());
            cluster.setFaults(spare, Faults.NONE.withCuts(Set.of(), all));
            cluster.awaitStatus(status -> !at(status, spare).isLive());
        }
    }

    @Test
    void aSwampedVoterThatMissesTheLeaderStaysLiveUntilItHearsNoNode() throws IOException, InterruptedException {
        try (var cluster = new InProcessCluster(root, 3);
                Transport transport = Transport.client(cluster.config);
                ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
            ClusterStatus before = cluster.awaitSettled(3);
            Address leader = before.leader().address();
            Address swamped = cluster.addresses().stream()
                    .filter(node -> !node.equals(leader))
                    .findFirst()
                    .orElseThrow();
            byte[] flood = new byte[500_000];
            var _ = timer.scheduleWithFixedDelay(
                    () -> transport.send(swamped, Service.HOST, new Label(0, 0, 0), flood),
                    0,
                    25,
                    TimeUnit.MILLISECONDS);
            cluster.setFaults(swamped, Faults.NONE.withCuts(Set.of(), Set.of(leader)));

            Thread.sleep(5_000);

            assertThat(at(cluster.client.status(), swamped)).isEqualTo(at(before, swamped));
            cluster.setFaults(swamped, Faults.NONE.withCuts(Set.of(), Set.copyOf(cluster.addresses())));
            cluster.awaitStatus(status -> !at(status, swamped).isLive());
        }
    }

    @Test
    void aLeaderThatIsCutOffAnswersNoRead() throws IOException {
        try (var cluster = new InProcessCluster(root, 3);
                Transport transport = Transport.client(cluster.config)) {
            Address leader = cluster.client.status().leader().address();
            Set<Address> all = Set.copyOf(cluster.addresses());
            cluster.setFaults(leader, Faults.NONE.withCuts(all, all));
            Reply reply = new Calls(transport)
                    .send(leader, new Request.Status(), Duration.ofSeconds(30))
                    .join();
            assertThat(reply).isInstanceOf(Reply.Redirect.class);

            cluster.record("meanwhile");
            cluster.setFaults(leader, Faults.NONE);
            cluster.awaitSettled(3);
            assertThat(cluster.recorded()).containsExactly("meanwhile");
        }
    }

    @Test
    void aBusyLeaderGivesUpOnASpareThatDiesWhileItsReplicaIsFilled() throws IOException {
        try (var cluster = new InProcessCluster(root, 7);
                Transport transport = Transport.client(cluster.config);
                ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
            cluster.record("saved");
            ClusterStatus before = cluster.awaitSettled(7);
            keepBusy(before.leader().address(), transport, timer);
            List<Address> spares = sparesOf(cluster, before);
            spares.remove(killASpareAsItTakesAReplica(cluster, before));
            cluster.setFaults(spares.getFirst(), Faults.NONE);

            assertThat(cluster.awaitSettled(5).voters()).hasSize(5).contains(spares.getFirst());
            assertThat(cluster.recorded()).containsExactly("saved");
        }
    }

    @Test
    void theOnlySpareWaitsForAnotherReplicaOnceItHasCostALeaderItsTerm() throws IOException {
        try (var cluster = new InProcessCluster(root, 6);
                Transport transport = Transport.client(cluster.config);
                ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
            ClusterStatus before = cluster.awaitSettled(6);
            before.voters().forEach(voter -> keepBusy(voter, transport, timer));
            Address spare = killASpareAsItTakesAReplica(cluster, before);
            cluster.start(List.of(spare));
            List<String> lost = replicasAt(cluster, spare);

            cluster.awaitStatus(
                    status -> status.leader().term() > before.leader().term());
            long steppedDownNs = System.nanoTime();
            InProcessCluster.await(() -> !lost.containsAll(replicasAt(cluster, spare)));
            assertThat(Duration.ofNanos(System.nanoTime() - steppedDownNs)).isGreaterThan(Duration.ofSeconds(10));
            assertThat(cluster.awaitSettled(5).voters()).hasSize(5).contains(spare);
        }
    }

    @Test
    void aBusyLeaderMakesWayWhenAllItsFollowersRestart() throws IOException {
        try (var cluster = new InProcessCluster(root, 3);
                Transport transport = Transport.client(cluster.config);
                ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
            cluster.record("saved");
            Address leader = cluster.client.status().leader().address();
            keepBusy(leader, transport, timer);
            List<Address> followers = cluster.addresses().stream()
                    .filter(node -> !node.equals(leader))
                    .toList();
            cluster.kill(followers);
            cluster.start(followers);
            assertThat(cluster.recorded()).containsExactly("saved");
        }
    }

    @Test
    void aClusterOutlivesItsOnlyFounder() throws IOException {
        try (var cluster = new InProcessCluster(root, 1)) {
            Address founder = cluster.addresses().getFirst();
            cluster.record("before");
            List<Address> later = List.of(cluster.newAddress(), cluster.newAddress(), cluster.newAddress());
            cluster.start(later);
            assertThat(cluster.awaitSettled(4).voters()).hasSize(4);

            cluster.client.remove(founder);
            assertThat(cluster.node(founder).refusal().join()).contains("removed");
            cluster.kill(List.of(founder));
            ClusterStatus status = cluster.awaitSettled(3);
            assertThat(status.voters()).containsExactlyInAnyOrderElementsOf(later);

            // It knows only the founder's address, so the leader must come to it.
            Address restarted = later.stream()
                    .filter(node -> !node.equals(status.leader().address()))
                    .findAny()
                    .orElseThrow();
            cluster.kill(List.of(restarted));
            cluster.wipe(restarted);
            cluster.start(List.of(restarted));
            cluster.awaitStatus(now -> now.settled() && now.nodes().size() == 5);
            assertThat(cluster.recorded()).containsExactly("before");
        }
    }

    @Test
    void aDataFolderServesOneNodeAtATime() throws IOException {
        try (var cluster = new InProcessCluster(root, 1)) {
            Path data = cluster.data(cluster.addresses().getFirst());
            var second = new NodeSettings(cluster.config, cluster.newAddress(), "other", data, 1, false, false);
            assertThatThrownBy(() -> Node.start(second)).hasMessageContaining("in use by another node");
        }
    }

    @Test
    void aClientGivesUpOnAClusterThatIsDown() throws IOException {
        try (var cluster = new InProcessCluster(root, 1);
                var client = ClusterClient.connect(cluster.config, Duration.ofSeconds(1))) {
            assertThatThrownBy(() -> cluster.client.cancel(7)).hasMessageContaining("there is no run 7");
            cluster.kill(cluster.addresses());
            assertThatThrownBy(client::status)
                    .isInstanceOf(ClusterException.class)
                    .hasMessageContaining("no leader");
        }
    }

    @Test
    void aClientThatFindsNoLeaderSaysWhichNodesAreDown() throws IOException {
        try (var cluster = new InProcessCluster(root, 3);
                var client = ClusterClient.connect(cluster.config, Duration.ofSeconds(1))) {
            List<Address> founders = cluster.config.founders();
            cluster.kill(founders.subList(1, 3));
            assertThatThrownBy(() -> client.cancel(7))
                    .hasMessageContainingAll(
                            founders.get(0) + " is up", founders.get(1) + ": ", founders.get(2) + ": ");
        }
    }

    /** Kills a follower, and then whichever spare is offered its replica, which it returns. */
    private static Address killASpareAsItTakesAReplica(InProcessCluster cluster, ClusterStatus status) {
        List<Address> spares = sparesOf(cluster, status);
        // The delay leaves time to kill a spare between its taking the replica and catching up.
        spares.forEach(spare -> cluster.setFaults(spare, Faults.NONE.withDelay(Duration.ofMillis(700), Duration.ZERO)));
        List<Address> followers = new ArrayList<>(status.voters());
        followers.remove(status.leader().address());
        cluster.kill(followers.subList(0, 1));

        // A new replica hears of the term once the leader has the answer to its offer, and has begun the change.
        Predicate<Address> isBeingFilled =
                spare -> replicasAt(cluster, spare).stream().anyMatch(replica -> knowsATerm(cluster, spare, replica));
        List<Address> chosen = new ArrayList<>();
        InProcessCluster.await(() ->
                chosen.addAll(spares.stream().filter(isBeingFilled).limit(1).toList()));
        cluster.kill(chosen);
        return chosen.getFirst();
    }

    private static boolean knowsATerm(InProcessCluster cluster, Address node, String replica) {
        return cluster.send(node, new Request.Survey(replica, null))
                .handle((reply, _) ->
                        reply instanceof Reply.Surveyed(var report, var _) && report != null && report.term() > 0)
                .join();
    }

    private static List<Address> sparesOf(InProcessCluster cluster, ClusterStatus status) {
        List<Address> spares = new ArrayList<>(cluster.addresses());
        spares.removeAll(status.voters());
        return spares;
    }

    private static List<String> replicasAt(InProcessCluster cluster, Address node) {
        return List.of(cluster.data(node).resolve("control").toFile().list());
    }

    private static void keepBusy(Address leader, Transport transport, ScheduledExecutorService timer) {
        Calls calls = new Calls(transport);
        timer.scheduleAtFixedRate(
                () -> calls.send(leader, new Request.Cancel(1), Duration.ofSeconds(1)), 0, 100, TimeUnit.MILLISECONDS);
    }

    private static NodeRecord at(ClusterStatus status, Address address) {
        return status.nodes().stream()
                .filter(node -> node.address().equals(address))
                .findAny()
                .orElseThrow();
    }
}
