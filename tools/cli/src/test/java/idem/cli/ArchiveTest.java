package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cli.archive.ArchiveOption;
import idem.cli.archive.Minio;
import idem.cluster.store.Folders;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.Sha256;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Runs outlive their cluster in an archive, which also tells when a whole cluster has gone back. */
class ArchiveTest extends ArchivedClusterFixture {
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

    /** The archive is given the bytes that another build computed, before the cluster was restored and started the run again. */
    @Test
    void aFinishedRunThatTheArchiveHasWithOtherBytesIsNotTakenForArchived() throws Exception {
        found(1, archive());
        idem(0, "submit", "hello", "--name=twice");
        String identity =
                ArchiveOption.open(archive().toString()).runs().getFirst().identity();
        Path result = archive().resolve("runs/" + identity + "/results/hello.txt");
        String saved = Sha256.of(Files.readAllBytes(result));
        Files.write(result, new byte[(int) Files.size(result)]);
        for (String list : List.of("results.json", "results.manifest")) {
            Path file = archive().resolve("runs/" + identity + "/" + list);
            Files.writeString(file, Files.readString(file).replace(saved, Sha256.of(Files.readAllBytes(result))));
        }
        idem(0, "results", 1, "--archive", archive(), "--out", folder.resolve("earlier"));

        assertThat(idem(1, "wait", 1)).contains("hello.txt", "with other bytes");
        idem(0, "retention", "2s");
        assertThat(idem(1, "archive")).contains("run 1 is not archived", "with other bytes");
        idem(0, "submit", "hello", "--name=later");
        assertThat(runsOnceRidOf("later")).contains("twice");
    }

    @Test
    void verifyJudgesAnInputThatIsGivenBesideTheArchive() throws IOException {
        found(1, archive());
        Path input = Files.createDirectory(folder.resolve("in"));
        Files.writeString(input.resolve("settings.csv"), "key,value\ndeductible,0\n");
        idem(0, "submit", "hello", "--input", input, "--set=more=1");
        Object[] verify = {"verify", 1, "--archive", archive(), "--input", input};
        assertThat(Invocation.of(verify).out()).startsWith("identical");

        Files.writeString(input.resolve("settings.csv"), "key,value\ndeductible,5000\n");
        assertThat(Invocation.of(verify).out()).contains("different", "settings.csv");
        Folders.delete(input);
        assertThat(Invocation.of(verify).exitCode()).isEqualTo(2);
    }

    /** Before 0.3.0, a result that the server had dropped was left out of the note, which then vouched for the run. */
    @Test
    void aNoteOfAListingThatLacksAResultVouchesForNothing() throws IOException {
        found(1, archive());
        idem(0, "submit", "hello");
        String identity =
                ArchiveOption.open(archive().toString()).runs().getFirst().identity();
        Path result = archive().resolve("runs/" + identity + "/results/hello.txt");
        Files.delete(result);
        Files.writeString(archive().resolve("checked/" + identity), Sha256.of(new byte[0]));

        assertThat(idem(0, "archive")).contains("added to " + archive() + ": 1");
        assertThat(result).isNotEmptyFile();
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
        assertThat(idem(1, "cluster", "set", "--archive=" + folder.resolve("another")))
                .contains("its machines were restored");
        assertThat(idem(1, "cluster", "set", "--archive=off")).contains("its machines were restored");
        idem(0, "cluster", "recover");
        idem(0, "results", 1);
    }

    @Test
    void noLineOfAFolderLetsARestoredClusterLeaveItsWitness() throws IOException {
        found(3, archive());
        idem(0, "cluster", "set", "--archive", folder.resolve("next"));
        backUp();
        start(0, 1, 2);
        idem(0, "submit", "hello");
        restore();

        for (String line : List.of(archive().toString(), "", "relative")) {
            ClusterConfig.archiveIn(cluster(), line);
            assertThat(idem(1, "cluster", "set", "--archive=off")).as(line).contains("its machines were restored");
        }
    }

    @Test
    void aWitnessThatOnlyTheFolderRemembersIsAskedBeforeItIsLeft() throws IOException {
        found(3, archive());
        idem(0, "cluster", "set", "--archive=off");
        backUp();
        start(0, 1, 2);
        idem(0, "cluster", "set", "--archive", folder.resolve("next"));
        idem(0, "submit", "hello");
        restore();
        ClusterConfig.archiveIn(cluster(), folder.resolve("next").toString());

        assertThat(idem(1, "cluster", "set", "--archive=off")).contains("its machines were restored");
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
