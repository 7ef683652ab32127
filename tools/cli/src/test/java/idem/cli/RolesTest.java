package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.client.ClusterClient;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.node.Node;
import idem.cluster.node.NodeRunner;
import idem.cluster.node.NodeSettings;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.store.Folders;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.FreePorts;
import idem.cluster.transport.Revocations;
import idem.cluster.transport.Secrets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.KeyStore;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A cluster that several people share, each through a folder of their own. */
@Timeout(240)
class RolesTest {
    private static final String ENDLESS = "--set=requests=100000000000";

    private final Map<Integer, NodeRunner> nodes = new HashMap<>();

    @TempDir
    Path root;

    private List<Address> addresses;

    @AfterEach
    void stopNodes() throws IOException {
        for (NodeRunner node : nodes.values()) {
            node.close();
        }
    }

    @Test
    void eachRoleMayDoWhatItShouldAndEveryChangeIsLogged() throws Exception {
        found(1);
        issue("submitter", "ann", "bob");
        issue("reader", "rita");
        issue("operator", "otto");
        as("ann", 0, "submit", "hello", "--key", "tonight");
        as("ann", 0, "submit", "tally", ENDLESS, "--detach");

        assertThat(as("rita", 0, "runs")).containsSubsequence("hello", "ann", "tonight");
        assertThat(as("rita", 0, "status", 2, "--json")).contains("\"submitter\":\"ann\"");
        as("rita", 0, "results", 1, "--out", root.resolve("out"));
        Stream.of("logs", "trace", "wait").forEach(command -> as("rita", 0, command, 1));
        assertThat(as("rita", 1, "submit", "hello"))
                .contains("rita has the role reader, and this needs the role submitter");
        assertThat(as("rita", 1, "cancel", 2)).contains("needs the role submitter");

        assertThat(as("bob", 1, "cancel", 2)).contains("run 2 was not submitted by bob");
        assertThat(as("bob", 1, "delete", 1)).contains("run 1 was not submitted by bob");
        assertThat(as("bob", 2, "submit", "hello", "--key", "tonight")).contains("which ann submitted");
        assertThat(List.of(
                        as("ann", 1, "hold", 1),
                        as("ann", 1, "retention", "1s"),
                        as("ann", 1, "changes"),
                        as("ann", 1, "cluster", "drain", "--undo", addresses.getFirst()),
                        as("ann", 1, "cluster", "revoke", serialOf("bob"))))
                .allMatch(error -> error.contains("needs the role operator"));
        assertThat(as("ann", 0, "cancel", 2)).contains("cancelled");
        as("ann", 0, "delete", 2);

        as("otto", 0, "hold", 1, "--reason", "for the auditor");
        assertThat(as("ann", 1, "delete", 1)).contains("is held");
        as("otto", 0, "hold", 1, "--release");
        as("otto", 0, "delete", 1);
        as("otto", 0, "retention", "1h");
        assertThat(as("otto", 1, "cluster", "recover")).contains("needs the role node");
        assertThat(as("otto", 2, "cluster", "issue", "--role", "node", "--out", root, "x"))
                .contains("not the cluster's own key");
        assertThat(as("otto", 2, "cluster", "revoke", serialOf("otto"))).contains("is the one in use");
        assertThat(as("otto", 0, "changes"))
                .containsSubsequence(
                        "owner  issue certificate " + serialOf("ann") + " to ann (submitter)  [done]",
                        "ann (submitter, " + serialOf("ann") + ")  submit run",
                        "(hello)  [done: run 1]",
                        "bob",
                        "cancel run 2  [refused: run 2 was not submitted by bob",
                        "ann",
                        "cancel run 2  [done]",
                        "otto",
                        "hold run",
                        "(for the auditor)  [done]",
                        "otto",
                        "release run",
                        "otto",
                        "delete run",
                        "otto",
                        "set retention to 3600s");
        assertThat(as("otto", 0, "changes", "--by", "bob").lines()).hasSize(3);
    }

    @Test
    void aWorkersFolderMakesAWorkerThatRunsShardsAndMayOnlyRead() throws Exception {
        found(1);
        issue("worker", "w");
        String[] options = {"--address=" + addresses.get(1), "--data=" + root.resolve("data-w"), "--cores=1"};
        assertThat(as("w", 2, "node", "--role=server", options[0], options[1])).contains("is a worker's");
        Process worker = NodeProcess.start(
                ":", root.resolve("log-w"), "--cluster=" + root.resolve("w"), options[0], options[1], options[2]);
        try {
            await(() -> status().live().size() == 2);
            NodeRecord joined = status().live().getLast();
            assertThat(joined.isServer()).isFalse();
            as("owner", 0, "submit", "stencil", "--set=steps=100000000", "--set=report_every=100", "--detach");
            await(() -> status().runs().stream()
                    .anyMatch(run -> run.results() > 0 && run.owners().contains(joined.node())));

            assertThat(as("w", 0, "runs")).contains("stencil");
            assertThat(List.of(
                            as("w", 1, "cluster", "recover"),
                            as("w", 1, "cluster", "revoke", serialOf("node-0")),
                            as("w", 1, "submit", "hello"),
                            as("w", 1, "cancel", 1)))
                    .allMatch(error -> error.contains("w has the role worker"));

            worker.destroy();
            worker.waitFor();
            assertThat(root.resolve("log-w")).content().contains("nothing more to hand over");
        } finally {
            worker.destroyForcibly().waitFor();
        }
    }

    @Test
    void aRunThatANodeHasWiredForItsSubmitterCanBeRetriedAndVerified() throws Exception {
        found(1);
        issue("submitter", "ann");
        Path out = root.resolve("out");

        as("ann", 0, "submit", "hello");
        as("ann", 0, "submit", "tally", "--set=requests=100", "--input-from=1");
        as("ann", 0, "submit", "tally", "--set=requests=100", "--audit", "--key=k", "--out", out);

        assertThat(as("ann", 0, "submit", "tally", "--set=requests=100", "--audit", "--key=k"))
                .contains("is run 3, which had that key");
        assertThat(Invocation.of("verify", "tally", "--out", out).exitCode()).isZero();
    }

    @Test
    void aRevocationEndsAWaitAndANewCertificateOwnsTheSameRuns() throws Exception {
        found(1);
        issue("submitter", "ann");
        var waiting = CompletableFuture.supplyAsync(
                () -> as("ann", 1, "submit", "tally", ENDLESS), Thread.ofPlatform()::start);
        await(() -> as("owner", 0, "runs").contains("running"));
        as("owner", 0, "cluster", "issue", "--role", "submitter", "--out", root.resolve("new"), "ann");
        assertThat(as("owner", 2, "cluster", "revoke", "ann")).contains("names 2 valid certificates");

        as("owner", 0, "cluster", "revoke", serialOf("ann"));

        assertThat(waiting.get()).contains("of ann has been revoked");
        assertThat(as("ann", 1, "cluster", "down")).contains("may still be up", "of ann has been revoked");
        assertThat(as("owner", 0, "cluster", "certificates"))
                .containsPattern(serialOf("ann") + ".*revoked")
                .containsPattern(serialOf("new/ann") + ".*valid");
        assertThat(as("new/ann", 0, "cancel", 1)).contains("cancelled");
    }

    @Test
    void revocationsSubmittersAndTheLogOutliveARecoveryAndThenEveryNodeThatSawThem() throws Exception {
        found(3);
        issue("submitter", "ann", "bob", "eve");
        as("ann", 0, "submit", "hello");
        as("owner", 0, "cluster", "revoke", "eve");
        await(() -> !Revocations.notedIn(root.resolve("data-2")).isEmpty());
        stopNodes();
        // As if the node could not write there.
        Files.delete(root.resolve("node-2/revoked"));

        start(2);
        assertThat(as("eve", 1, "runs")).contains("of eve has been revoked");
        as("node-2", 0, "cluster", "recover", "--destroyed", addresses.get(0) + "," + addresses.get(1));
        as("node-2", 0, "retention", "off", "--confirm");
        start(3);
        await(() -> status().live().size() == 2);
        for (String client : List.of("owner", "ann", "bob", "eve")) {
            ClusterConfig.addFounders(root.resolve(client), List.of(addresses.get(3)));
        }
        as("owner", 0, "cluster", "remove", addresses.get(2));
        nodes.remove(2).close();

        assertThat(as("eve", 1, "runs")).contains("of eve has been revoked");
        assertThat(as("bob", 1, "delete", 1)).contains("was not submitted by bob");
        as("ann", 0, "delete", 1);
        assertThat(as("owner", 0, "changes"))
                .containsSubsequence(
                        "ann",
                        "submit run",
                        "revoke certificate " + serialOf("eve"),
                        "node-2",
                        "end a recovery",
                        "remove",
                        "delete run");
    }

    @Test
    void theKeyOfAnEarlierBuildStillWorksAndRekeyingShutsItsHoldersOut() throws Exception {
        addresses = FreePorts.onLoopback(1);
        as("owner", 0, "cluster", "init", "--tls", addresses.getFirst());
        writeKeyAsEarlierBuildsDid(root.resolve("owner"));
        Folders.copy(root.resolve("owner"), root.resolve("node-0"));
        Folders.copy(root.resolve("owner"), root.resolve("eve"));
        Node.format(settingsOf(0));
        start(0);
        as("eve", 0, "submit", "hello");
        assertThat(as("owner", 2, "cluster", "issue", "--role", "reader", "--out", root, "rita"))
                .contains("idem cluster rekey");

        as("owner", 0, "cluster", "rekey");
        as("owner", 0, "cluster", "issue", "--role", "node", "--out", root.resolve("new"), "node-0");
        issue("reader", "rita");
        for (String file : List.of("key.pem", "certificate.pem")) {
            Files.copy(
                    root.resolve("new/node-0/" + file),
                    root.resolve("node-0/" + file),
                    StandardCopyOption.REPLACE_EXISTING);
        }

        await(() ->
                Invocation.of("results", 1, "--cluster", root.resolve("rita")).exitCode() == 0);
        assertThat(as("eve", 2, "runs")).contains("the TLS handshake failed");
    }

    @Test
    void aMistakeInIssuingWritesNothing() {
        as("local", 0, "cluster", "init");
        as("owner", 0, "cluster", "init", "--tls");
        issue("reader", "rita");
        String out = "--out=" + root;

        assertThat(as("local", 2, "cluster", "issue", "--role=reader", out, "ann"))
                .contains("init --tls");
        assertThat(as("owner", 2, "cluster", "issue", "--role=admin", out, "ann"))
                .contains("--role must be");
        assertThat(as("owner", 2, "cluster", "issue", "--role=reader", "--days=0", out, "ann"))
                .contains("--days");
        assertThat(as("owner", 2, "cluster", "issue", "--role=reader", out, "ann", "rita"))
                .contains("holds credentials already");
        for (String name : List.of("owner", "x,OU=node", "../x", "")) {
            assertThat(as("owner", 2, "cluster", "issue", "--role=reader", out, "ann", name))
                    .contains("can't be a certificate's name");
        }
        assertThat(root.toFile().list()).containsExactlyInAnyOrder("local", "owner", "rita");
    }

    /** The options are those of commit b6d3a6d5. */
    private void writeKeyAsEarlierBuildsDid(Path folder) throws Exception {
        String password = Secrets.draw();
        Shell keytool = Shell.run(
                root,
                Map.of("JDK", System.getProperty("java.home"), "PASSWORD", password),
                "\"$JDK/bin/keytool\" -genkeypair -alias idem -keyalg EC -groupname secp256r1 -dname 'CN=Idem cluster'"
                        + " -startdate -30d -validity 36500 -keystore store.p12 -storepass:env PASSWORD");
        assertThat(keytool.exitCode()).as(keytool.output()).isZero();
        KeyStore store = KeyStore.getInstance(root.resolve("store.p12").toFile(), password.toCharArray());
        writePem(
                folder.resolve("key.pem"),
                "PRIVATE KEY",
                store.getKey("idem", password.toCharArray()).getEncoded());
        writePem(
                folder.resolve("certificate.pem"),
                "CERTIFICATE",
                store.getCertificate("idem").getEncoded());
    }

    private static void writePem(Path file, String kind, byte[] der) throws IOException {
        String text = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
        Files.write(file, List.of("-----BEGIN " + kind + "-----", text, "-----END " + kind + "-----"));
    }

    /** Also prepares one node that is no founder. */
    private void found(int founders) throws Exception {
        addresses = FreePorts.onLoopback(founders + 1);
        ClusterConfig.create(root.resolve("owner"), addresses.subList(0, founders), true);
        for (int node = 0; node <= founders; node++) {
            issue("node", "node-" + node);
        }
        for (int node = 0; node < founders; node++) {
            Node.format(settingsOf(node));
            start(node);
        }
        await(() -> status().live().size() == founders);
    }

    private void start(int node) throws IOException {
        nodes.put(node, NodeRunner.start(settingsOf(node)));
    }

    private NodeSettings settingsOf(int node) throws IOException {
        ClusterConfig config = ClusterConfig.load(root.resolve("node-" + node));
        return new NodeSettings(
                config, addresses.get(node), "machine-" + node, root.resolve("data-" + node), 1, false, false);
    }

    private ClusterStatus status() throws IOException {
        try (ClusterClient client = ClusterClient.connect(ClusterConfig.load(root.resolve("owner")))) {
            return client.status();
        }
    }

    private void issue(String role, String... names) {
        as(
                "owner",
                0,
                Stream.concat(Stream.of("cluster", "issue", "--role", role, "--out", root), Stream.of(names))
                        .toArray());
    }

    private String serialOf(String folder) throws IOException {
        return ClusterConfig.load(root.resolve(folder)).principal().serial();
    }

    /** Runs a command with somebody's folder, and returns all that it printed. */
    private String as(String folder, int exitCode, Object... words) {
        Invocation call = Invocation.of(Stream.concat(Stream.of(words), Stream.of("--cluster", root.resolve(folder)))
                .toArray());
        assertThat(call.exitCode())
                .as("%s: %s: %s", folder, List.of(words), call)
                .isEqualTo(exitCode);
        return call.out() + call.err();
    }

    private static void await(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(100);
        }
    }
}
