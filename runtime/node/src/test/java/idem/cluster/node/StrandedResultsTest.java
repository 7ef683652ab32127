package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.consensus.ratis.MirroredFile;
import idem.cluster.index.ResultIndex;
import idem.cluster.ledger.NodeIdentity;
import idem.cluster.node.disk.DataFolder;
import idem.cluster.node.disk.DiskReader;
import idem.cluster.protocol.CommitWatermark;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.RunStatus;
import idem.cluster.recovery.Recovery;
import idem.cluster.store.Folders;
import idem.cluster.store.ResultLabel;
import idem.cluster.transport.Address;
import idem.cluster.transport.RunSerial;
import idem.cluster.transport.Sha256;
import idem.engine.ports.BlobRef;
import idem.engine.run.Phase;
import idem.engine.run.SavedResult;
import idem.engine.wire.RecordCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A result was saved so late that only its holder heard of it, or was stored and never saved. The voter then goes back to a
 * backup in which the run is running, and one other disk has the result.
 */
@Execution(ExecutionMode.CONCURRENT)
class StrandedResultsTest {
    private static final byte[] CONTENT = {4};
    private static final SavedResult LAST = new SavedResult("last", new BlobRef(Sha256.of(CONTENT), 1, List.of()));

    private static final int MORE_THAN_A_MARK_LAGS = 30;

    /** How far the holder's mark is ahead of the backup. */
    enum Lead {
        NONE,
        SAME_LEADER,
        NEW_LEADER
    }

    @TempDir
    Path root;

    @Test
    void itOutlastsACancellationOfTheRestoredRun() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            Address holder = restoreBesideAHolder(cluster, Lead.NEW_LEADER, true);
            cluster.client.cancel(1);
            awaitTheEndInTheIndex(cluster);
            cluster.start(List.of(holder));
            InProcessCluster.await(() -> cluster.ask(new Request.Status()) instanceof Reply.NotYet);

            recover(cluster, holder);

            assertKept(cluster, Phase.CANCELLED);
            recover(cluster, holder);
            assertKept(cluster, Phase.CANCELLED);
        }
    }

    @Test
    void itsDiskStaysIfItReturnsOnlyAfterTheRecovery() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            Address holder = restoreBesideAHolder(cluster, Lead.NEW_LEADER, true);
            cluster.client.cancel(1);
            recover(cluster, holder);
            cluster.start(List.of(holder));
            cluster.awaitSettled(2);

            cluster.client.drain(holder, true);
            LeavingDisksTest.awaitObstacle(cluster, holder, "idem cluster recover");
            recover(cluster, holder);
            cluster.client.awaitDrained(holder);

            assertKept(cluster, Phase.CANCELLED);
        }
    }

    @Test
    void aRunThatIsStillRunningGetsItToo() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            Address holder = restoreBesideAHolder(cluster, Lead.NEW_LEADER, true);
            recover(cluster, holder);
            cluster.start(List.of(holder));
            cluster.awaitSettled(2);

            recover(cluster, holder);

            assertKept(cluster, Phase.RUNNING);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"SAME_LEADER", "NEW_LEADER"})
    void itsDiskStaysIfItReturnsOnlyAfterANewGroupWasMade(Lead lead) throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            Address holder = restoreBesideAHolder(cluster, lead, true);
            cancelAndLoseTheGroup(cluster);
            recover(cluster, cluster.addresses().getFirst());
            cluster.start(List.of(holder));
            cluster.awaitSettled(2);

            cluster.client.drain(holder, true);
            LeavingDisksTest.awaitObstacle(cluster, holder, "idem cluster recover");
            recover(cluster, holder);
            cluster.client.awaitDrained(holder);

            assertKept(cluster, Phase.CANCELLED);
        }
    }

    @Test
    void itIsKeptThoughNoLeaderMetItsDiskAndThatKnowsNoOtherLeader() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            Address holder = restoreBesideAHolder(cluster, Lead.SAME_LEADER, true);
            cancelAndLoseTheGroup(cluster);
            cluster.start(List.of(holder));

            recover(cluster, holder);

            assertKept(cluster, Phase.CANCELLED);
        }
    }

    @Test
    void aDiskThatReturnsLateAddsNothingToARunThatWasCancelledInTheOnlyHistory() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            Address holder = restoreBesideAHolder(cluster, Lead.NONE, false);
            cancelAndLoseTheGroup(cluster);
            recover(cluster, cluster.addresses().getFirst());
            cluster.start(List.of(holder));
            cluster.awaitSettled(2);

            recover(cluster, holder);

            assertThat(cluster.client.results(1)).hasSize(3);
            assertThat(cluster.client.status().behind()).isEmpty();
        }
    }

    @Test
    void aRecoveryFindsTheDisksThatHaltedTheGroupThoughNobodyNamesThem() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            Address first = restoreBesideAHolder(cluster, Lead.NEW_LEADER, true);
            Address second = cluster.newAddress();
            cluster.start(List.of(first));
            InProcessCluster.await(() -> cluster.ask(new Request.Status()) instanceof Reply.NotYet);
            Path voter = cluster.data(cluster.addresses().getFirst());
            var join = new Request.Join(
                    new NodeIdentity(1, "second", second, "second", 1), 0, markOf(cluster.data(first)));
            InProcessCluster.await(() -> cluster.ask(join) instanceof Reply.NotYet);

            try (Recovery recovery = Recoveries.survey(cluster.config, List.of())) {
                assertThat(recovery.survivors().nodes()).contains(first);
                assertThat(recovery.survivors().silent()).containsExactly(second);
            }
            assertThat(new DiskReader(voter).contents().nodes()).contains(first);
        }
    }

    /** The backup has the cancellation only in its log, and a result that was stored but never saved. */
    @Test
    void nothingIsAddedToARunThatWasCancelledJustBeforeTheBackup() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            Address voter = cluster.addresses().getFirst();
            long run = RunsTest.submit(cluster, LostGroupTest.SquaresAndThenNoEnd.class);
            InProcessCluster.await(() -> cluster.client.results(run).size() == 3);
            String identity = cluster.client.status().runs().getFirst().identity();
            cluster.client.cancel(run);
            awaitTheEndInTheIndex(cluster);
            Path backup = cluster.backUp(voter);
            goOnUnderTheSameLeader(cluster);
            cluster.kill(List.of(voter));
            Address witness = copyWithoutItsReplica(cluster);
            cluster.restore(voter, backup);
            Files.delete(DataFolder.indexIn(cluster.data(voter)));
            store(cluster, voter, identity);
            cluster.start(List.of(witness, voter));
            InProcessCluster.await(() -> cluster.ask(new Request.Status()) instanceof Reply.NotYet);

            for (int time = 0; time < 2; time++) {
                recover(cluster, witness);

                assertThat(cluster.client.results(run)).hasSize(3);
                assertThat(cluster.client.status().behind()).isEmpty();
            }
        }
    }

    /** But for the confirmation, the disks are as if the result had never been saved, and the voter had only restarted. */
    @Test
    void itIsKeptThoughItsDiskKnowsNothingThatTheBackupLacks() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            Address holder = restoreBesideAHolder(cluster, Lead.NONE, true);
            cluster.client.cancel(1);
            cluster.start(List.of(holder));
            cluster.awaitSettled(2);

            recover(cluster, holder);

            assertKept(cluster, Phase.CANCELLED);
        }
    }

    @Test
    void nothingIsAddedToACancelledRunThatAnotherHistoryOnlyStored() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            Address holder = restoreBesideAHolder(cluster, Lead.NEW_LEADER, false);
            cluster.client.cancel(1);
            awaitTheEndInTheIndex(cluster);
            cluster.start(List.of(holder));
            InProcessCluster.await(() -> cluster.ask(new Request.Status()) instanceof Reply.NotYet);

            recover(cluster, holder);
            assertThat(cluster.client.results(1)).hasSize(3);
            assertThat(cluster.client.status().behind()).isEmpty();
        }
    }

    @Test
    void aNewGroupAddsNothingToARunThatWasCancelledInTheOnlyHistory() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            List<Address> founder = cluster.addresses();
            Address holder = restoreBesideAHolder(cluster, Lead.NONE, false);
            cluster.client.cancel(1);
            awaitTheEndInTheIndex(cluster);
            cluster.kill(founder);
            Folders.delete(DataFolder.controlIn(cluster.data(founder.getFirst())));
            cluster.start(cluster.addresses());

            recover(cluster, holder);

            assertThat(cluster.client.results(1)).hasSize(3);
            assertThat(cluster.client.status().behind()).isEmpty();
        }
    }

    /** Returns the holder, which is down, and has no replica. */
    private static Address restoreBesideAHolder(InProcessCluster cluster, Lead lead, boolean saved) throws IOException {
        List<Address> founder = cluster.addresses();
        long run = RunsTest.submit(cluster, LostGroupTest.SquaresAndThenNoEnd.class);
        InProcessCluster.await(() -> cluster.client.results(run).size() == 3);
        String identity = cluster.client.status().runs().getFirst().identity();
        if (lead != Lead.SAME_LEADER) {
            cluster.kill(founder);
        }
        Path backup = cluster.backUp(founder.getFirst());
        if (lead == Lead.SAME_LEADER) {
            goOnUnderTheSameLeader(cluster);
            cluster.kill(founder);
        } else if (lead == Lead.NEW_LEADER) {
            cluster.start(founder);
            InProcessCluster.await(() -> leaderOfTheMark(cluster.data(founder.getFirst())) != leaderOfTheMark(backup));
            cluster.kill(founder);
        }
        Address holder = copyWithoutItsReplica(cluster);
        store(cluster, holder, identity);
        if (saved) {
            new ResultIndex(DataFolder.indexIn(cluster.data(holder)))
                    .confirm(1, identity, RunSerial.NONE, List.of(LAST));
        }
        cluster.restore(founder.getFirst(), backup);
        cluster.start(founder);
        cluster.awaitSettled(1);
        return holder;
    }

    /** Returns a new node, whose disk knows all that the founder's does. */
    private static Address copyWithoutItsReplica(InProcessCluster cluster) throws IOException {
        Address node = cluster.newAddress();
        Path data = cluster.data(node);
        cluster.restore(node, cluster.data(cluster.addresses().getFirst()));
        Files.delete(data.resolve("identity"));
        Files.delete(data.resolve("identity.mirror"));
        Folders.delete(DataFolder.controlIn(data));
        return node;
    }

    private static void store(InProcessCluster cluster, Address node, String identity) throws IOException {
        Files.write(LeavingDisksTest.copyOf(LAST, cluster, node), CONTENT);
        new ResultIndex(DataFolder.indexIn(cluster.data(node)))
                .label(new ResultLabel(1, identity, RunSerial.NONE, LAST.name()), LAST.firstChunk());
    }

    /** Returns once the founder's mark is past all that had been committed before. */
    private static void goOnUnderTheSameLeader(InProcessCluster cluster) {
        Path data = cluster.data(cluster.addresses().getFirst());
        long before = markOf(data).version();
        InProcessCluster.await(() -> cluster.ask(new Request.SkipRuns(1)) instanceof Reply.Done
                && markOf(data).version() > before + MORE_THAN_A_MARK_LAGS);
    }

    private static void cancelAndLoseTheGroup(InProcessCluster cluster) throws IOException {
        List<Address> founder = cluster.addresses().subList(0, 1);
        cluster.client.cancel(1);
        awaitTheEndInTheIndex(cluster);
        cluster.kill(founder);
        Folders.delete(DataFolder.controlIn(cluster.data(founder.getFirst())));
        cluster.start(founder);
    }

    private static long leaderOfTheMark(Path data) {
        return markOf(data).nonce();
    }

    private static CommitWatermark markOf(Path data) {
        return MirroredFile.read(data.resolve("mark"))
                .map(RecordCodec.of(CommitWatermark.class)::decode)
                .orElseThrow();
    }

    private static void awaitTheEndInTheIndex(InProcessCluster cluster) {
        Path index = DataFolder.indexIn(cluster.data(cluster.addresses().getFirst()));
        InProcessCluster.await(() -> ResultIndex.read(index).anyMatch(run -> run.stop() != null));
    }

    private static void assertKept(InProcessCluster cluster, Phase phase) {
        List<SavedResult> results = cluster.client.results(1);
        assertThat(results)
                .as("the run's results")
                .hasSize(4)
                .last()
                .matches(last -> last.name().equals(LAST.name()));
        assertThat(cluster.client.fetch(results.getLast())).isEqualTo(CONTENT);
        assertThat(cluster.client.status().runs()).extracting(RunStatus::phase).containsExactly(phase);
        assertThat(cluster.client.status().behind()).isEmpty();
    }

    private static void recover(InProcessCluster cluster, Address holder) throws IOException, InterruptedException {
        try (Recovery recovery = Recoveries.survey(cluster.config, List.of(holder))) {
            recovery.carryOut(0);
        }
    }
}
