package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.index.ResultIndex;
import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.Lifecycle;
import idem.cluster.ledger.RunListing;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.recovery.Recovery;
import idem.cluster.transport.RunSerial;
import idem.engine.run.Phase;
import idem.engine.wire.RecordCodec;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(170)
class ManyKeptRunsTest {
    private static final int RUNS = 1500;

    @TempDir
    Path root;

    @Test
    void aRecoveryCommitsNoRunThatTheLedgerHas() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            ClusterStatus before = fill(cluster);

            try (Recovery recovery = Recovery.inspect(cluster.config, List.of())) {
                Recovery.Report report = recovery.carryOut(0);

                assertThat(report.kept().runs()).hasSize(RUNS);
                assertThat(report.status().runs()).isEqualTo(before.runs());
                assertThat(report.status().version() - before.version()).isLessThan(50);
            }
        }
    }

    /** After a power cut, every ledger has been read from a snapshot. */
    @Test
    void norOneThatWasInASnapshot() {
        var stop = new RunListing.Stop(Phase.CANCELLED, null, "", 0);
        var run = new Entry.Restore(new RunListing(1, "run", null, stop, List.of(), List.of()));
        RecordCodec<Ledger> codec = RecordCodec.of(Ledger.class);

        Ledger read = codec.decode(codec.encode(Ledger.EMPTY.apply(run)));

        assertThat(read.lackedOf(List.of(run))).isEmpty();
    }

    /** A run that has been through the queue has a ticket, of which no disk knows. */
    @Test
    void norOneThatRanBesideOthers() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            long endless = RunsTest.submit(cluster, LostGroupTest.SquaresAndThenNoEnd.class);
            var _ = cluster.client.await(RunsTest.submit(cluster, LostGroupTest.Squares.class), _ -> {}, _ -> {});
            cluster.client.cancel(endless);

            assertThat(entriesOfARecovery(cluster)).isEqualTo(entriesOfARecovery(cluster));
        }
    }

    @Test
    void anOutlineNamesTheKeptRunsInAFewBytes() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            var _ = fill(cluster);
            cluster.carryOut(new Request.Delete("run7"));

            ClusterStatus outline = cluster.client.outline("8", "run9", "run7");

            assertThat(Calls.REPLIES.encode(new Reply.Status(outline))).hasSizeLessThan(2 * RUNS);
            assertThat(outline.runs()).map(run -> run.identity()).containsExactly("run8", "run9");
            assertThat(LongStream.rangeClosed(1, RUNS + 1)
                            .filter(run -> !outline.keptRuns().contains(new RunSerial(1, run))))
                    .containsExactly(7L, RUNS + 1L);
        }
    }

    private static long entriesOfARecovery(InProcessCluster cluster) throws Exception {
        long before = cluster.awaitSettled(1).version();
        try (Recovery recovery = Recovery.inspect(cluster.config, List.of())) {
            return recovery.carryOut(0).status().version() - before;
        }
    }

    private static ClusterStatus fill(InProcessCluster cluster) {
        var _ = cluster.awaitSettled(3);
        var stop = new RunListing.Stop(Phase.CANCELLED, null, "", 0);
        cluster.carryOut(new Request.Restore(LongStream.rangeClosed(1, RUNS)
                .mapToObj(run -> new Entry.Restore(new RunListing(
                        run, "run" + run, null, stop, List.of(), List.of(), Lifecycle.of(new RunSerial(1, run)))))
                .toList()));
        InProcessCluster.await(() -> cluster.addresses().stream()
                .allMatch(node ->
                        ResultIndex.read(cluster.data(node).resolve("index")).count() >= RUNS));
        return cluster.awaitSettled(3);
    }
}
