package idem.cli;

import static idem.cli.JammedCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cli.archive.ArchiveWitness;
import idem.cli.archive.ObjectStore;
import idem.cluster.client.ClusterClient;
import idem.cluster.ledger.Safeguards.Setting;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What keeps a recovery from making a second cluster, and from undoing what users were told. */
class SafeRecoveryTest extends ArchivedClusterFixture {
    private static final String ENDLESS = "--set=steps=2000000000";

    @Test
    void withNoWitnessEachSilentVoterMustBeNamed() throws IOException {
        found(3, archive());
        idem(0, "cluster", "set", "--archive=off");
        idem(0, "submit", "hello");
        stopNodes();
        start(0);
        List<Address> nodes = ClusterConfig.load(cluster()).founders();
        String both = nodes.get(1) + "," + nodes.get(2);

        assertThat(idem(1, "cluster", "recover", "--destroyed", nodes.get(1)))
                .contains("refused, since " + nodes.get(2) + " did not answer", "--destroyed " + both);

        assertThat(idem(1, "cluster", "recover", "--destroyed", nodes.get(0) + "," + both))
                .contains(nodes.get(0) + " answers, and so is not destroyed");

        assertThat(idem(0, "cluster", "recover", "--destroyed", both))
                .contains("made a new control group", "hello: finished");
    }

    @Test
    void anArchiveThatTheOtherVotersHaveReplacedFencesNothing() throws IOException {
        found(3, archive());
        idem(0, "submit", "hello");
        backUp();
        start(0, 1, 2);
        idem(0, "cluster", "set", "--archive=off");
        restore();
        stopNodes();
        start(0);

        assertThat(idem(1, "cluster", "recover")).contains("--destroyed");
    }

    @Test
    void norDoesItIfItAloneShowsThatAWorkingGroupIsBehind() throws IOException {
        found(3, archive());
        idem(0, "status");
        backUp();
        start(0, 1, 2);
        idem(0, "cluster", "set", "--archive=off");
        restore();
        Address silent = FreePorts.onLoopback(1).getFirst();

        assertThat(idem(1, "cluster", "recover", silent)).contains("--destroyed " + silent);
    }

    @Test
    void aClientWhoseWitnessHasSeenMoreStopsDeletions() throws Exception {
        found(3, archive());
        idem(0, "submit", "hello");
        backUp();
        start(0, 1, 2);
        idem(0, "hold", 1);
        restore();

        assertThat(idem(1, "runs")).contains("the archive");

        try (var unvouched = ClusterClient.connect(ClusterConfig.load(cluster()))) {
            eventually(
                    () -> assertThat(unvouched.status().deletionsAreSuspended()).isTrue());
        }
    }

    @Test
    void aGroupThatStillRunsIsRefusedOnceItIsFenced() throws Exception {
        found(1, archive());
        idem(0, "submit", "hello");

        new ArchiveWitness(ObjectStore.at(archive().toString()), ClusterConfig.load(cluster()), Setting.UNSET).fence();

        assertThat(idem(1, "hold", 1)).contains("a recovery has not ended").doesNotContain("restored");
    }

    @Test
    void aCommandThatMeetsTheFenceCarriesOnOnceTheRecoveryHasEnded() throws Exception {
        found(1, archive());
        idem(0, "submit", "hello");
        new ArchiveWitness(ObjectStore.at(archive().toString()), ClusterConfig.load(cluster()), Setting.UNSET).fence();
        var waiting = CompletableFuture.supplyAsync(() -> idem(0, "wait", 1), Thread.ofPlatform()::start);
        try (var unvouched = ClusterClient.connect(ClusterConfig.load(cluster()))) {
            eventually(
                    () -> assertThat(unvouched.status().deletionsAreSuspended()).isTrue());
        }

        idem(0, "cluster", "recover");

        assertThat(waiting.get()).doesNotContain("idem cluster recover");
    }

    @Test
    void aRecoveryTakesHoldsReleasesAndCancelsFromTheWitness() throws IOException {
        found(3, archive());
        idem(0, "submit", "hello");
        idem(0, "submit", "hello");
        idem(0, "hold", 2, "--reason=over");
        idem(0, "submit", "stencil", "--set=width=3", "--set=height=3", ENDLESS, "--detach");
        backUp();
        start(0, 1, 2);
        idem(0, "hold", 1, "--reason=audit");
        idem(0, "hold", 2, "--release");
        idem(0, "cancel", 3);
        restore();

        assertThat(idem(0, "cluster", "recover")).contains("stencil: cancelled");

        assertThat(idem(0, "retention")).contains("run 1 is held (audit)").doesNotContain("run 2");
        assertThat(idem(0, "runs")).contains("cancelled");
    }

    @Test
    void itTakesThemFromAnArchiveThatHasReplacedTheBackups() throws IOException {
        found(3, archive());
        idem(0, "cluster", "set", "--archive", archive());
        idem(0, "submit", "hello");
        backUp();
        start(0, 1, 2);
        Path later = folder.resolve("later");
        idem(0, "cluster", "set", "--archive", later);
        idem(0, "hold", 1, "--reason=audit");
        restore();

        assertThat(idem(0, "cluster", "recover")).contains("was replaced", "name the later archive");
        ClusterConfig.archiveIn(cluster(), later.toString());
        assertThat(idem(0, "cluster", "recover")).contains("was replaced").doesNotContain("name the later archive");
        idem(0, "cluster", "set", "--archive", later);

        assertThat(idem(0, "retention")).contains("run 1 is held (audit)");
    }

    @Test
    void itTakesNoBareMountPointForSuchAnArchive() throws IOException {
        found(3, archive());
        idem(0, "cluster", "set", "--archive", archive());
        idem(0, "submit", "hello");
        backUp();
        restore();
        Files.move(archive(), folder.resolve("unmounted"));
        Path mountPoint = Files.createDirectory(folder.resolve("share"));
        ClusterConfig.archiveIn(cluster(), mountPoint.toString());

        assertThat(idem(0, "cluster", "recover")).contains("holds and cancels were not read");
        assertThat(mountPoint).isEmptyDirectory();
    }

    @Test
    void aDamagedRecordOfHoldsIsReportedAndReplaced() throws IOException {
        found(1, archive());
        idem(0, "submit", "hello");
        idem(0, "hold", 1);
        Files.writeString(recordsOfHolds().getFirst(), "rot");

        assertThat(idem(0, "cluster", "recover")).contains("is damaged");

        idem(0, "hold", 1, "--release");
        assertThat(recordsOfHolds()).hasSize(1);
        assertThat(idem(0, "cluster", "recover")).doesNotContain("is damaged");
    }

    @Test
    void afterARecoveryNothingIsDeletedUntilTheRuleIsConfirmed() throws Exception {
        found(1, archive());
        idem(0, "cluster", "set", "--archive=off");
        idem(0, "submit", "hello");
        idem(0, "retention", "90d");

        assertThat(idem(0, "cluster", "recover")).contains("kept the control group", "no run is deleted");

        assertThat(idem(0, "retention", "1s")).contains("idem retention 1s --confirm");
        Thread.sleep(Duration.ofSeconds(4));
        assertThat(idem(1, "delete", 1)).contains("until an operator has confirmed");
        assertThat(idem(0, "status")).contains("until an operator has confirmed", "hello");
        assertThat(idem(2, "retention", "--confirm")).contains("say which rule");

        assertThat(idem(0, "retention", "1s", "--confirm")).doesNotContain("--confirm");
        assertThat(runsOnceRidOf("hello")).doesNotContain("hello");
    }

    @Test
    void aClientThatHasSeenMoreStopsDeletionsAndNeedsTheSilentServersNamed() throws Exception {
        found(3, archive());
        idem(0, "cluster", "set", "--archive=off");
        backUp();
        start(0, 1, 2);
        idem(0, "submit", "hello");
        restoreTheMachines();
        Address silent = FreePorts.onLoopback(1).getFirst();

        idem(1, "runs");
        while (!idem(0, "status", "--json").contains("\"deletions_suspended\":true")) {
            Thread.sleep(100);
        }

        assertThat(idem(1, "cluster", "recover", silent)).contains("--destroyed " + silent);
        assertThat(idem(0, "cluster", "recover", silent, "--destroyed", silent)).contains("kept the control group");
        assertThat(idem(0, "cluster", "recover", silent))
                .as("once nothing is lost")
                .contains("kept the control group");
    }

    @Test
    void aRunThatGoesOnIsReportedAsRunning() throws IOException {
        found(1, archive());
        idem(0, "submit", "stencil", "--set=width=3", "--set=height=3", ENDLESS, "--detach");

        assertThat(List.of(idem(0, "cluster", "recover", "--dry-run"), idem(0, "cluster", "recover")))
                .allSatisfy(report -> assertThat(report)
                        .contains("stencil: running")
                        .doesNotContain("end unknown", "may have saved more"));
    }

    private List<Path> recordsOfHolds() throws IOException {
        try (Stream<Path> files = Files.walk(archive())) {
            return files.filter(file -> file.getFileName().toString().startsWith("holds-"))
                    .toList();
        }
    }
}
