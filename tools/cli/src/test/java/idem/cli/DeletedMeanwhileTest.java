package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.bugs.OpenBug;
import idem.cli.archive.Archive;
import idem.cli.archive.Archiver;
import idem.cli.archive.ObjectStore;
import idem.cluster.client.ClusterClient;
import idem.cluster.ledger.Checks;
import idem.cluster.ledger.InputHashes;
import idem.cluster.ledger.InputNotes;
import idem.cluster.ledger.RunOptions;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.RunStatus;
import idem.cluster.transport.ClusterConfig;
import idem.engine.run.SavedResult;
import idem.engine.trace.RunTrace;
import idem.examples.hello.Hello;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Commands that have no need of a run that has been deleted. */
class DeletedMeanwhileTest extends ArchivedClusterFixture {
    /** Both {@code status} and {@code wait} ask for a trace last, of a run that they have just seen. */
    @Test
    void itsTraceIsEmpty() throws Exception {
        found(1, archive());
        idem(0, "submit", "hello");
        idem(0, "delete", 1);

        try (ClusterClient client = ClusterClient.connect(ClusterConfig.load(cluster()))) {
            assertThat(client.trace(1)).isEqualTo(RunTrace.EMPTY);
        }
    }

    @Test
    void itCountsAsArchivedIfTheArchiveHasIt() throws Exception {
        found(1, archive());
        idem(0, "submit", "hello");
        var archiver = new Archiver(new Archive(ObjectStore.at(archive().toString())), null, null, false);
        var said = new StringWriter();

        try (ClusterClient client = ClusterClient.connect(ClusterConfig.load(cluster()))) {
            RunStatus listed = client.listing(1).status();
            idem(0, "delete", 1);

            archiver.addFollowed(client, listed, new PrintWriter(said, true));
        }

        assertThat(said.toString()).isEmpty();
    }

    @Test
    void aRetryWithAKeyGoesOnWithItsRunThoughTheRunThatItReadIsGone() throws Exception {
        found(1, archive());
        idem(0, "submit", "hello");
        idem(0, "submit", "hello");
        idem(0, "submit", "hello", "--input-from=a=1,b=2", "--key=nightly", "--out", folder.resolve("first"));
        idem(0, "submit", "hello");
        idem(0, "delete", 1);
        idem(0, "delete", 4);

        idem(0, "submit", "hello", "--input-from=a=1,b=2", "--key=nightly", "--out", folder.resolve("again"));

        assertThat(folder.resolve("again.manifest")).hasSameTextualContentAs(folder.resolve("first.manifest"));
        idem(2, "submit", "hello", "--input-from=c=1,b=2", "--key=nightly");
        idem(2, "submit", "hello", "--input-from=a=4,b=2", "--key=nightly");
        idem(2, "submit", "hello", "--input-from=a=1", "--key=nightly");
        idem(2, "submit", "hello", "--input-from=a=2,b=1", "--key=nightly");
        idem(2, "submit", "tree", "--input-from=a=1,b=2", "--key=nightly");
        idem(2, "submit", "hello", "--input-from=a=1,b=2", "--key=another");
    }

    @Test
    void aRetryThatLacksAFileIsRefusedThoughTheRunThatItReadIsGone() throws Exception {
        found(1, archive());
        Path input = Files.createDirectory(folder.resolve("input"));
        Files.writeString(input.resolve("kept.txt"), "a");
        Path extra = Files.writeString(input.resolve("extra.txt"), "b");
        Object[] submit = {
            "submit", "hello", "--input", input, "--input-from=1", "--key=nightly", "--cluster", cluster()
        };
        idem(0, "submit", "hello");
        assertThat(Invocation.of(submit).exitCode()).isZero();
        idem(0, "delete", 1);
        Files.delete(extra);

        assertThat(Invocation.of(submit).exitCode())
                .as("the exit code of the retry without the file")
                .isEqualTo(2);
    }

    @Test
    @OpenBug(name = "old-key-retry-after-a-deletion", symptom = "so its input can't be compared; use `idem wait 2`")
    void aRetryOfARunThatAnEarlierVersionSubmittedGoesOnToo() throws Exception {
        found(1, archive());
        idem(0, "submit", "hello");
        try (ClusterClient client = ClusterClient.connect(ClusterConfig.load(cluster()))) {
            Reply.Watched first = client.listing(1);
            var asBefore = new InputNotes(List.of(first.status().identity()), Map.of(), List.of(), "");
            var hashes = new InputHashes(
                    first.results().stream().collect(Collectors.toMap(SavedResult::name, SavedResult::sha256)));
            client.submit(
                    client.drawIdentity(),
                    new RunOptions("", "nightly", 0).with(Checks.SPOT).with(asBefore),
                    "hello",
                    Verifier.check(ProgramSource.ofClass(Hello.class), MemoryInput.EMPTY),
                    new byte[0],
                    () -> hashes,
                    _ -> {});
        }
        assertThat(idem(0, "submit", "hello", "--input-from=1", "--key=nightly"))
                .contains("had that key already");
        idem(0, "delete", 1);

        assertThat(idem(0, "submit", "hello", "--input-from=1", "--key=nightly"))
                .contains("had that key already");
    }

    @Test
    void aRetryThatChangesTheDeletedRunsSettingsGoesOn() throws Exception {
        found(1, archive());
        Path jar = folder.resolve("maker.jar");
        Jars.pack(Path.of("target/test-classes"), "idem/samples/SettingsMaker", jar);
        idem(0, "submit", jar);
        idem(0, "submit", jar, "--input-from=1", "--set=rate=3", "--key=nightly");
        idem(0, "delete", 1);

        assertThat(idem(0, "submit", jar, "--input-from=1", "--set=rate=3", "--key=nightly"))
                .contains("had that key already");
        assertThat(idem(2, "submit", jar, "--input-from=1", "--set=rate=4", "--key=nightly"))
                .contains("another input");
        assertThat(idem(2, "submit", jar, "--input-from=1", "--key=nightly")).contains("another input");
    }
}
