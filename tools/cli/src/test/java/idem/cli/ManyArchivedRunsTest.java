package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cli.archive.Archive;
import idem.cli.archive.Archiver;
import idem.cli.archive.ObjectStore;
import idem.cluster.client.ClusterClient;
import idem.cluster.client.Witness;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.RunStatus;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.Signed;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A witness is shown all runs, so asking it once for each would be quadratic. */
class ManyArchivedRunsTest extends ArchivedClusterFixture {
    private final AtomicInteger vouchings = new AtomicInteger();

    private final class Counting implements Witness {
        @Override
        public ClusterStatus vouchFor(Supplier<ClusterStatus> ask, Function<Request.SignHolds, Signed> leader) {
            vouchings.incrementAndGet();
            return ask.get();
        }

        @Override
        public boolean needsAllRuns() {
            return true;
        }

        @Override
        public boolean isIdle() {
            return false;
        }
    }

    @Test
    void archivingARunThatWasListedAsOverDoesNotAskTheWitnessAgain() throws Exception {
        found(1, archive());
        idem(0, "submit", "hello");
        var other = new Archive(
                ObjectStore.at(Files.createDirectory(folder.resolve("other")).toString()));
        var archiver = new Archiver(other, null, null, false);

        try (ClusterClient client = ClusterClient.connect(ClusterConfig.load(cluster()))) {
            client.leaveDoubtsToCaller();
            client.consult(new Counting());
            RunStatus run = client.status().runs().getFirst();
            vouchings.set(0);

            archiver.addFollowed(client, run, new PrintWriter(new StringWriter()));
            archiver.addFollowed(client, run, new PrintWriter(new StringWriter()));

            assertThat(other.find(run.identity())).isPresent();
            assertThat(vouchings).hasValue(0);
        }
    }
}
