package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cli.archive.ArchiveOption;
import idem.cli.manifest.Manifest;
import idem.cli.manifest.ManifestText;
import idem.cluster.client.ClusterClient;
import idem.cluster.store.Folders;
import idem.cluster.transport.ClusterConfig;
import idem.verifier.FolderInput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SortedMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No outdated folder switches a protection off, and the retention rule takes nothing that the archive lacks. */
class SafeguardsTest extends ArchivedClusterFixture {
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

        assertThat(idem(0, "retention", "1s")).contains("idem cluster set --archive");
        idem(0, "cluster", "set", "--archive", next);
        awaitAPassOfTheRule();

        assertThat(idem(0, "runs")).contains("early");
        ClusterConfig.archiveIn(cluster(), archive().toString());
        assertThat(idem(2, "retention", "1s")).as("with its witness").contains("the cluster's archive is " + next);
        Folders.delete(archive().resolve("witness"));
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

    @Test
    void aCommandThatFindsTheArchiveEmptiedTakesTheReportsBackAndTheBrakesStillWork() throws Exception {
        reportARun();
        Folders.delete(archive().resolve("witness"));

        idem(1, "status");

        assertThatTheRuleKeepsTheRun();
        idem(0, "hold", 1);
        assertThat(idem(0, "retention", "off")).contains("kept until they are deleted");
    }

    @Test
    void soDoesAWaitThatFindsItsRunDamaged() throws Exception {
        reportARun();
        for (String file : hashes("archive/runs").keySet()) {
            Files.writeString(archive().resolve("runs").resolve(file), "");
        }

        idem(1, "wait", 1);

        assertThatTheRuleKeepsTheRun();
    }

    @Test
    void aRuleThatWaitsForAnArchiveThatTheClusterDoesNotKnowGoesOnWaiting() throws IOException {
        found(1, archive());
        takeOutLine("archive");
        try (var client = ClusterClient.connect(ClusterConfig.load(cluster()))) {
            client.retain(Duration.ofDays(1), true);
        }

        assertThat(idem(0, "retention", "1s")).contains("not yet archived");
    }

    @Test
    void theFirstFolderToNameAnArchiveOverrulesNoOther() throws Exception {
        reportARun();
        ClusterConfig.archiveIn(
                cluster(), Files.createDirectory(folder.resolve("next")).toString());

        assertThat(idem(0, "runs")).contains("idem cluster set --archive");

        assertThat(folder.resolve("next/witness")).isNotEmptyDirectory();
        ClusterConfig.archiveIn(cluster(), archive().toString());
        idem(0, "archive");
        assertThatTheRuleKeepsTheRun();
    }

    @Test
    void aJarThatIsCutShortIsReplacedAndSuchAnInputFileIsLacking() throws IOException {
        Path jar = folder.resolve("bases.jar");
        Jars.pack(Path.of("target/test-classes"), "idem/samples/Bases", jar);
        Files.writeString(Files.createDirectory(folder.resolve("in")).resolve("data"), "whole");
        found(1, archive());
        idem(0, "submit", jar, "--program=Net", "--input", folder.resolve("in"));
        Path copy =
                archive().resolve("programs").resolve(hashes("archive/programs").firstKey());
        Files.writeString(copy, "cut");
        Files.writeString(
                archive().resolve("inputs").resolve(hashes("archive/inputs").firstKey()), "cut");

        assertThat(idem(0, "archive")).contains("lacks 1 of its input files");

        assertThat(copy).hasSameBinaryContentAs(jar);
    }

    @Test
    void aRepairKeepsAManifestThatKnowsMoreThanTheCluster() throws IOException {
        reportARun();
        var archive = ArchiveOption.open(archive().toString());
        var run = archive.runs().getFirst();
        String text = archive.manifestOf(run);
        Manifest full = ManifestText.parse("", text);
        var withoutReceipt = new Manifest(full.identity(), full.checks(), full.provenance(), full.results(), null);
        Path results = Files.move(archive().resolve("runs/" + run.identity() + "/results"), folder.resolve("results"));

        archive.add(run, archive.contentsOf(run), new FolderInput(results), withoutReceipt, new byte[0]);

        assertThat(archive.manifestOf(run)).isEqualTo(text);
    }

    @Test
    void namingTheClustersOwnArchiveTakesAReportBackToo() throws Exception {
        found(1, archive());
        idem(0, "retention", "1d");
        idem(0, "submit", "tally", "--set=reports=3");
        Folders.delete(archive().resolve("inputs"));

        idem(0, "archive", "--archive", Files.createSymbolicLink(folder.resolve("link"), archive()));

        assertThatTheRuleKeepsTheRun();
    }

    @Test
    void aRunIsKeptIfItsListOfResultsIsCutShort() throws Exception {
        reportARun();
        String run = ArchiveOption.open(archive().toString()).runs().getFirst().identity();
        Files.writeString(archive().resolve("runs/" + run + "/results.json"), "[{");

        assertThat(idem(1, "archive")).contains("results.json");

        assertThatTheRuleKeepsTheRun();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theWitnessNoticesThatASettingHasBeenUndone(boolean setsTheArchiveToo) throws IOException {
        found(3, archive());
        idem(0, "status");
        backUp();
        start(0, 1, 2);
        idem(0, "cluster", "set", "--confirm=true", setsTheArchiveToo ? "--archive=" + archive() : "--json");

        restore();

        assertThat(idem(1, "cluster", "set")).contains("were restored");
    }

    @Test
    void goingBackToAnArchiveThatMissedARecoveryTakesAnother() throws IOException {
        found(3, archive());
        idem(0, "submit", "hello");
        idem(0, "cluster", "set", "--archive", folder.resolve("next"));
        stopNodes();
        start(0);
        assertThat(idem(0, "cluster", "recover")).contains("made a new control group");

        assertThat(idem(1, "cluster", "set", "--archive", archive()))
                .contains("the change was made", "idem cluster recover");
        assertThat(idem(0, "cluster", "recover")).contains("kept the control group");

        assertThat(idem(0, "cluster", "set")).contains("archive: " + archive());
    }

    @Test
    void settingAnArchiveAgainDoesNotHideARestore() throws IOException {
        found(3, archive());
        idem(0, "cluster", "set", "--archive=off");
        backUp();
        start(0, 1, 2);
        idem(0, "cluster", "set", "--archive", archive());
        restore();

        assertThat(idem(1, "cluster", "set", "--archive", archive())).contains("the change was made", "were restored");
    }

    private void reportARun() throws IOException {
        found(1, archive());
        idem(0, "retention", "1d");
        idem(0, "submit", "hello");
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
}
