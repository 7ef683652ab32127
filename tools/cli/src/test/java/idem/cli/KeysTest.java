package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cli.submit.CheckOptions;
import idem.cluster.client.ClusterClient;
import idem.cluster.client.UploadProgress;
import idem.cluster.ledger.Checks;
import idem.cluster.ledger.InputHashes;
import idem.cluster.ledger.RunOptions;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.Sha256;
import idem.examples.tally.Tally;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.program.CheckedProgram;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A key stands for one program, one input and at least the checks that are asked for, and a true retry finds its run. */
@Timeout(240)
class KeysTest extends OnOneNode {
    @Test
    void aRunIsNotTakenForOneWithACheckThatItLacks() {
        node.idem(0, "submit", "hello", "--key=bare", "--no-spot-checks");
        node.idem(0, "submit", "hello", "--key=usual");
        node.idem(0, "submit", "hello", "--key=audited", "--audit");

        assertThat(node.idem(2, "submit", "hello", "--key=usual", "--audit").err())
                .contains("without --audit");
        assertThat(node.idem(2, "submit", "hello", "--key=bare").err()).contains("without spot checks");
        assertThat(node.idem(0, "submit", "hello", "--key=audited", "--no-spot-checks")
                        .err())
                .contains("is run 3, which had");
    }

    @Test
    void aRetryNeedsNeitherNodesForATwinNorAnUpload() throws IOException {
        Path input = Files.createDirectory(folder.resolve("in"));
        byte[] table = "key,value\nreports,3\n".getBytes(StandardCharsets.UTF_8);
        Files.write(input.resolve("settings.csv"), table);
        var hashes = new InputHashes(Map.of("settings.csv", Sha256.of(table)));
        CheckedProgram tally =
                Verifier.check(ProgramSource.ofClass(Tally.class), new MemoryInput(Map.of("settings.csv", table)));
        var booking = new RunOptions("", "k", 0).with(new CheckOptions().checks(true));
        List<UploadProgress> uploads = new CopyOnWriteArrayList<>();

        try (ClusterClient client = ClusterClient.connect(ClusterConfig.load(node.cluster()))) {
            client.submit(UUID.randomUUID(), booking, "tally", tally, new byte[0], () -> hashes, _ -> {});
            client.cancel(1);
            assertThat(node.idem(0, "submit", "tally", "--input", input, "--key=k", "--confirm", "--detach")
                            .err())
                    .contains("is run 1, which had");

            client.submit(UUID.randomUUID(), booking, "tally", tally, new byte[0], () -> hashes, uploads::add);
        }

        assertThat(uploads).isEmpty();
    }

    @Test
    void theOrderOfSettingsChangesNeitherTheInputNorTheManifest() {
        node.idem(
                0, "submit", "tally", "--key=k", "--set=state_mib=1", "--set=reports=3", "--out", folder.resolve("a"));

        Invocation retry = node.idem(
                0, "submit", "tally", "--key=k", "--set=reports=3", "--set=state_mib=1", "--out", folder.resolve("b"));

        assertThat(retry.err()).contains("is run 1, which had");
        assertThat(folder.resolve("b.manifest")).hasSameTextualContentAs(folder.resolve("a.manifest"));
        node.idem(2, "submit", "tally", "--key=k", "--set=reports=1", "--set=state_mib=3");
    }

    /** The first command is what the Python client of 0.3.0 sent for a float, and the second what today's sends. */
    @Test
    void aNumberIsTheSameWithoutTheExponentThatAnEarlierClientGaveIt() throws IOException {
        Path jar = folder.resolve("maker.jar");
        Jars.pack(Path.of("target/test-classes"), "idem/samples/SettingsMaker", jar);
        node.idem(0, "submit", jar, "--key=k", "--set=rate=1.125e0");

        assertThat(node.idem(0, "submit", jar, "--key=k", "--set=rate=1.125", "--number=rate")
                        .err())
                .contains("is run 1, which had");
        node.idem(2, "submit", jar, "--key=k", "--set=rate=1.126", "--number=rate");
        node.idem(2, "submit", jar, "--key=k", "--set=rate=1.125");
    }

    /** Version 0.2.0 made the rows, and recorded the settings, in the order in which they were typed. */
    @Test
    void aRunThatRecordedItsSettingsUnsortedIsFoundAndVerifiedInAnyOrder() throws IOException {
        byte[] table = "key,value\nstate_mib,1\nreports,3\n".getBytes(StandardCharsets.UTF_8);
        var hashes = new InputHashes(
                new TreeMap<>(Map.of("settings.csv", Sha256.of(table))), List.of("state_mib=1", "reports=3"), "");
        CheckedProgram tally =
                Verifier.check(ProgramSource.ofClass(Tally.class), new MemoryInput(Map.of("settings.csv", table)));
        try (ClusterClient client = ClusterClient.connect(ClusterConfig.load(node.cluster()))) {
            client.submit(
                    UUID.randomUUID(),
                    new RunOptions("", "k", 0).with(Checks.SPOT),
                    "tally",
                    tally,
                    new byte[0],
                    () -> hashes,
                    _ -> {});
        }
        Path out = folder.resolve("out");

        node.idem(0, "submit", "tally", "--key=k", "--set=state_mib=1", "--set=reports=3");
        node.idem(0, "submit", "tally", "--key=k", "--set=reports=3", "--set=state_mib=1", "--out", out);

        assertThat(Invocation.of("verify", "tally", "--out", out).out()).startsWith("identical");
        assertThat(Invocation.of("verify", "tally", "--out", out, "--set=reports=3", "--set=state_mib=1")
                        .out())
                .startsWith("identical");
    }
}
