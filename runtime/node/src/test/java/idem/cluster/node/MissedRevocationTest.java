package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.access.ChangeIds;
import idem.cluster.client.ClusterClient;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.transport.Address;
import idem.cluster.transport.Authority;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.FreePorts;
import idem.cluster.transport.Revocations;
import idem.cluster.transport.Role;
import idem.cluster.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Every node and client has a folder of its own, so that each knows only what it has been told. */
@Timeout(150)
class MissedRevocationTest {
    @TempDir
    Path root;

    private NodeSettings voter;
    private NodeSettings latecomer;
    private ClusterConfig ann;
    private ClusterConfig bob;

    @BeforeEach
    void issueCertificates() throws IOException {
        List<Address> addresses = FreePorts.onLoopback(2);
        var _ = ClusterConfig.create(root.resolve("owner"), addresses.subList(0, 1), true);
        voter = new NodeSettings(issue("a", Role.NODE), addresses.get(0), "a", root.resolve("a-data"), 1, false, false);
        latecomer =
                new NodeSettings(issue("b", Role.NODE), addresses.get(1), "b", root.resolve("b-data"), 1, false, false);
        ann = issue("ann", Role.OPERATOR);
        bob = issue("bob", Role.OPERATOR);
        Node.format(voter);
    }

    @Test
    void aNodeThatWasAwayServesNoRevokedClient() throws IOException {
        revokeAnn();

        try (var _ = NodeRunner.start(latecomer)) {
            assertThat(serves(latecomer, ann))
                    .as("before it has found the leader")
                    .isFalse();
            try (var _ = NodeRunner.start(voter)) {
                InProcessCluster.await(() -> serves(latecomer, bob));
                assertThat(serves(latecomer, ann)).isFalse();
            }
        }
    }

    @Test
    void anOperatorRepeatsARevocationThatARestoreHasUndone() throws IOException {
        revokeAnn();
        Files.delete(root.resolve("a/revoked"));
        Files.delete(root.resolve("a-data/revoked"));

        try (var _ = NodeRunner.start(voter);
                var client = ClusterClient.connect(bob)) {
            var _ = client.awaitMembers(1);

            InProcessCluster.await(() -> serves(voter, bob));
            assertThat(serves(voter, ann)).isFalse();
        }
    }

    @Test
    void butNotOneThatItHasOnlyHeardOf() throws IOException {
        ClusterConfig sound = issue("cat", Role.OPERATOR);
        hearFalsely(bob, sound);
        revokeAnn();

        try (var _ = NodeRunner.start(voter);
                var client = ClusterClient.connect(bob)) {
            var _ = client.awaitMembers(1);

            InProcessCluster.await(() -> serves(voter, bob));
            assertThat(serves(voter, sound)).isTrue();
        }
    }

    @Test
    void norDoesTheOwnerPassThatOnToANewNode() throws IOException {
        hearFalsely(ClusterConfig.load(root.resolve("owner")), ann);

        var _ = issue("c", Role.NODE);

        assertThat(Revocations.notedIn(root.resolve("c"))).isEmpty();
    }

    /** A node's certificate, away from the cluster, tells a client that a sound one is revoked. */
    private void hearFalsely(ClusterConfig client, ClusterConfig sound) throws IOException {
        Files.writeString(root.resolve("b/revoked"), sound.principal().serial());
        try (var _ = NodeRunner.start(latecomer);
                Transport transport = Transport.client(client)) {
            var _ = new Calls(transport).send(latecomer.address(), new Request.WhyNoLeader(), Duration.ofSeconds(60));
            InProcessCluster.await(() -> !transport.revocations().serials().isEmpty());
        }
    }

    private void revokeAnn() throws IOException {
        try (var _ = NodeRunner.start(voter);
                var client = ClusterClient.connect(bob)) {
            client.access().revoke(ann.principal().serial());
        }
    }

    private static boolean serves(NodeSettings node, ClusterConfig client) {
        try (Transport transport = Transport.client(client)) {
            return new Calls(transport)
                    .send(node.address(), new Request.ReadChanges(ChangeIds.NONE), Duration.ofSeconds(60))
                    .handle((reply, _) -> reply instanceof Reply.Changes)
                    .join();
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    private ClusterConfig issue(String name, Role role) throws IOException {
        var _ = Authority.in(root.resolve("owner")).issue(name, role, Duration.ofDays(1), root.resolve(name));
        return ClusterConfig.load(root.resolve(name));
    }
}
