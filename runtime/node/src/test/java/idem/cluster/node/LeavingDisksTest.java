package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.api.Program;
import idem.api.Wiring;
import idem.cluster.index.ResultIndex;
import idem.cluster.ledger.DiskReconciliation;
import idem.cluster.ledger.NodeIdentity;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.Origin;
import idem.cluster.ledger.RunListing;
import idem.cluster.membership.Directory;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.CommitWatermark;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.recovery.Recovery;
import idem.cluster.store.BlobClient;
import idem.cluster.store.Folders;
import idem.cluster.transport.Address;
import idem.cluster.transport.Build;
import idem.cluster.transport.Sha256;
import idem.cluster.transport.Transport;
import idem.engine.plan.Submission;
import idem.engine.ports.BlobRef;
import idem.engine.run.Phase;
import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import idem.engine.run.SavedResult;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is on a disk that leaves must have been read back from those that stay. */
@Execution(ExecutionMode.CONCURRENT)
class LeavingDisksTest {
    private static final byte[] CONTENT = {4};
    private static final SavedResult ONLY = new SavedResult("only", new BlobRef(Sha256.of(CONTENT), 1, List.of()));

    @TempDir
    Path root;

    @Test
    void aRottenCopyIsReplacedBeforeTheSoundOnesLeave() throws IOException {
        try (var cluster = new InProcessCluster(root, 3)) {
            SavedResult result = squares(cluster).getFirst();
            List<Address> nodes = cluster.addresses();
            InProcessCluster.await(() -> nodes.stream().allMatch(node -> Files.exists(copyOf(result, cluster, node))));
            Files.writeString(copyOf(result, cluster, nodes.getFirst()), "#");

            nodes.subList(1, 3).forEach(node -> cluster.client.drain(node, true));
            nodes.subList(1, 3).forEach(cluster.client::awaitDrained);

            assertThat(copyOf(result, cluster, nodes.getFirst())).hasContent("1");
        }
    }

    @Test
    void aDrainWaitsForAMachineThatStaysAndIsDown() throws IOException {
        try (var cluster = new InProcessCluster(root, 3)) {
            Address leaving = drainWhileTheLastIsDown(cluster);
            InProcessCluster.await(() -> {
                Reply reply = cluster.ask(new Request.Drained(leaving));
                assertThat(reply).isNotEqualTo(new Reply.Done());
                return reply instanceof Reply.NotYet(String why) && why.contains("have read back");
            });
            for (long untilNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(2); System.nanoTime() - untilNs < 0; ) {
                assertThat(cluster.ask(new Request.Drained(leaving))).isNotEqualTo(new Reply.Done());
            }
        }
    }

    @Test
    void itSaysWhichMachineItWaitsFor() throws IOException {
        try (var cluster = new InProcessCluster(root, 3)) {
            Address leaving = drainWhileTheLastIsDown(cluster);

            InProcessCluster.await(() -> {
                if (cluster.ask(new Request.Drained(leaving)) instanceof Reply.NotYet(String why)
                        && why.contains("have read back")) {
                    assertThat(why)
                            .as("why the drain waits")
                            .contains(cluster.addresses().getLast().toString());
                    return true;
                }
                return false;
            });
        }
    }

    /** Returns the draining node, which has results that the stopped one lacks. */
    private static Address drainWhileTheLastIsDown(InProcessCluster cluster) {
        List<Address> down = cluster.addresses().subList(2, 3);
        cluster.kill(down);
        cluster.awaitStatus(status -> status.live().size() == 2);
        squares(cluster);
        Address leaving = cluster.addresses().getFirst();
        cluster.client.drain(leaving, true);
        return leaving;
    }

    public static final class Greeting implements Program {
        @Override
        public void wire(Wiring wiring) {
            wiring.create("greeter", RunsTest.Task.class, () -> System.out.println("hello"))
                    .start();
        }
    }

    @Test
    void aProgramsLogIsCopiedBeforeItsNodeLeaves() throws IOException {
        try (var cluster = new InProcessCluster(root, 1)) {
            Address leaving = cluster.addresses().getFirst();
            String run = cluster.client
                    .await(RunsTest.submit(cluster, Greeting.class), _ -> {}, _ -> {})
                    .identity();
            InProcessCluster.await(() -> logOn(cluster, leaving, run).contains("hello"));
            Address staying = cluster.newAddress();
            cluster.start(List.of(staying));
            cluster.awaitSettled(2);

            cluster.client.drain(leaving, true);
            cluster.client.awaitDrained(leaving);

            assertThat(logOn(cluster, staying, run))
                    .as("the log on the node that stays")
                    .contains("hello");
        }
    }

    private static String logOn(InProcessCluster cluster, Address node, String run) {
        return cluster.send(node, new Request.ReadLog(run, "", 0)).join().toString();
    }

    @Test
    void aRemovalDoesNotWaitForItIfNothingHasBeenSaved() throws IOException {
        try (var cluster = new InProcessCluster(root, 3)) {
            Address leader = cluster.client.status().leader().address();
            List<Address> followers = cluster.addresses().stream()
                    .filter(node -> !node.equals(leader))
                    .toList();
            cluster.kill(followers.subList(0, 1));

            InProcessCluster.await(() -> cluster.ask(new Request.Remove(followers.getLast())) instanceof Reply.Done);

            assertThat(cluster.awaitSettled(1).voters()).hasSize(1);
        }
    }

    @Test
    void resultsLeaveADiskThatIsNotYetOnRecordAsTheirHolder() throws IOException {
        try (var cluster = new InProcessCluster(root, 3)) {
            Address returned = cluster.newAddress();
            Node.format(cluster.config, returned, cluster.data(returned));
            List<SavedResult> results = new ArrayList<>();
            for (int i = 0; i < 600; i++) {
                byte[] content = Integer.toString(i).getBytes(StandardCharsets.UTF_8);
                results.add(new SavedResult("part-" + i, new BlobRef(Sha256.of(content), content.length, List.of())));
                Path copy = copyOf(results.getLast(), cluster, returned);
                Files.createDirectories(copy.getParent());
                Files.write(copy, content);
            }
            cluster.start(List.of(returned));
            cluster.awaitSettled(4);
            cluster.client.drain(returned, true);
            var missing = new Request.Restore(new RunListing(1, "missing", null, null, results, List.of()));
            InProcessCluster.await(() -> cluster.ask(missing) instanceof Reply.Done);

            cluster.client.awaitDrained(returned);

            assertThat(results)
                    .allMatch(result -> cluster.addresses().subList(0, 3).stream()
                                    .filter(node -> Files.exists(copyOf(result, cluster, node)))
                                    .count()
                            >= 2);
        }
    }

    @Test
    void aDiskThatKnowsAForgottenRunStaysUntilThatHasBeenRecovered() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            Address returned = cluster.newAddress();
            Node.format(cluster.config, returned, cluster.data(returned));
            byte[] content = {4};
            var result = new SavedResult("only", new BlobRef(Sha256.of(content), 1, List.of()));
            Files.createDirectories(copyOf(result, cluster, returned).getParent());
            Files.write(copyOf(result, cluster, returned), content);
            new ResultIndex(cluster.data(returned).resolve("index"))
                    .keep(List.of(new RunListing(1, "forgotten", null, null, List.of(result), List.of())));
            cluster.start(List.of(returned));
            cluster.awaitSettled(2);

            cluster.client.drain(returned, true);
            InProcessCluster.await(() -> {
                Reply reply = cluster.ask(new Request.Drained(returned));
                assertThat(reply).isNotEqualTo(new Reply.Done());
                return reply instanceof Reply.NotYet(String why) && why.contains("idem cluster recover");
            });
            try (Recovery recovery = Recoveries.survey(cluster.config, List.of())) {
                recovery.carryOut(0);
            }
            cluster.client.awaitDrained(returned);

            assertThat(copyOf(result, cluster, cluster.addresses().getFirst())).hasBinaryContent(content);
        }
    }

    @Test
    void aDiskWithAResultOfTheLastSecondStaysUntilThatHasBeenRecovered() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            var cutShort = new Request.Restore(new RunListing(1, "cut", null, null, List.of(), List.of()));
            InProcessCluster.await(() -> cluster.ask(cutShort) instanceof Reply.Done);
            var neverStored = new SavedResult("never", new BlobRef(Sha256.of(new byte[0]), 0, List.of()));
            Address returned = diskWithTheOnlyCopy(
                    cluster, new RunListing(1, "cut", null, null, List.of(), List.of(ONLY, neverStored)));
            cluster.start(List.of(returned));
            cluster.awaitSettled(2);

            cluster.client.drain(returned, true);
            awaitObstacle(cluster, returned, "idem cluster recover");
            try (Recovery recovery = Recoveries.survey(cluster.config, List.of())) {
                recovery.carryOut(0);
            }
            cluster.client.awaitDrained(returned);

            assertThat(copyOf(ONLY, cluster, cluster.addresses().getFirst())).hasBinaryContent(CONTENT);
        }
    }

    @Test
    void aDisputedResultHoldsUpNoDiskButItsOwn() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            var other = new SavedResult(ONLY.name(), new BlobRef(Sha256.of(new byte[0]), 0, List.of()));
            Address holder =
                    diskWithTheOnlyCopy(cluster, new RunListing(1, "cut", null, null, List.of(), List.of(other, ONLY)));
            Address bystander = cluster.newAddress();
            cluster.start(List.of(holder, bystander));
            cluster.awaitSettled(3);
            try (Recovery recovery = Recoveries.survey(cluster.config, List.of())) {
                assertThat(recovery.carryOut(0).kept().runs().getFirst().disputed())
                        .hasSize(2);
            }
            cluster.awaitStatus(status -> status.behind().contains("cut"));

            cluster.client.drain(bystander, true);
            cluster.client.awaitDrained(bystander);

            cluster.client.drain(holder, true);
            awaitObstacle(cluster, holder, "--lost");
        }
    }

    @Test
    void twoConfirmedHashesForOneNameHoldUpOnlyTheDisksThatHaveACopy() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            var end = new RunListing.Stop(Phase.CANCELLED, null, "", 1);
            var other = new SavedResult(ONLY.name(), new BlobRef(Sha256.of(new byte[0]), 0, List.of()));
            Address holder =
                    diskWithTheOnlyCopy(cluster, new RunListing(1, "torn", null, end, List.of(ONLY), List.of()));
            Address bystander =
                    diskWithTheOnlyCopy(cluster, new RunListing(1, "torn", null, end, List.of(other), List.of()));
            Files.delete(copyOf(ONLY, cluster, bystander));
            cluster.start(List.of(holder, bystander));
            cluster.awaitSettled(3);
            try (Recovery recovery = Recoveries.survey(cluster.config, List.of())) {
                assertThat(recovery.carryOut(0).kept().runs().getFirst().disputed())
                        .hasSize(2);
            }

            cluster.client.drain(bystander, true);
            InProcessCluster.await(() -> cluster.ask(new Request.Drained(bystander)) instanceof Reply.Done);

            cluster.client.drain(holder, true);
            awaitObstacle(cluster, holder, "--lost");
        }
    }

    @Test
    void aStoppedDiskWithAForgottenRunStaysThoughTheLeaderHasChanged() throws IOException {
        try (var cluster = new InProcessCluster(root, 5)) {
            List<Address> voters = cluster.addresses();
            Address returned =
                    diskWithTheOnlyCopy(cluster, new RunListing(1, "forgotten", null, null, List.of(ONLY), List.of()));
            cluster.start(List.of(returned));
            cluster.awaitStatus(
                    status -> status.live().stream().anyMatch(node -> node.account() == DiskReconciliation.AHEAD));

            cluster.kill(List.of(returned));
            cluster.kill(voters);
            cluster.start(voters);
            cluster.awaitSettled(5);
            cluster.client.drain(returned, true);

            awaitObstacle(cluster, returned, "--lost");
        }
    }

    @Test
    void aDiskWithAForgottenRunIsOnRecordAsAheadFromWhenItJoins() throws IOException {
        try (var cluster = new InProcessCluster(root, 5)) {
            List<Address> voters = cluster.addresses();
            Address returned =
                    diskWithTheOnlyCopy(cluster, new RunListing(1, "forgotten", null, null, List.of(ONLY), List.of()));
            cluster.start(List.of(returned));
            assertThat(cluster.awaitStatus(status -> status.nodes().size() == 6)
                            .nodes()
                            .getLast()
                            .account())
                    .isEqualTo(DiskReconciliation.AHEAD);
            cluster.kill(cluster.addresses());
            cluster.start(voters);
            cluster.awaitSettled(5);

            cluster.client.drain(returned, true);

            awaitObstacle(cluster, returned, "--lost");
        }
    }

    @Test
    void afterARecoveryAStoppedDiskLeavesOnlyIfItsCopiesWereSeen() throws Exception {
        try (var cluster = new InProcessCluster(root, 5)) {
            cluster.kill(cluster.addresses());
            for (Address node : cluster.addresses()) {
                Folders.delete(cluster.data(node).resolve("control"));
            }
            cluster.start(cluster.addresses());
            try (Recovery recovery = Recoveries.survey(cluster.config, List.of())) {
                recovery.carryOut(0);
            }
            cluster.awaitSettled(5);
            Address seen = cluster.newAddress();
            cluster.start(List.of(seen));
            cluster.awaitStatus(status -> status.live().size() == 6
                    && status.live().stream().allMatch(node -> node.account() == DiskReconciliation.RECONCILED));
            cluster.kill(List.of(seen));
            Address unseen = cluster.newAddress();
            var joinAndStop =
                    new Request.Join(new NodeIdentity(1, "unseen", unseen, "unseen", 1), 0, CommitWatermark.NONE);
            InProcessCluster.await(() -> cluster.ask(joinAndStop) instanceof Reply.Joined);
            cluster.awaitSettled(5);

            cluster.client.drain(seen, true);
            cluster.client.drain(unseen, true);

            cluster.client.awaitDrained(seen);
            awaitObstacle(cluster, unseen, "--lost");
        }
    }

    @Test
    void aStoppedDiskThatARecoveryDidNotSeeStaysThoughTheGroupWasKept() throws Exception {
        try (var cluster = new InProcessCluster(root, 5)) {
            Address unseen = cluster.newAddress();
            cluster.start(List.of(unseen));
            cluster.awaitSettled(6);
            try (Recovery recovery = Recoveries.survey(cluster.config, List.of())) {
                recovery.carryOut(0);
            }
            cluster.awaitStatus(
                    status -> status.live().stream().allMatch(node -> node.account() == DiskReconciliation.RECONCILED));
            cluster.kill(List.of(unseen));
            cluster.awaitSettled(5);
            try (Recovery recovery = Recoveries.survey(cluster.config, List.of())) {
                recovery.carryOut(0);
            }

            cluster.client.drain(unseen, true);

            awaitObstacle(cluster, unseen, "--lost");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aProgramThatIsOnlyOnNodesThatHaveLeftIsNotAccepted(boolean stopped) throws IOException {
        try (var cluster = new InProcessCluster(root, 3)) {
            cluster.start(List.of(cluster.newAddress(), cluster.newAddress()));
            ClusterStatus status = cluster.awaitSettled(5);
            Directory leaving = new Directory(_ -> new CompletableFuture<>());
            leaving.update(status.nodes().subList(3, 5));
            Submission submission = Submission.inShards(
                    Verifier.check(ProgramSource.ofClass(LostGroupTest.Squares.class), MemoryInput.EMPTY), 1);
            RunState live;
            try (Transport transport = Transport.client(cluster.config);
                    BlobClient blobs = new BlobClient(transport, leaving)) {
                live = RunState.submitted(
                        blobs.putDurable(submission.plan()).join(),
                        submission.packsAndOriginals().stream()
                                .map(pack -> blobs.putDurable(pack).join())
                                .toList(),
                        submission.shards());
            }
            // The plan of a run that has stopped is not checked, so only its copies can keep it out.
            var submit = new Request.Submit(
                    "late",
                    new Origin("late", live.plan(), "", live.plan(), "", Build.describe(), 0),
                    stopped ? live.apply(new RunCommand.Cancel()) : live);

            for (NodeRecord node : leaving.records()) {
                cluster.client.drain(node.address(), true);
            }
            assertThat(answer(cluster, submit)).isNotInstanceOf(Reply.Submitted.class);
            leaving.records().forEach(node -> cluster.client.remove(node.address()));
            assertThat(answer(cluster, submit)).isNotInstanceOf(Reply.Submitted.class);

            assertThat(cluster.recorded()).isEmpty();
        }
    }

    @Test
    void aSubmissionIsToldOfTheDiskThatStaysAndTakesNoWrites() throws IOException {
        try (var cluster = new InProcessCluster(root, 3)) {
            cluster.client.drain(cluster.addresses().getFirst(), true);
            Address broken = cluster.addresses().getLast();
            Path uploads = cluster.data(broken).resolve("blobs/uploads");
            InProcessCluster.await(() -> uploads.toFile().delete());

            assertThatThrownBy(() -> squares(cluster)).hasMessageContainingAll(broken.toString(), "undo a drain");
        }
    }

    static List<SavedResult> squares(InProcessCluster cluster) {
        long run = RunsTest.submit(cluster, LostGroupTest.Squares.class);
        cluster.client.await(run, _ -> {}, _ -> {});
        return cluster.client.results(run);
    }

    static Path copyOf(SavedResult result, InProcessCluster cluster, Address node) {
        return cluster.data(node).resolve("blobs/copies").resolve(result.sha256());
    }

    private static Address diskWithTheOnlyCopy(InProcessCluster cluster, RunListing known) throws IOException {
        Address node = cluster.newAddress();
        Node.format(cluster.config, node, cluster.data(node));
        Files.createDirectories(copyOf(ONLY, cluster, node).getParent());
        Files.write(copyOf(ONLY, cluster, node), CONTENT);
        new ResultIndex(cluster.data(node).resolve("index")).keep(List.of(known));
        return node;
    }

    static void awaitObstacle(InProcessCluster cluster, Address leaving, String words) {
        InProcessCluster.await(() -> {
            Reply reply = cluster.ask(new Request.Drained(leaving));
            assertThat(reply).isNotEqualTo(new Reply.Done());
            return reply instanceof Reply.NotYet(String why) && why.contains(words);
        });
    }

    private static Reply answer(InProcessCluster cluster, Request request) {
        AtomicReference<Reply> reply = new AtomicReference<>();
        InProcessCluster.await(() ->
                reply.updateAndGet(_ -> cluster.ask(request)) != null && !(reply.get() instanceof Reply.Redirect));
        return reply.get();
    }
}
