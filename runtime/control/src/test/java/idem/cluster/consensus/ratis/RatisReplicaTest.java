package idem.cluster.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.consensus.Fence;
import idem.cluster.ledger.Entry;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.VoterId;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.FreePorts;
import idem.cluster.transport.Transport;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class RatisReplicaTest {
    @TempDir
    Path folder;

    /** It is repeated because it is a race, which Ratis would otherwise win now and then. */
    @RepeatedTest(3)
    @Timeout(60)
    void aServerThatIsStoppingByItselfHasLetGoOfItsFolderOnceItIsClosed() throws IOException, InterruptedException {
        ClusterConfig config = ClusterConfig.onLoopback(FreePorts.onLoopback(1));
        List<VoterId> replicas = VoterId.founding(config);
        var broken = new AtomicBoolean();
        Runnable onChange = () -> {
            if (broken.getAndSet(false)) {
                throw new IllegalStateException("planted, so that Ratis stops");
            }
        };
        try (Transport transport = Transport.client(config)) {
            var voter = new RatisReplica(
                    replicas.getFirst(),
                    folder,
                    replicas,
                    1,
                    Fence.open(System::nanoTime),
                    new Calls(transport),
                    onChange);
            while (voter.leadingTerm() < 0) {
                Thread.sleep(10);
            }
            voter.propose(voter.leadingTerm(), new Entry.Suspect(List.of(0))).join();
            broken.set(true);
            var _ = voter.propose(voter.leadingTerm(), new Entry.Suspect(List.of(0)));
            while (voter.isAlive()) {
                Thread.yield();
            }
            voter.close();

            Path lock = folder.toFile().listFiles(File::isDirectory)[0].toPath().resolve("in_use.lock");
            try (var channel = FileChannel.open(lock, StandardOpenOption.WRITE)) {
                assertThat(channel.tryLock()).isNotNull();
            }
        }
    }
}
