package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import idem.cluster.index.ResultIndex;
import idem.cluster.ledger.DiskReconciliation;
import idem.cluster.ledger.NodeState;
import idem.cluster.ledger.Origin;
import idem.cluster.ledger.RunListing;
import idem.cluster.ledger.RunOptions;
import idem.cluster.node.disk.DataFolder;
import idem.cluster.node.disk.DiskReader;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.RunStatus;
import idem.cluster.recovery.Recovery;
import idem.cluster.transport.Address;
import idem.cluster.transport.RunSerial;
import idem.engine.ports.BlobRef;
import idem.engine.run.Phase;
import idem.engine.run.RunState;
import idem.engine.run.SavedResult;
import idem.engine.trace.RunTrace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A recovery restores all that the disks know for certain, loses nothing, and reports no more than there is. */
@Execution(ExecutionMode.CONCURRENT)
class TrueRecoveryTest {
    private static final BlobRef LOST = new BlobRef("a".repeat(64), 1, List.of());

    @TempDir
    Path root;

    @Test
    void aSoundClusterKeepsItsTraces() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            LeavingDisksTest.squares(cluster);
            RunTrace trace = cluster.client.trace(1);

            recover(cluster);

            assertThat(cluster.client.trace(1).results()).isNotEmpty().isEqualTo(trace.results());
        }
    }

    @Test
    void aResultWhoseOnlyCopyIsCorruptIsReportedAsMissing() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            SavedResult result = LeavingDisksTest.squares(cluster).getFirst();
            Files.writeString(
                    LeavingDisksTest.copyOf(result, cluster, cluster.addresses().getFirst()), "#");

            assertThat(recover(cluster).found().runs().getFirst().missing())
                    .extracting(SavedResult::name)
                    .containsExactly(result.name());
        }
    }

    @Test
    void aRunThatWasRunningInTheBackupGetsItsLaterResultsAndItsEnd() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            long run = RunsTest.submit(cluster, LostGroupTest.SquaresAndThenNoEnd.class);
            InProcessCluster.await(() -> cluster.client.results(run).size() == 3);
            String identity = cluster.client.status().runs().getFirst().identity();
            List<SavedResult> results = new ArrayList<>(cluster.client.results(run));
            results.add(new SavedResult("later", results.getFirst().firstChunk()));
            var cancelled = new RunListing.Stop(Phase.CANCELLED, null, "", results.size());
            Address survivor = cluster.newAddress();
            Node.format(cluster.config, survivor, cluster.data(survivor));
            new ResultIndex(cluster.data(survivor).resolve("index"))
                    .keep(List.of(new RunListing(run, identity, null, cancelled, results, List.of())));
            cluster.start(List.of(survivor));

            cluster.awaitStatus(status -> status.behind().equals(List.of(identity)));
            ClusterStatus recovered = recover(cluster).status();

            assertThat(recovered.behind()).isEmpty();
            assertThat(recovered.runs().getFirst().phase()).isEqualTo(Phase.CANCELLED);
            assertThat(cluster.client.results(run))
                    .extracting(SavedResult::name)
                    .hasSize(4)
                    .endsWith("later");
        }
    }

    @Test
    void aRunThatGetsThousandsOfResultsAndItsEndIsNeverSeenToHaveFailed() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            long run = RunsTest.submit(cluster, LostGroupTest.SquaresAndThenNoEnd.class);
            InProcessCluster.await(() -> cluster.client.results(run).size() == 3);
            BlobRef kept = cluster.client.results(run).getFirst().firstChunk();
            startDiskThatKnowsItFinished(cluster, run, 5_000, kept);
            var end = CompletableFuture.supplyAsync(
                    () -> cluster.client.await(run, _ -> {}, _ -> {}), Thread.ofVirtual()::start);

            recover(cluster);

            assertThat(end.get())
                    .extracting(RunStatus::phase, RunStatus::results)
                    .containsExactly(Phase.FINISHED, 5_003);
        }
    }

    @Test
    void norIsOneThatTheClusterHadForgotten() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            var stop = new RunListing.Stop(Phase.FINISHED, null, "", 10_000);
            startDiskThatKnows(cluster, new RunListing(7, "forgotten", null, stop, later(10_000, LOST), List.of()));
            cluster.awaitStatus(status -> !status.forgotten().isEmpty());
            var firstSight = CompletableFuture.supplyAsync(
                    () -> cluster.awaitStatus(status -> !status.runs().isEmpty()), Thread.ofVirtual()::start);

            recover(cluster);

            assertThat(firstSight.get().runs()).extracting(RunStatus::phase).containsExactly(Phase.FINISHED);
        }
    }

    @Test
    void aKeyStartsNoSecondRunWhileADiskKnowsItsFirst() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            startDiskThatKnows(cluster, forgottenRunWithKey("nightly"));
            cluster.awaitStatus(status -> status.live().size() == 2);

            assertThat(submitWithKey("nightly", cluster))
                    .isInstanceOf(Reply.Refused.class)
                    .asString()
                    .contains("idem cluster recover");
            assertThat(submitWithKey("weekly", cluster)).isInstanceOf(Reply.Submitted.class);
            recover(cluster);
            assertThat(submitWithKey("nightly", cluster)).isEqualTo(new Reply.Submitted(7, RunSerial.NONE));
        }
    }

    @Test
    void norOnceThatDiskHasFailedToMount() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            List<Address> founders = List.copyOf(cluster.addresses());
            recover(cluster);
            startDiskThatKnows(cluster, forgottenRunWithKey("nightly"));
            cluster.awaitStatus(status -> status.settled()
                    && status.live().stream().anyMatch(node -> node.account() == DiskReconciliation.AHEAD));
            assertThat(submitWithKey("nightly", cluster)).isInstanceOf(Reply.Refused.class);

            Address last = cluster.addresses().getLast();
            cluster.kill(List.of(last));
            Files.move(cluster.data(last), root.resolve("unmounted"));
            cluster.start(List.of(last));
            cluster.awaitStatus(status -> status.live().size() == 4
                    && status.live().stream().noneMatch(node -> node.account() == DiskReconciliation.AHEAD));
            cluster.kill(founders);
            cluster.start(founders);

            assertThat(submitWithKey("nightly", cluster))
                    .as("the key of the unmounted disk's run")
                    .isInstanceOf(Reply.Refused.class)
                    .asString()
                    .contains("the disk which was at " + last);
            cluster.record("without a key");

            recover(cluster);
            assertThat(submitWithKey("weekly", cluster)).isInstanceOf(Reply.Submitted.class);
            cluster.client.drain(last, false);
            assertThat(submitWithKey("monthly", cluster)).isInstanceOf(Reply.Submitted.class);
        }
    }

    @Test
    void norOnceItsWorkerHasBeenForgotten() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            List<Address> founders = cluster.addresses();
            recover(cluster);
            Address worker = diskThatKnows(cluster, forgottenRunWithKey("nightly"));
            cluster.startWorker(worker);
            cluster.awaitStatus(status -> status.settled()
                    && status.live().stream().anyMatch(node -> node.account() == DiskReconciliation.AHEAD));

            cluster.kill(List.of(worker));
            cluster.awaitSettled(3);
            cluster.awaitStatus(
                    status -> status.nodes().stream().anyMatch(node -> node.standing() == NodeState.FORGOTTEN));

            assertThat(submitWithKey("nightly", cluster))
                    .as("the key, under the leader that has the worker's report")
                    .isInstanceOf(Reply.Refused.class);
            cluster.kill(founders);
            cluster.start(founders);
            assertThat(submitWithKey("nightly", cluster))
                    .as("the key, under a later leader")
                    .isInstanceOf(Reply.Refused.class)
                    .asString()
                    .contains("the disk which was at " + worker);

            recover(cluster);
            assertThat(submitWithKey("weekly", cluster)).isInstanceOf(Reply.Submitted.class);
        }
    }

    @Test
    void aRecoveryGivesUpAReplacedDiskThoughTheLeaderHasItsReport() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            recover(cluster);
            Address worker = diskThatKnows(cluster, forgottenRunWithKey("nightly"));
            cluster.startWorker(worker);
            cluster.awaitStatus(status -> !status.forgotten().isEmpty());
            cluster.kill(List.of(worker));
            cluster.wipe(worker);
            cluster.startWorker(worker);
            cluster.awaitStatus(
                    status -> status.nodes().stream().anyMatch(node -> node.standing() == NodeState.REPLACED));
            assertThat(submitWithKey("nightly", cluster)).isInstanceOf(Reply.Refused.class);

            recover(cluster);

            assertThat(cluster.client.status().forgotten()).isEmpty();
            assertThat(submitWithKey("nightly", cluster)).isInstanceOf(Reply.Submitted.class);
        }
    }

    @Test
    void aDiskThatHasBeenRemovedNoLongerAsksForARecovery() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            startDiskThatKnows(cluster, forgottenRunWithKey("nightly"));
            cluster.awaitStatus(status -> !status.forgotten().isEmpty() && status.settled());
            Address gone = cluster.addresses().getLast();
            cluster.kill(List.of(gone));
            cluster.awaitStatus(status -> status.live().size() == 3);

            InProcessCluster.await(() -> cluster.ask(new Request.Remove(gone)) instanceof Reply.Done);

            assertThat(cluster.client.status().forgotten()).isEmpty();
            assertThat(submitWithKey("nightly", cluster)).isInstanceOf(Reply.Submitted.class);
        }
    }

    @Test
    void anEndThatARecoveryHasSinceAddedToIsDoubted() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            var stop = new RunListing.Stop(Phase.FINISHED, null, "", 2);
            var whole = new RunListing(7, "forgotten", null, stop, later(2, LOST), List.of());
            InProcessCluster.await(() -> cluster.ask(new Request.Restore(whole.slice(0, 1))) instanceof Reply.Done);
            RunStatus between = cluster.client.status().runs().getFirst();
            InProcessCluster.await(() -> cluster.ask(new Request.Restore(whole.slice(1, 1))) instanceof Reply.Done);

            ClusterStatus after = cluster.client.status();

            assertThat(after.doubtAboutResults(between)).isPresent();
            assertThat(after.doubtAboutResults(after.runs().getFirst())).isEmpty();
        }
    }

    @Test
    void aRunIsLeftToComputeTheResultsOfWhichNoCopyIsLeft() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            long run = RunsTest.submit(cluster, LostGroupTest.SquaresAndThenNoEnd.class);
            InProcessCluster.await(() -> cluster.client.results(run).size() == 3);
            startDiskThatKnowsItFinished(cluster, run, 1, LOST);

            RunStatus restored = recover(cluster).status().runs().getFirst();

            assertThat(restored.phase()).as("the restored run").isEqualTo(Phase.RUNNING);
            assertThat(cluster.client.status().behind()).isEmpty();
            assertThat(cluster.client.unreachable(run)).containsExactly("later0");
        }
    }

    @Test
    void aRunThatIsRunningInASoundClusterIsLeftToRun() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            long run = RunsTest.submit(cluster, LostGroupTest.SquaresAndThenNoEnd.class);
            InProcessCluster.await(() -> cluster.client.results(run).size() == 3);

            assertThat(recover(cluster).status().runs())
                    .extracting(RunStatus::phase, RunStatus::results)
                    .containsExactly(tuple(Phase.RUNNING, 3));
        }
    }

    @Test
    void aSecondRecoverySkipsTheNumbersThatTheFirstMayHaveGivenOut() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            long first = recover(cluster).status().lastRun();

            assertThat(recover(cluster).status().lastRun()).isGreaterThanOrEqualTo(first + 1000);
        }
    }

    @Test
    void aLogAloneKnowsTheNumberOfARunThatARecoveryRestored() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            var restore = new Request.Restore(new RunListing(7, "restored", null, null, List.of(), List.of()));
            InProcessCluster.await(() -> cluster.ask(restore) instanceof Reply.Done);
            InProcessCluster.await(() -> cluster.ask(new Request.EndRecovery()) instanceof Reply.Done);
            cluster.kill(cluster.addresses());
            Path data = cluster.data(cluster.addresses().getFirst());
            Files.deleteIfExists(DataFolder.indexIn(data));

            assertThat(new DiskReader(data).contents().runs())
                    .extracting(RunListing::number)
                    .containsExactly(7L);
        }
    }

    private static void startDiskThatKnowsItFinished(InProcessCluster cluster, long run, int more, BlobRef content)
            throws IOException {
        String identity = cluster.client.status().runs().getFirst().identity();
        List<SavedResult> results = new ArrayList<>(cluster.client.results(run));
        results.addAll(later(more, content));
        var finished = new RunListing.Stop(Phase.FINISHED, null, "", results.size());
        startDiskThatKnows(cluster, new RunListing(run, identity, null, finished, results, List.of()));
        cluster.awaitStatus(status -> status.behind().equals(List.of(identity)));
    }

    private static void startDiskThatKnows(InProcessCluster cluster, RunListing run) throws IOException {
        cluster.start(List.of(diskThatKnows(cluster, run)));
    }

    private static Address diskThatKnows(InProcessCluster cluster, RunListing run) throws IOException {
        Address survivor = cluster.newAddress();
        Node.format(cluster.config, survivor, cluster.data(survivor));
        new ResultIndex(DataFolder.indexIn(cluster.data(survivor))).keep(List.of(run));
        return survivor;
    }

    private static RunListing forgottenRunWithKey(String key) {
        return new RunListing(
                7,
                "forgotten",
                originWithKey(key),
                new RunListing.Stop(Phase.CANCELLED, null, "", 0),
                List.of(),
                List.of());
    }

    /** Submits a run that has stopped already, and returns the leader's last word. */
    private static Reply submitWithKey(String key, InProcessCluster cluster) {
        var submit =
                new Request.Submit(key, originWithKey(key), RunState.stopped(Phase.CANCELLED, List.of(), null, ""));
        var last = new AtomicReference<Reply>();
        InProcessCluster.await(() -> last.updateAndGet(_ -> cluster.ask(submit)) != null
                && !(last.get() instanceof Reply.NotYet || last.get() instanceof Reply.Redirect));
        return last.get();
    }

    private static Origin originWithKey(String key) {
        BlobRef none = Origin.UNKNOWN.jar();
        return new Origin("keyed", none, "", none, "", "", 0, new RunOptions("", key, 0));
    }

    private static List<SavedResult> later(int count, BlobRef content) {
        return IntStream.range(0, count)
                .mapToObj(n -> new SavedResult("later" + n, content))
                .toList();
    }

    private static Recovery.Report recover(InProcessCluster cluster) throws IOException, InterruptedException {
        try (Recovery recovery = Recoveries.survey(cluster.config, List.of())) {
            return recovery.carryOut(0);
        }
    }
}
