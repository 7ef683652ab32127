package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.cluster.access.RevocationLease;
import idem.cluster.access.RoleAuthorizer;
import idem.cluster.client.ClusterClient;
import idem.cluster.ledger.NodeIdentity;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.CommitWatermark;
import idem.cluster.protocol.Leader;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.transport.Address;
import idem.cluster.transport.Authority;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.transport.FreePorts;
import idem.cluster.transport.LinkListener;
import idem.cluster.transport.Revocations;
import idem.cluster.transport.Role;
import idem.cluster.transport.Service;
import idem.cluster.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A process with a worker's certificate tries what only a server may. */
@Timeout(150)
class WorkerCertificateTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    @TempDir
    Path root;

    private List<Address> addresses;
    private Address server;
    private NodeSettings voter;
    private ClusterConfig worker;
    private ClusterConfig operator;

    @BeforeEach
    void issueCertificates() throws IOException {
        addresses = FreePorts.onLoopback(3);
        server = addresses.getFirst();
        var _ = ClusterConfig.create(root.resolve("owner"), List.of(server), true);
        voter = new NodeSettings(issue("a", Role.NODE), server, "a", root.resolve("a-data"), 1, false, false);
        worker = issue("w", Role.WORKER);
        operator = issue("otto", Role.OPERATOR);
        Node.format(voter);
    }

    @Test
    void itsRequestsToVoteRecoverOrRevokeAreRefusedOnEveryPath() throws IOException {
        try (var _ = NodeRunner.start(voter);
                var client = ClusterClient.connect(operator);
                Transport own = Transport.listen(worker, addresses.get(1), 1, false)) {
            NodeIdentity ofServer = client.awaitMembers(1).live().getFirst().who();
            var revoke = new Request.Revoke(operator.principal().serial());
            var join = new Request.Join(ofServer, 0, CommitWatermark.NONE);
            List<Request> forbidden = List.of(
                    revoke,
                    new Request.Since(List.of(), revoke),
                    new Request.PassOn(server, revoke),
                    new Request.SyncRevocation(revoke.serial()),
                    new Request.Raft("any", Request.Raft.Kind.VOTE, new byte[0]),
                    join,
                    new Request.JoinThrough(server, join),
                    new Request.Leave(ofServer),
                    new Request.EnterGeneration(ClusterGeneration.FIRST.next()),
                    new Request.FoundGroup(ClusterGeneration.FIRST),
                    new Request.AcceptRestore(),
                    new Request.EndRecovery(),
                    new Request.Remove(server));

            for (Service service : Calls.SERVICES) {
                for (Request request : forbidden) {
                    byte[] reply = own.request(server, service, Calls.REQUESTS.encode(request), PATIENCE)
                            .join();
                    assertThat(Calls.REPLIES.decode(reply))
                            .as("%s on %s", request, service)
                            .isInstanceOfSatisfying(
                                    Reply.Refused.class,
                                    refused -> assertThat(refused.why()).contains("has the role worker"));
                }
            }
        }
    }

    @Test
    void noClientTakesItForTheLeader() throws IOException {
        ClusterStatus status;
        try (var _ = NodeRunner.start(voter);
                var client = ClusterClient.connect(operator)) {
            status = client.awaitMembers(1);
        }

        try (Transport own = Transport.listen(worker, server, 1, false);
                Transport asker = Transport.client(operator)) {
            var leads = new Reply.Redirect(new Leader(99, server));
            own.authorizeWith((from, _, body, handler) -> handler.answer(from, body));
            new Calls(own)
                    .serve(request -> CompletableFuture.completedFuture(
                            request instanceof Request.WhoLeads ? leads : new Reply.Status(status)));
            var calls = new Calls(asker);

            assertThat(calls.send(server, new Request.WhoLeads(), PATIENCE).join())
                    .isEqualTo(leads);
            for (Request request : List.of(new Request.Status(), new Request.Since(List.of(), new Request.Status()))) {
                assertThatThrownBy(() -> calls.send(server, request, PATIENCE).join())
                        .hasMessageContaining("can't answer for the control group");
            }
        }
    }

    @Test
    void onlyAServerDrawsANodeIntoAnotherGeneration() throws IOException {
        List<ClusterGeneration> met = new CopyOnWriteArrayList<>();
        ClusterGeneration ofServer = ClusterGeneration.FIRST.next();
        try (Transport node = Transport.listen(voter.config(), server, 1, false);
                Transport own = Transport.listen(worker.in(ofServer.next()), addresses.get(1), 1, false);
                Transport other = Transport.listen(issue("b", Role.NODE).in(ofServer), addresses.get(2), 1, false)) {
            node.addListener(new LinkListener() {
                @Override
                public void reset(Address peer) {}

                @Override
                public void met(ClusterGeneration generation) {
                    met.add(generation);
                }
            });

            for (Transport caller : List.of(own, other)) {
                assertThatThrownBy(() -> caller.request(server, Service.PING, new byte[0], PATIENCE)
                                .join())
                        .hasMessageContaining("last recovery");
            }

            InProcessCluster.await(() -> met.contains(ofServer));
            assertThat(met).containsOnly(ofServer);
        }
    }

    /** The second worker hears nothing from the server until it asks, as in a large cluster, where it has no connection to one. */
    @Test
    void itsRevocationsCountOnlyOnceTheLeaderHasConfirmedThem() throws IOException {
        String sound = operator.principal().serial();
        String revoked = issue("eve", Role.READER).principal().serial();
        try (var _ = NodeRunner.start(voter);
                var client = ClusterClient.connect(operator);
                Transport own = Transport.listen(worker, addresses.get(1), 1, false);
                Transport second = Transport.listen(issue("v", Role.WORKER), addresses.get(2), 1, false)) {
            client.access().revoke(revoked);
            var lease = new RevocationLease(
                    new RoleAuthorizer(),
                    second.revocations(),
                    () -> new Calls(second).send(server, new Request.ListRevoked(), PATIENCE),
                    second.loop());
            second.revocations().onRumour(lease::checkRumour);
            own.revocations().add(List.of(sound, revoked));

            for (Address node : List.of(server, addresses.get(2))) {
                var _ = own.request(node, Service.PING, new byte[0], PATIENCE).join();
            }

            InProcessCluster.await(() -> second.revocations().serials().contains(revoked));
            assertThat(second.revocations().serials()).containsExactly(revoked);
            assertThat(Revocations.notedIn(root.resolve("a-data"))).containsExactly(revoked);
        }
    }

    private ClusterConfig issue(String name, Role role) throws IOException {
        var _ = Authority.in(root.resolve("owner")).issue(name, role, Duration.ofDays(1), root.resolve(name));
        return ClusterConfig.load(root.resolve(name));
    }
}
