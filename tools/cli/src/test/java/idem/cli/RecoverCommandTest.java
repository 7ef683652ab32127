package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cli.cluster.UnfinishedRecovery;
import idem.cli.command.ExitCode;
import idem.cli.manifest.ManifestOption;
import idem.cluster.client.ClusterClient;
import idem.cluster.ledger.IndexProgress;
import idem.cluster.ledger.NodeIdentity;
import idem.cluster.ledger.RunListing;
import idem.cluster.node.NodeRunner;
import idem.cluster.node.NodeSettings;
import idem.cluster.node.disk.DiskReader;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.CommitWatermark;
import idem.cluster.protocol.IndexSummary;
import idem.cluster.protocol.Request;
import idem.cluster.recovery.DiskInventory;
import idem.cluster.store.Folders;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.FreePorts;
import idem.cluster.transport.RunSerial;
import idem.cluster.transport.Sha256;
import idem.cluster.transport.Transport;
import idem.engine.ports.BlobRef;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What an operator does after a disaster, to node processes. */
@Timeout(240)
class RecoverCommandTest {
    @TempDir
    Path folder;

    @AfterEach
    void stopTheNodes() {
        succeed("cluster", "down");
    }

    @Test
    void resultsOutliveThreeOfFiveVoters() throws IOException {
        succeed("cluster", "up", "--nodes", 5, "--heap", "256m", "--cores", 1);
        succeed("submit", "hello", "--out", folder.resolve("first"));
        succeed("cluster", "down");
        Path result = onlyFileIn("first");
        String sha256 = Sha256.of(Files.readAllBytes(result));
        List<Path> survivors = twoDisksWithACopyOfEverything();
        for (int node = 0; node < 5; node++) {
            if (!survivors.contains(data(node))) {
                Folders.delete(data(node));
            }
        }
        Path holder =
                survivors.stream().filter(disk -> holds(disk, sha256)).findAny().orElseThrow();

        assertThat(succeed("results", "--data", holder, "--out", folder.resolve("offline"))
                        .out())
                .contains(sha256, result.getFileName().toString());
        assertThat(onlyFileIn("offline")).hasSameBinaryContentAs(result);

        assertThat(succeed("cluster", "recover").out())
                .contains("run 1, hello: ", "made a new control group (voters: 5");
        succeed("results", 1, "--out", folder.resolve("again"));
        assertThat(onlyFileIn("again")).hasSameBinaryContentAs(result);
        assertThat(identityIn("again")).isEqualTo(identityIn("first")).isEqualTo(identityIn("offline"));
        assertThat(Invocation.of("verify", "hello", "--out", folder.resolve("again"))
                        .out())
                .contains("identical");

        succeed("cluster", "down");
        for (int node = 0; node < 5; node++) {
            Files.writeString(data(node).resolve("blobs/copies/" + sha256), "rotten");
        }
        Invocation rotten = invoke("results", "--data", folder.resolve("cluster"), "--out", folder.resolve("none"));
        assertThat(rotten.exitCode()).isOne();
        assertThat(rotten.out()).contains("(missing)");
        assertThat(folder.resolve("none")).isEmptyDirectory();

        succeed("cluster", "up");
        Invocation gone = invoke("results", 1, "--out", folder.resolve("gone"));
        assertThat(gone.exitCode()).isOne();
        assertThat(gone.out()).contains(result.getFileName() + "  (missing)");
        assertThat(identityIn("gone")).isEqualTo(identityIn("first"));
    }

    @Test
    void aClusterThatIsRestoredFromABackupSaysWhatItForgotAndGivesNoRunsNameToAnother() throws IOException {
        succeed("cluster", "up", "--nodes", 3, "--heap", "256m", "--cores", 1);
        succeed("submit", "hello", "--out", folder.resolve("kept"));
        succeed("cluster", "down");
        for (int node = 0; node < 3; node++) {
            Folders.copy(data(node), folder.resolve("backup-" + node));
        }
        succeed("cluster", "up");
        succeed("submit", "hello", "--out", folder.resolve("forgotten"));
        succeed("cluster", "down");
        for (int node = 0; node < 3; node++) {
            Backups.restoreUnnoticed(folder.resolve("backup-" + node), data(node));
        }
        succeed("cluster", "up");

        assertThat(succeed("status").err()).contains("has forgotten 1 of its runs, such as run 2", "cluster recover");
        assertThat(succeed("submit", "hello", "--out", folder.resolve("later")).err())
                .contains("hello is run 3");
        assertThat(Stream.of("kept", "forgotten", "later").map(this::identityIn))
                .doesNotHaveDuplicates();
        assertThat(invoke("results", identityIn("forgotten")).err()).contains("has no run");
        assertThat(succeed("results", identityIn("kept")).out()).contains("run 1 (finished)");

        assertThat(succeed("cluster", "recover").out())
                .contains("run 2 (" + identityIn("forgotten") + ") was submitted from here", "kept the control group");
        assertThat(succeed("status").err()).isEmpty();
    }

    @Test
    void aNumberThatAnotherClientWasGivenAgainNamesNeitherRun() throws IOException {
        forgetTheSecondRun();
        Path elsewhere = Files.createDirectory(folder.resolve("elsewhere"));
        Files.copy(folder.resolve("cluster/cluster.properties"), elsewhere.resolve("cluster.properties"));
        assertThat(Invocation.of("submit", "hello", "--cluster", elsewhere, "--out", folder.resolve("other"))
                        .err())
                .contains("hello is run 2");
        succeed("cluster", "recover");

        for (String command : List.of("results", "status", "cancel", "trace")) {
            Invocation ambiguous = invoke(command, 2);
            assertThat(ambiguous.exitCode()).as(command).isEqualTo(ExitCode.BAD_USAGE_OR_INPUT);
            assertThat(ambiguous.err()).contains(identityIn("forgotten"), identityIn("other"));
        }
        assertThat(succeed("results", identityIn("other")).out()).contains("run 2 (finished)");
    }

    @Test
    void aLostRunKeepsItsNumberWhenTheBackupIsRestoredOnceMore() throws IOException {
        forgetTheSecondRun();
        succeed("cluster", "recover");
        restoreTheBackup();

        assertThat(succeed("submit", "hello").err()).contains("hello is run 3");
        assertThat(invoke("results", 2).err()).contains("has no run 2", "it was submitted from here");
    }

    @Test
    void aRecoveryAsksTheNodesThatAnUnfinishedOneHadBegunToMove() throws IOException {
        succeed("cluster", "up", "--nodes", 1, "--heap", "256m", "--cores", 1);
        Address moved = FreePorts.onLoopback(1).getFirst();
        new UnfinishedRecovery(folder.resolve("cluster")).begin(List.of(moved), new PrintWriter(new StringWriter()));

        assertThat(succeed("cluster", "recover").out()).contains("nodes that did not: " + moved);
        assertThat(new UnfinishedRecovery(folder.resolve("cluster")).nodes()).isEmpty();
    }

    @Test
    void aDiskJoinsBesideItsOwnOlderBackup() throws Exception {
        try (NodeRunner original = startOn(runTheBackupInPlaceOfTheOriginal())) {
            assertThat(original.refusal()
                            .completeOnTimeout("", 20, TimeUnit.SECONDS)
                            .join())
                    .isEmpty();
        }
    }

    @Test
    void aDiskThatReturnsBesideItsBackupBringsItsResultsAsANewOne() throws Exception {
        Path original = runTheBackupInPlaceOfTheOriginal();

        try (NodeRunner _ = startOn(original);
                ClusterClient client = ClusterClient.connect(ClusterConfig.load(folder.resolve("cluster")))) {
            client.awaitMembers(2);
            succeed("cluster", "recover");
            succeed("results", identityIn("later"), "--out", folder.resolve("again"));
        }
        assertThat(onlyFileIn("again")).hasSameBinaryContentAs(onlyFileIn("later"));
    }

    @Test
    void aStoppedDiskThatIsAheadIsWarnedOfUnderEveryLeader() throws Exception {
        succeed("cluster", "up", "--nodes", 3, "--heap", "256m", "--cores", 1);
        Address ahead = FreePorts.onLoopback(1).getFirst();
        var index = new IndexSummary(
                Map.of("forgotten", new IndexProgress(1, RunSerial.NONE, 1, Set.of(), true, Set.of(), Set.of(), null)),
                true);
        var join = new Request.Join(
                new NodeIdentity(1, "ahead", ahead, "ahead", 1), 0, CommitWatermark.NONE, Set.of(), index);
        ClusterConfig config = ClusterConfig.load(folder.resolve("cluster"));
        try (Transport transport = Transport.client(config);
                ClusterClient client = ClusterClient.connect(config)) {
            new Calls(transport)
                    .send(client.status().leader().address(), join, Duration.ofMinutes(1))
                    .join();
            succeed("cluster", "down");
            succeed("cluster", "up");
            while (client.status().live().size() > 3) {
                Thread.sleep(100);
            }
        }

        assertThat(succeed("status").err()).contains(ahead + " is down", "idem cluster recover");
    }

    /** Returns the original, which alone has a run. */
    private Path runTheBackupInPlaceOfTheOriginal() throws IOException {
        succeed("cluster", "up", "--nodes", 1, "--heap", "256m", "--cores", 1);
        succeed("cluster", "down");
        Folders.copy(data(0), folder.resolve("backup"));
        succeed("cluster", "up");
        succeed("submit", "hello", "--out", folder.resolve("later"));
        succeed("cluster", "down");
        Folders.copy(data(0), folder.resolve("original"));
        Folders.delete(data(0));
        Folders.copy(folder.resolve("backup"), data(0));
        // In the same generation, the original would halt the group before it could be turned away.
        Folders.delete(data(0).resolve("control"));
        succeed("cluster", "recover");
        return folder.resolve("original");
    }

    private NodeRunner startOn(Path data) throws IOException {
        ClusterConfig config = ClusterConfig.load(folder.resolve("cluster"));
        return NodeRunner.start(
                new NodeSettings(config, FreePorts.onLoopback(1).getFirst(), "other", data, 1, false, false));
    }

    private void forgetTheSecondRun() throws IOException {
        succeed("cluster", "up", "--nodes", 1, "--heap", "256m", "--cores", 1);
        succeed("submit", "hello");
        succeed("cluster", "down");
        Folders.copy(data(0), folder.resolve("backup"));
        succeed("cluster", "up");
        succeed("submit", "hello", "--out", folder.resolve("forgotten"));
        restoreTheBackup();
    }

    private void restoreTheBackup() throws IOException {
        succeed("cluster", "down");
        Backups.restoreUnnoticed(folder.resolve("backup"), data(0));
        succeed("cluster", "up");
    }

    /** Each blob is on two or three of the five disks, and the receipt need not be on those that the result is on. */
    private List<Path> twoDisksWithACopyOfEverything() throws IOException {
        DiskInventory findings = new DiskInventory();
        for (int node = 0; node < 5; node++) {
            findings.add(node, new DiskReader(data(node)).contents());
        }
        RunListing run = findings.runs().getFirst().listing();
        List<BlobRef> needed = List.of(
                run.results().getFirst().firstChunk(),
                run.stop().outcome(),
                run.origin().inputs());
        return IntStream.range(0, 25)
                .mapToObj(pair -> List.of(data(pair / 5), data(pair % 5)))
                .filter(pair -> !pair.getFirst().equals(pair.getLast()))
                .filter(pair ->
                        needed.stream().allMatch(blob -> pair.stream().anyMatch(disk -> holds(disk, blob.sha256()))))
                .findFirst()
                .orElseThrow();
    }

    private static boolean holds(Path disk, String sha256) {
        return Files.exists(disk.resolve("blobs/copies/" + sha256));
    }

    private Path data(int node) {
        return folder.resolve("cluster/node-" + node + "/data");
    }

    private Path onlyFileIn(String name) throws IOException {
        try (Stream<Path> files = Files.list(folder.resolve(name))) {
            return files.findAny().orElseThrow();
        }
    }

    private String identityIn(String name) {
        return Objects.requireNonNull(
                new ManifestOption().load(folder.resolve(name)).manifest().identity());
    }

    private Invocation succeed(Object... arguments) {
        Invocation invocation = invoke(arguments);
        assertThat(invocation.exitCode()).as(invocation.err()).isZero();
        return invocation;
    }

    private Invocation invoke(Object... arguments) {
        return Invocation.of(Stream.concat(Stream.of(arguments), Stream.of("--cluster", folder.resolve("cluster")))
                .toArray());
    }
}
