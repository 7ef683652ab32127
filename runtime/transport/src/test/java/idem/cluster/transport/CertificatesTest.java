package idem.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.bugs.OpenBug;
import idem.cluster.transport.Ends.End;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class CertificatesTest {
    private static final Frame MESSAGE = new Frame(Frame.Kind.MESSAGE, Service.HOST, Label.NONE, new byte[1]);

    private final Ends ends = new Ends();

    @TempDir
    Path root;

    private List<Address> addresses;
    private ClusterConfig owner;

    @BeforeEach
    void createCluster() throws IOException {
        addresses = FreePorts.onLoopback(3);
        owner = ClusterConfig.create(root.resolve("owner"), addresses, true);
    }

    @AfterEach
    void stop() {
        ends.close();
    }

    @Test
    void aHandlerLearnsWhoAsksButOnlyThroughAnAuthorizer() throws Exception {
        Transport ann = ends.client(issue("ann@example.com", Role.OPERATOR));
        End guarded = node(issue("a", Role.NODE), 0);
        End unguarded = ends.node(issue("b", Role.NODE), addresses.get(1), false);

        assertThat(seenAs(ann, guarded)).contains("name=ann@example.com", "role=OPERATOR");
        assertThat(seenAs(ends.client(owner), guarded)).isEqualTo(Principal.OWNER.toString());
        assertThat(seenAs(ann, unguarded)).contains("does not serve clients");
    }

    @Test
    void anOperatorCanNeitherGreetAsANodeNorSendAnyFrameButARequest() throws Exception {
        End node = node(issue("a", Role.NODE), 0);
        ClusterConfig ann = issue("ann", Role.OPERATOR);
        KeyMaterial keys = ann.credentials().read();
        Frame asNode = Hello.of(ann, Lane.BULK, new Peer(addresses.get(1), 1)).toFrame();
        Frame asClient = Hello.of(ann, Lane.BULK, new Peer(null, 1)).toFrame();
        var envelope = new Envelope(1, 1, 0, 0, new long[] {
            addresses.get(1).key(), node.address().key(), addresses.get(2).key()
        });
        var revocations = new Revocations();
        revocations.add(List.of("0123456789abcdef"));

        assertThatThrownBy(() -> node(ann, 1)).hasMessageContaining("has the role operator, and is not a node's");
        assertThat(lastWordsOf(node, keys, asNode, MESSAGE)).contains("is not a node's");
        for (Frame frame : List.of(
                MESSAGE,
                revocations.toFrame(),
                Frame.ofCall(Frame.Kind.REQUEST, Service.BLOBS, 1, new byte[1]).in(envelope))) {
            assertThat(lastWordsOf(node, keys, asClient, frame)).contains(ann.id());
        }
        assertThat(node.heard()).isEmpty();
        assertThat(node.transport().revocations().serials()).isEmpty();
    }

    @Test
    void aCertificateThatAClientHasSignedIsWorthless() throws Exception {
        End node = node(issue("a", Role.NODE), 0);
        KeyMaterial ann = issue("ann", Role.OPERATOR).credentials().read();
        X509Certificate own = ann.chain().getFirst();
        Frame asNode = Hello.of(owner, Lane.BULK, new Peer(addresses.get(1), 1)).toFrame();

        for (X509Certificate issuer : ann.chain()) {
            var draft = new JcaX509v3CertificateBuilder(
                    issuer,
                    BigInteger.TEN,
                    own.getNotBefore(),
                    own.getNotAfter(),
                    Principal.subjectOf("b", Role.NODE),
                    own.getPublicKey());
            X509Certificate forged = new JcaX509CertificateConverter()
                    .getCertificate(draft.build(new JcaContentSignerBuilder(KeyMaterial.SIGNATURE).build(ann.key())));

            assertThat(lastWordsOf(
                            node,
                            new KeyMaterial(ann.key(), List.of(forged, issuer), ann.principal()),
                            asNode,
                            MESSAGE))
                    .isEmpty();
        }
        assertThat(node.heard()).isEmpty();
    }

    @Test
    void nobodyGreetsAnOperatorThatListensInPlaceOfANode() throws Exception {
        SSLContext ann = tlsOf(issue("ann", Role.OPERATOR).credentials().read());
        try (ServerSocket squatter =
                ann.getServerSocketFactory().createServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            var asked = ends.client(owner)
                    .request(Address.loopback(squatter.getLocalPort()), Service.PING, new byte[1], Ends.PATIENCE);
            try (Socket caller = squatter.accept()) {
                assertThat(allFrom(caller)).isEmpty();
            }
            assertThatThrownBy(asked::get).hasCauseInstanceOf(TurnedAwayException.class);
        }
    }

    @Test
    void aRevocationEndsOpenConnectionsAndReachesANodeThatWasDown() throws Exception {
        ClusterConfig ann = issue("ann", Role.READER);
        ClusterConfig bob = issue("bob", Role.READER);
        ClusterConfig late = issue("c", Role.NODE);
        End first = node(issue("a", Role.NODE), 0);
        End second = node(issue("b", Role.NODE), 1);
        Transport open = ends.client(ann);
        assertThat(seenAs(open, second)).contains("name=ann");
        assertThat(seenAs(first.transport(), second)).contains("name=a");

        first.transport().revocations().add(List.of(ann.principal().serial()));

        await(() -> seenAs(open, second).contains("of ann has been revoked"));
        assertThat(open.rejection()).isPresent();
        assertThat(seenAs(ends.client(bob), second)).contains("name=bob");
        assertThat(seenAs(node(late, 2).transport(), second)).contains("name=c");
        ends.close();
        assertThat(Revocations.notedIn(bob.folder()))
                .containsExactly(ann.principal().serial());
        assertThat(seenAs(ends.client(ann), node(late, 2))).contains("has been revoked");
    }

    @Test
    @OpenBug(name = "revoked-node-deceives-who-has-not-heard", symptom = "whom the returning node admits")
    void aNodeThatWasDownAdmitsNoRevokedNodeBeforeItHasCaughtUp() throws Exception {
        ClusterConfig ann = issue("ann", Role.NODE);
        ClusterConfig late = issue("c", Role.NODE);
        node(issue("a", Role.NODE), 0)
                .transport()
                .revocations()
                .add(List.of(ann.principal().serial()));
        ends.close();

        assertThat(seenAs(ends.client(ann), node(late, 2)))
                .as("whom the returning node admits")
                .doesNotContain("name=ann");
    }

    @Test
    void aClientThatHasHeardOfANodesRevocationNeverTrustsItAgain() throws Exception {
        ClusterConfig stolen = issue("b", Role.NODE);
        ClusterConfig ann = issue("ann", Role.READER);
        End sound = node(issue("a", Role.NODE), 0);
        sound.transport().revocations().add(List.of(stolen.principal().serial()));
        try (Transport earlier = Transport.client(ann)) {
            assertThat(seenAs(earlier, sound)).contains("name=ann");
        }
        End rogue = node(stolen, 1);

        assertThat(seenAs(ends.client(ann), rogue)).contains("of b has been revoked");
        assertThat(seenAs(sound.transport(), rogue)).contains("of b has been revoked");
        assertThat(seenAs(rogue.transport(), sound)).doesNotContain("name=b");
    }

    @Test
    void norDoesOneThatCannotWriteToItsFolder() throws Exception {
        ClusterConfig stolen = issue("b", Role.NODE);
        ClusterConfig ann = issue("ann", Role.READER);
        // Permissions would not stop root.
        Files.createSymbolicLink(ann.folder().resolve("revoked"), root.resolve("nowhere/revoked"));
        End sound = node(issue("a", Role.NODE), 0);
        End rogue = node(stolen, 1);
        sound.transport().revocations().add(List.of(stolen.principal().serial()));

        String home = System.setProperty("user.home", root.toString());
        try {
            try (Transport earlier = Transport.client(ann)) {
                assertThat(seenAs(earlier, sound)).contains("name=ann");
            }
            assertThat(seenAs(ends.client(ann), rogue)).contains("of b has been revoked");
        } finally {
            System.setProperty("user.home", home);
        }
    }

    @Test
    void aConnectionEndsWhenItsCertificateExpires() throws Exception {
        End node = node(issue("a", Role.NODE), 0);
        assertThat(seenAs(ends.client(owner), node)).contains("name=owner");
        ClusterConfig ann = issue("ann", Role.READER, Duration.ofSeconds(8));
        Transport open = ends.client(ann);
        assertThat(seenAs(open, node)).contains("name=ann");

        await(() -> seenAs(open, node).contains("expired"));

        assertThat(open.rejection()).isPresent();
        assertThatThrownBy(() -> ends.client(ann)).hasMessageContaining("of ann expired at");
    }

    @Test
    void aRunningNodeTakesUpANewCertificateOnceItsKeyHasComeToo() throws Exception {
        ClusterConfig old = issue("a", Role.NODE);
        ClusterConfig next = issue("a", Role.NODE);
        End node = node(old, 0);
        End other = node(issue("b", Role.NODE), 1);
        Files.copy(
                next.credentials().certificate(), old.credentials().certificate(), StandardCopyOption.REPLACE_EXISTING);
        Thread.sleep(6_000);
        assertThat(seenAs(node.transport(), other))
                .contains("name=a")
                .doesNotContain(next.principal().serial());

        Files.copy(next.credentials().key(), old.credentials().key(), StandardCopyOption.REPLACE_EXISTING);

        await(() -> {
            node.transport().isolate(true);
            node.transport().isolate(false);
            Thread.sleep(200);
            return seenAs(node.transport(), other).contains(next.principal().serial());
        });
    }

    @Test
    void aNodeThatIsGivenAnotherAuthorityDropsAllWhoHaveTheOldOne() throws Exception {
        End node = node(owner, 0);
        Transport open = ends.client(issue("ann", Role.READER));
        assertThat(seenAs(open, node)).contains("name=ann");

        Authority.in(owner.folder()).replace();

        await(() -> seenAs(open, node).contains("the TLS handshake failed"));
        assertThat(seenAs(ends.client(issue("bob", Role.READER)), node)).contains("name=bob");
        assertThat(Authority.in(owner.folder()).issued())
                .extracting(Principal::name)
                .containsExactly("bob");
    }

    private ClusterConfig issue(String name, Role role) throws IOException {
        return issue(name, role, Duration.ofDays(1));
    }

    private ClusterConfig issue(String name, Role role, Duration lifetime) throws IOException {
        Path folder = Files.createTempDirectory(root, name);
        Authority.in(owner.folder()).issue(name, role, lifetime, folder);
        return ClusterConfig.load(folder);
    }

    /** Starts a node that answers any request with who has sent it. */
    private End node(ClusterConfig config, int place) throws IOException {
        End end = ends.node(config, addresses.get(place), false);
        end.transport().authorizeWith((from, _, body, handler) -> handler.answer(from, body));
        end.transport()
                .onRequest(
                        Service.CLIENT,
                        (from, _) -> CompletableFuture.completedFuture(
                                from.principal().toString().getBytes(StandardCharsets.UTF_8)));
        return end;
    }

    /** Returns the node's answer, or why there is none. */
    private static String seenAs(Transport caller, End node) throws Exception {
        try {
            return new String(Ends.echo(caller, node.address(), new byte[1]), StandardCharsets.UTF_8);
        } catch (ExecutionException e) {
            return e.getMessage();
        }
    }

    /** Sends frames that no client of ours would, and returns what the node says before it hangs up, which it must. */
    private String lastWordsOf(End node, KeyMaterial keys, Frame... frames) throws IOException {
        ByteBuf bytes = Unpooled.buffer();
        for (Frame frame : frames) {
            frame.writeHeader(bytes, 0);
            bytes.writeBytes(frame.body());
        }
        try (Socket socket = tlsOf(keys)
                .getSocketFactory()
                .createSocket(node.address().host(), node.address().port())) {
            socket.getOutputStream().write(ByteBufUtil.getBytes(bytes));
            return allFrom(socket);
        } catch (SSLException | SocketException turnedAway) {
            return "";
        }
    }

    private static String allFrom(Socket socket) throws IOException {
        try {
            socket.setSoTimeout(15_000);
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1);
        } catch (SSLException | SocketException turnedAway) {
            return "";
        }
    }

    private SSLContext tlsOf(KeyMaterial keys) throws IOException {
        return ((JdkSslContext) SslContextBuilder.forServer(keys.key(), keys.chain())
                        .trustManager(owner.credentials().read().authority())
                        .sslProvider(SslProvider.JDK)
                        .build())
                .context();
    }

    private static void await(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(100);
        }
    }
}
