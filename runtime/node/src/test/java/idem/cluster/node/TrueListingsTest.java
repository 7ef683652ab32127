package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.api.Wiring;
import idem.cluster.index.ResultIndex;
import idem.cluster.ledger.RunListing;
import idem.cluster.node.disk.DataFolder;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.RunStatus;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Address;
import idem.engine.run.Phase;
import idem.engine.run.SavedResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What real nodes say of a run that has stopped is true from the first answer on, and is on their disks by then. */
class TrueListingsTest {
    @TempDir
    Path root;

    public static final class Halts implements Program {
        @Override
        public void wire(Wiring wiring) {
            wiring.create("quitter", RunsTest.Task.class, () -> {
                        throw new IllegalStateException("no more");
                    })
                    .start();
        }
    }

    @Test
    void noClientHearsOfARunsEndBeforeTheIndexHasIt() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            for (int round = 0; round < 3; round++) {
                long finished = RunsTest.submit(cluster, LostGroupTest.Squares.class);
                cluster.client.await(finished, _ -> {}, _ -> {});
                assertThat(indexedEndOf(finished, cluster)).containsExactly(Phase.FINISHED);

                long cancelled = RunsTest.submit(cluster, LostGroupTest.SquaresAndThenNoEnd.class);
                cluster.client.cancel(cancelled);
                assertThat(indexedEndOf(cancelled, cluster)).containsExactly(Phase.CANCELLED);
            }
        }
    }

    @Test
    void aNewLeaderKnowsAtOnceThatAResultHasNoCopy() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            SavedResult result = LeavingDisksTest.squares(cluster).getFirst();
            cluster.kill(cluster.addresses());
            Files.delete(
                    LeavingDisksTest.copyOf(result, cluster, cluster.addresses().getFirst()));
            cluster.start(cluster.addresses());
            cluster.awaitSettled(1);

            assertThat(cluster.client.unreachable(1)).contains(result.name());
            InProcessCluster.await(() -> cluster.client.unreachable(1).equals(List.of(result.name())));
        }
    }

    @Test
    void aRunWhoseTroubleAnEarlyBuildLeftInItsOutcomeHasFailed() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            RunStatus halted = cluster.client.await(RunsTest.submit(cluster, Halts.class), _ -> {}, _ -> {});
            var asOfOld = new RunListing.Stop(Phase.FINISHED, halted.outcome(), "", 0);
            var old = new Request.Restore(new RunListing(7, "old", null, asOfOld, List.of(), List.of()));
            InProcessCluster.await(() -> cluster.ask(old) instanceof Reply.Done);

            assertThat(halted.error()).contains("quitter");
            cluster.awaitStatus(status -> status.runs().getLast().error().equals(halted.error()));
            assertThat(LostGroupTest.recover(cluster).status().runs().getLast().error())
                    .isEqualTo(halted.error());
        }
    }

    /** A folder among the uploads keeps the store from opening, while the node already leads. */
    @Test
    void aHolderThatHasYetToOpenItsStoreIsNotTakenToLackAResult() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            LeavingDisksTest.squares(cluster);
            cluster.kill(cluster.addresses());
            Path obstacle = Files.createDirectories(
                    DataFolder.blobsIn(cluster.data(cluster.addresses().getFirst()))
                            .resolve("uploads/folder/obstacle"));
            cluster.start(cluster.addresses());
            cluster.client.status();

            var unreachable =
                    CompletableFuture.supplyAsync(() -> cluster.client.unreachable(1), Thread::startVirtualThread);
            Thread.sleep(Timeouts.SLOW_ANSWER.plusSeconds(1));
            Files.delete(obstacle);

            assertThat(unreachable.join()).isEmpty();
        }
    }

    /** The other two elect a leader, which soon suspects the third. */
    @Test
    void norIsOneThatJoinsSomeSecondsAfterAnElection() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            cluster.awaitSettled(3);
            SavedResult result = LeavingDisksTest.squares(cluster).getFirst();
            Address late = cluster.client.status().leader().address();
            InProcessCluster.await(() -> Files.exists(LeavingDisksTest.copyOf(result, cluster, late)));
            cluster.kill(List.of(late));
            for (Address node : cluster.addresses()) {
                if (!node.equals(late)) {
                    Files.deleteIfExists(LeavingDisksTest.copyOf(result, cluster, node));
                }
            }
            cluster.awaitStatus(status -> status.live().size() == 2);

            var unreachable =
                    CompletableFuture.supplyAsync(() -> cluster.client.unreachable(1), Thread::startVirtualThread);
            Thread.sleep(Timeouts.SLOW_ANSWER.plusSeconds(1));
            cluster.start(List.of(late));

            assertThat(unreachable.join()).isEmpty();
        }
    }

    private static List<Phase> indexedEndOf(long run, InProcessCluster cluster) {
        Path index = DataFolder.indexIn(cluster.data(cluster.addresses().getFirst()));
        return RunListing.byRun(ResultIndex.read(index)).stream()
                .filter(listing -> listing.number() == run)
                .flatMap(listing -> listing.wholeStop().stream())
                .map(RunListing.Stop::phase)
                .toList();
    }
}
