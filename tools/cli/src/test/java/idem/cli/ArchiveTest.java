package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cli.archive.Minio;
import idem.cli.manifest.InputHasher;
import idem.cluster.client.ClusterClient;
import idem.cluster.node.Node;
import idem.cluster.node.NodeRunner;
import idem.cluster.node.NodeSettings;
import idem.cluster.store.Folders;
import idem.cluster.transport.ClusterConfig;
import idem.verifier.FolderInput;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Runs outlive their cluster in an archive, which also tells when a whole cluster has gone back. */
@Timeout(300)
@Execution(ExecutionMode.CONCURRENT)
class ArchiveTest {
    @TempDir
    Path folder;

    private final List<NodeRunner> running = new ArrayList<>();

    @AfterEach
    void stopNodes() throws IOException {
        while (!running.isEmpty()) {
            running.removeLast().close();
        }
    }

    @Test
    void theRunsOfADestroyedClusterAreListedFetchedAndVerifiedFromABucket() throws Exception {
        try (var minio = Minio.start(folder)) {
            Path jar = folder.resolve("bases.jar");
            Jars.pack(Path.of("target/test-classes"), "idem/samples/Bases", jar);
            found(1, "s3://runs/archive");
            spawn(minio, 0, "submit", "tally", "--set=reports=3", "--name=Q3", "--out=s3://runs/first");
            assertThat(spawn(minio, 2, "submit", "hello", "--out=s3://runs/first"))
                    .contains("is not a result of this run");
            spawn(minio, 0, "submit", jar, "--program=Net", "--input=s3://runs/first", "--detach");
            spawn(minio, 0, "wait", "--out", folder.resolve("then"));

            stopNodes();
            Folders.delete(machines());

            String archive = "--archive=s3://runs/archive";
            assertThat(spawn(minio, 0, "runs", archive)).containsSubsequence("Q3", "finished", "bases.jar", "finished");
            spawn(minio, 0, "results", 2, archive, "--out", folder.resolve("now"));
            assertThat(hashes("now")).isNotEmpty().isEqualTo(hashes("then"));
            assertThat(folder.resolve("now.manifest"))
                    .hasSameTextualContentAs(folder.resolve("then.manifest"))
                    .content()
                    .contains("\ninput ")
                    .doesNotContain(Minio.KEY, Minio.SECRET);
            assertThat(spawn(minio, 0, "verify", 1, archive)).contains("identical");
            assertThat(spawn(minio, 0, "verify", 2, archive)).contains("identical");
        }
    }

    @Test
    void aFolderHasPlainFilesOutlivesADeletionAndShowsAnAlteration() throws IOException {
        found(1, archive());
        idem(0, "submit", "tally", "--set=reports=3", "--out", folder.resolve("then"));
        idem(0, "submit", "hello", "--input-from=1");
        Path second = Files.createDirectory(folder.resolve("second"));
        assertThat(idem(0, "archive", "--archive", second))
                .contains("added to " + second + ": 2", "lacks 1 of its input files");
        assertThat(idem(0, "archive")).contains("there already: 2");
        idem(0, "delete", 1);

        Path results = archive()
                .resolve("runs")
                .resolve(ArchiveOption.open(archive().toString())
                        .runs()
                        .getFirst()
                        .identity())
                .resolve("results");
        assertThat(hashes(results.toString())).isEqualTo(hashes("then"));
        assertThat(Invocation.of("verify", 2, "--archive", archive()).out()).contains("identical");

        Path altered = results.resolve(hashes("then").firstKey());
        Files.write(altered, new byte[(int) Files.size(altered)]);
        assertThat(idem(1, "results", 1, "--archive", archive(), "--out", folder.resolve("now")))
                .contains("has been altered");
        assertThat(hashes("now")).hasSize(hashes("then").size() - 1);
        assertThat(Invocation.of("verify", 1, "--archive", archive()).out()).contains("different");
    }

    @Test
    void oneDamagedEntryKeepsNoOtherRunOutAndRetentionSparesWhatIsNotArchived() throws Exception {
        found(1, archive());
        Path elsewhere = Files.createDirectory(folder.resolve("elsewhere"));
        idem(0, "submit", "hello", "--name=damaged", "--archive", elsewhere);
        idem(0, "submit", "hello", "--name=late", "--archive", elsewhere);
        String damaged =
                ArchiveOption.open(elsewhere.toString()).runs().getFirst().identity();
        assertThat(idem(0, "retention", "2s")).contains("not yet archived");
        assertThat(idem(0, "changes")).contains("set retention to 2s, sparing what is not archived");
        idem(0, "submit", "hello", "--name=followed");

        assertThat(runsOnceRidOf("followed")).contains("damaged", "late");

        Files.writeString(archive().resolve("index/" + damaged + ".json"), "{");
        assertThat(idem(1, "archive")).contains("run 1 is not archived", "added to " + archive() + ": 1");
        assertThat(runsOnceRidOf("late")).contains("damaged");
    }

    @Test
    void machinesThatWentBackWholeAreRefusedUntilTheyAreRecovered() throws IOException {
        found(3, archive());
        idem(0, "submit", "hello");
        backUp();
        start(0, 1, 2);
        idem(0, "submit", "hello", "--detach");

        restore();

        assertThat(idem(1, "runs")).contains("its machines were restored");
        idem(0, "cluster", "recover");
        idem(0, "results", 1);
    }

    @Test
    void anOldGroupIsRefusedAfterARecoveryElsewhere() throws IOException {
        found(3, archive());
        idem(0, "submit", "hello");
        backUp();
        start(0);
        assertThat(idem(0, "cluster", "recover")).contains("made a new control group");

        restore();

        assertThat(idem(1, "submit", "hello")).contains("recovered without them");
        ClusterConfig.archiveIn(cluster(), "");
        assertThat(idem(0, "runs")).as("without the witness").contains("finished");
    }

    @Test
    void noAnswerIsGivenWhileTheArchiveIsAway() throws IOException {
        found(1, archive());
        Folders.delete(archive());

        assertThat(idem(1, "runs")).contains("can't be checked against its archive", "mount it");
    }

    @Test
    void aFolderFromBeforeTheArchiveNeitherStopsTheWaitingNorTheArchiving() throws Exception {
        found(1, archive());
        idem(0, "retention", "1d");
        takeOutLine("archive");

        assertThat(idem(0, "retention", "1s")).contains("not yet archived");
        idem(0, "submit", "hello", "--name=detached", "--detach");
        awaitAPassOfTheRule();

        assertThat(idem(0, "runs")).contains("detached");
        assertThat(idem(0, "runs", "--archive", archive())).contains("passing");
    }

    @Test
    void aRuleFromBeforeTheArchiveWaitsForIt() throws Exception {
        found(1, archive());
        takeOutLine("archive");
        assertThat(idem(0, "retention", "1s")).doesNotContain("archived");

        ClusterConfig.archiveIn(cluster(), archive().toString());
        idem(0, "submit", "hello", "--name=detached", "--detach");
        awaitAPassOfTheRule();

        assertThat(idem(0, "runs")).contains("detached");
    }

    @Test
    void soItDoesIfOnlyTheLeadersFolderHasBeenRead() throws Exception {
        found(1, archive());
        takeOutLine("archive");
        idem(0, "retention", "1s");

        ClusterConfig.archiveIn(cluster(), archive().toString());

        try (var client = ClusterClient.connect(ClusterConfig.load(cluster()))) {
            long version = client.status().version();
            while (!client.status().retentionAwaitsArchive()) {
                assertThat(client.status().version()).as("the rule goes on").isLessThan(version + 10);
                Thread.sleep(200);
            }
        }
    }

    @Test
    void theWitnessProtectsAFolderThatDoesNotNameItEvenInANewGroup() throws IOException {
        found(3, archive());
        idem(0, "submit", "hello");
        takeOutLine("archive");
        backUp();
        start(0);
        assertThat(idem(0, "cluster", "recover")).contains("made a new control group");
        String rule = idem(0, "retention", "1d");

        restore();

        assertThat(idem(1, "runs")).contains("recovered without them");
        assertThat(rule).contains("not yet archived");
    }

    @Test
    void aFolderWithoutTheLineStillConfirms() throws IOException {
        found(1, archive());
        ClusterConfig.confirmByDefault(cluster());
        idem(0, "status");
        takeOutLine("confirm");

        assertThat(Invocation.of("submit", "hello", "--cluster=" + cluster()).err())
                .contains("--twin");

        idem(0, "cluster", "set", "--confirm=false");
        idem(0, "submit", "hello");
    }

    @Test
    void whatTheArchiveHasLostOfARunIsAddedAgain() throws IOException {
        found(1, archive());
        idem(0, "submit", "tally", "--set=reports=3");
        SortedMap<String, String> whole = hashes("archive/runs");

        for (String file : whole.keySet()) {
            Files.delete(archive().resolve("runs").resolve(file));
            idem(0, "archive");
            assertThat(hashes("archive/runs")).isEqualTo(whole);
        }
        Path result = archive().resolve("runs").resolve(whole.lastKey());
        Files.write(result, new byte[(int) Files.size(result)]);
        idem(0, "archive");
        assertThat(hashes("archive/runs")).isEqualTo(whole);
        Folders.delete(archive().resolve("checked"));
        assertThat(idem(0, "archive")).as("as version 0.2.0 left it").contains("there already: 1");
    }

    @Test
    void aRunIsKeptWhileTheArchiveLacksItsInput() throws Exception {
        found(1, archive());
        idem(0, "retention", "1d");
        idem(0, "submit", "tally", "--set=reports=3");
        Files.move(archive().resolve("inputs"), folder.resolve("inputs"));

        String said = idem(0, "archive");
        idem(0, "retention", "1s");
        awaitAPassOfTheRule();

        assertThat(idem(0, "runs")).contains("tally");
        assertThat(said).contains("lacks 1 of its input files");
        Files.move(folder.resolve("inputs"), archive().resolve("inputs"));
        idem(0, "archive");
        assertThat(runsOnceRidOf("tally")).contains("no runs");
    }

    @Test
    void aRunIsKeptUntilTheArchiveThatReplacedItsOwnHasIt() throws Exception {
        found(1, archive());
        idem(0, "retention", "1d");
        idem(0, "submit", "hello", "--name=early");
        Path next = Files.createDirectory(folder.resolve("next"));
        ClusterConfig.archiveIn(cluster(), next.toString());

        assertThat(idem(0, "retention", "1s")).contains("archive is now " + next);
        awaitAPassOfTheRule();

        assertThat(idem(0, "runs")).contains("early");
        ClusterConfig.archiveIn(cluster(), archive().toString());
        assertThat(idem(2, "retention", "1s")).contains("the cluster's archive is " + next);
        ClusterConfig.archiveIn(
                cluster(), Files.move(next, folder.resolve("mounted elsewhere")).toString());
        idem(0, "archive");
        assertThat(runsOnceRidOf("early")).contains("no runs");
    }

    @Test
    void anEmptiedArchiveIsNoticedAndTheRuleOutlastsItsDropping() throws IOException {
        found(1, archive());
        idem(0, "retention", "1d");
        Folders.delete(archive());
        Files.createDirectory(archive());

        assertThat(idem(1, "status")).contains("mount it");

        idem(0, "cluster", "set", "--archive=off");
        assertThat(idem(0, "retention")).contains("not yet archived");
        assertThat(idem(0, "retention", "1d")).doesNotContain("archived");
        idem(0, "cluster", "set", "--archive", archive());
        assertThat(idem(0, "retention")).contains("not yet archived");
    }

    @Test
    void aPlaceThatDependsOnTheWorkingFolderIsRefused() throws IOException {
        found(1, archive());
        ClusterConfig.archiveIn(
                cluster(), Path.of("").toAbsolutePath().relativize(archive()).toString());

        assertThat(idem(2, "runs")).contains("absolute path");
    }

    @Test
    void aForgottenRunIsNotTakenForADeletedOneThatHadItsNumber() throws IOException {
        found(3, archive());
        takeOutLine("archive");
        idem(0, "submit", "hello");
        backUp();
        start(0, 1, 2);
        idem(0, "submit", "hello");
        String ofTheFirstClient = Files.readString(cluster().resolve("submitted"));
        restore();
        assertThat(idem(0, "submit", "hello")).contains("is run 2");
        idem(0, "delete", 2);
        assertThat(idem(2, "results", 2)).contains("has been deleted").doesNotContain("forgotten");

        Files.writeString(cluster().resolve("submitted"), ofTheFirstClient);

        assertThat(idem(2, "results", 2))
                .contains("has forgotten 1 of its runs")
                .doesNotContain("deleted");
    }

    /** Returns once the rule has deleted a run that ended after all the others. */
    private void awaitAPassOfTheRule() throws InterruptedException {
        while (idem(0, "runs").matches("(?s).*(running|queued).*")) {
            Thread.sleep(200);
        }
        idem(0, "submit", "hello", "--name=passing");
        var _ = runsOnceRidOf("passing");
    }

    private void takeOutLine(String key) throws IOException {
        Path file = cluster().resolve("cluster.properties");
        Files.writeString(file, Files.readString(file).replaceAll("(?m)^" + key + "=.*", ""));
    }

    private String runsOnceRidOf(String name) throws InterruptedException {
        while (idem(0, "runs").contains(name)) {
            Thread.sleep(200);
        }
        return idem(0, "runs");
    }

    private void found(int nodes, Object archive) throws IOException {
        idem(0, "cluster", "init", "--nodes", nodes, "--archive", archive);
        ClusterConfig config = ClusterConfig.load(cluster());
        for (int node = 0; node < nodes; node++) {
            Node.format(config, config.founders().get(node), machines().resolve("data" + node));
            start(node);
        }
    }

    private void start(int... nodes) throws IOException {
        ClusterConfig config = ClusterConfig.load(cluster());
        for (int node : nodes) {
            running.add(NodeRunner.start(new NodeSettings(
                    config,
                    config.founders().get(node),
                    "machine" + node,
                    machines().resolve("data" + node),
                    1,
                    false,
                    false)));
        }
    }

    private void backUp() throws IOException {
        stopNodes();
        Folders.copy(machines(), folder.resolve("backup"));
    }

    private void restore() throws IOException {
        stopNodes();
        Folders.delete(machines());
        Files.move(folder.resolve("backup"), machines());
        start(0, 1, 2);
    }

    private SortedMap<String, String> hashes(String results) {
        return InputHasher.hash(new FolderInput(folder.resolve(results)));
    }

    private Path machines() {
        return folder.resolve("machines");
    }

    private Path cluster() {
        return machines().resolve("cluster");
    }

    private Path archive() {
        return folder.resolve("archive");
    }

    private String idem(int exitCode, Object... arguments) {
        Invocation done = Invocation.of(Stream.concat(Stream.of(arguments), Stream.of("--cluster=" + cluster()))
                .toArray());
        assertThat(done.exitCode()).as(done.toString()).isEqualTo(exitCode);
        return done.out() + done.err();
    }

    /** Only another process can be given an environment. */
    private String spawn(Minio minio, int exitCode, Object... arguments) throws IOException, InterruptedException {
        Path idem = ClientFixture.writeCommand(folder, folder.resolve("pids"));
        var command = new ProcessBuilder(Stream.concat(Stream.of("sh", idem), Stream.of(arguments))
                        .map(String::valueOf)
                        .toList())
                .redirectErrorStream(true);
        command.environment().keySet().removeIf(name -> name.startsWith("AWS_"));
        command.environment().putAll(minio.environment());
        command.environment().put("IDEM_CLUSTER", cluster().toString());
        Process process = command.start();
        String said = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(said).isEqualTo(exitCode);
        assertThat(said).doesNotContain(Minio.KEY, Minio.SECRET);
        return said;
    }
}
