package idem.cluster.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.consensus.LocalVoters;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.CommitWatermark;
import idem.cluster.protocol.LogPosition;
import idem.cluster.protocol.NodeReport;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.VoterConfiguration;
import idem.cluster.protocol.VoterId;
import idem.cluster.protocol.VoterReport;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.transport.FreePorts;
import idem.cluster.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A closed replica of three finds no leader, and the other two, which never stopped, answer its survey. */
class CopiedReplicaTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aReplicaOpensOnlyAtItsOwnAddress(boolean atHome) throws IOException, InterruptedException {
        ClusterConfig config = ClusterConfig.onLoopback(FreePorts.onLoopback(3));
        List<VoterId> replicas = VoterId.founding(config);
        Path control = Files.createDirectory(folder.resolve("control"));
        Address home = replicas.getFirst().address();
        VoterFolders.format(control, config, home);
        Address address = atHome ? home : Address.loopback(1);
        var report = new VoterReport(1, new LogPosition(1, 0), new VoterConfiguration(replicas, List.of()), true);
        var surveys = new Semaphore(0);
        List<Transport> peers = new ArrayList<>();
        try (Transport own = Transport.client(config)) {
            for (VoterId replica : replicas.stream()
                    .filter(replica -> !replica.address().equals(address))
                    .toList()) {
                var held = new NodeReport.Held(replica.id(), report, false, false);
                peers.add(Transport.listen(config, replica.address(), 1, false));
                new Calls(peers.getLast()).serve(_ -> {
                    surveys.release();
                    return CompletableFuture.completedFuture(new Reply.NodeSurveyed(
                            new NodeReport(List.of(held), CommitWatermark.NONE, LogPosition.EMPTY)));
                });
            }
            var calls = new Calls(own);
            var disk = new VoterFolders(
                    control,
                    folder.resolve("mark"),
                    config,
                    calls,
                    new PartnerFile(folder, address, ClusterGeneration.FIRST),
                    new ReconfigurationMarkerFile(folder, address, ClusterGeneration.FIRST),
                    new RestartMarkerFile(null, config, address, ClusterGeneration.FIRST));
            try (var node = new LocalVoters(disk, config, address, calls, own.loop(), () -> {})) {
                node.start();
                var _ = node.survey(new Request.Survey("0-0", replicas.getLast()));
                surveys.acquire(5 * peers.size());

                assertThat(node.serving(2).contains("0-0")).isEqualTo(atHome);
            }
        } finally {
            peers.forEach(Transport::close);
        }
    }
}
