package idem.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.cluster.time.Timeouts;
import idem.cluster.transport.Ends.End;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdmissionTest {
    private static final byte[] PING = {42};

    private final Ends ends = new Ends();

    @TempDir
    Path folder;

    @AfterEach
    void stop() {
        ends.close();
    }

    @Test
    void strangersAndMalformedFramesAreTurnedAwayAndTheNodeCarriesOn() throws Exception {
        ClusterConfig config = ClusterConfig.onLoopback(FreePorts.onLoopback(1));
        End node = ends.node(config, config.founders().getFirst(), false);
        Hello good = Hello.of(config, Lane.BULK, new Peer(null, 1));
        byte[] message = bytesOf(new Frame(Frame.Kind.MESSAGE, Service.HOST, Label.NONE, PING));
        byte[] oversized =
                ByteBuffer.wrap(message.clone()).putInt(Integer.MAX_VALUE).array();

        answerTo(node, "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
        answerTo(node, message);
        answerTo(node, good, oversized);
        for (int protocol : new int[] {Protocol.VERSION - 1, Protocol.VERSION + 1}) {
            var other = new Hello(
                    good.cluster(), good.jdk(), "9.0.1", protocol, Lane.BULK, good.peer(), good.generation(), false);
            assertThat(answerTo(node, other)).contains("not 9.0.1 with protocol " + protocol);
        }
        Transport stranger = ends.client(ClusterConfig.onLoopback(config.founders()));
        assertThatThrownBy(() -> Ends.echo(stranger, node.address(), PING))
                .cause()
                .isInstanceOf(TurnedAwayException.class)
                .hasMessageContaining("another cluster");

        assertThat(Ends.echo(ends.client(config), node.address(), PING)).isEqualTo(PING);
        assertThat(node.heard()).isEmpty();
        assertThat(node.transport().counters()).containsEntry("net.turnedAway", 6L);
    }

    @Test
    void routedFramesAreRefusedFromStrangersAndClientsAndIfTheyWouldGoRoundForEver() throws Exception {
        try (Mesh mesh = new Mesh(4, true)) {
            End node = mesh.node(1);
            long[] keys =
                    mesh.config.founders().stream().mapToLong(Address::key).toArray();
            Hello client = Hello.of(mesh.config, Lane.BULK, new Peer(null, 1));
            Hello peer = Hello.of(mesh.config, Lane.BULK, new Peer(Address.loopback(1), 1));

            assertThat(answerTo(node, routed(keys[0], keys[1]))).isEmpty();
            assertThat(answerTo(node, routed(keys[0], keys[1], keys[3]))).isEmpty();
            answerTo(node, client, routed(keys[0], keys[1], keys[3]));
            answerTo(node, peer, routed(keys[0], keys[1], keys[3], keys[1], keys[2]));

            assertThat(mesh.total("net.framesForwarded")).isZero();
            assertThat(mesh.all()).allMatch(place -> mesh.node(place).heard().isEmpty());
        }
    }

    @Test
    void nothingButLoopbackIsAllowedWithoutCredentials() throws Exception {
        ClusterConfig config = ClusterConfig.onLoopback(FreePorts.onLoopback(1));
        Address open = new Address("0.0.0.0", config.founders().getFirst().port());
        assertThatThrownBy(() -> ends.node(config, open, false)).hasMessageContaining("--tls");
        assertThatThrownBy(() -> Ends.echo(ends.client(config), open, PING))
                .hasCauseInstanceOf(TurnedAwayException.class);
    }

    @Test
    void tlsAdmitsOnlyHoldersOfTheClustersKey() throws Exception {
        List<Address> founders = FreePorts.onLoopback(1);
        ClusterConfig.create(folder.resolve("ours"), founders, true);
        ClusterConfig ours = ClusterConfig.load(folder.resolve("ours"));
        ClusterConfig theirs =
                ClusterConfig.create(folder.resolve("theirs"), List.of(new Address("elsewhere", 7000)), false);
        End node = ends.node(ours, founders.getFirst(), false);

        Transport wrongKey =
                ends.client(new ClusterConfig(ours.id(), founders, Objects.requireNonNull(theirs.credentials())));
        assertThatThrownBy(() -> Ends.echo(wrongKey, node.address(), PING))
                .hasCauseInstanceOf(TurnedAwayException.class);
        Transport noKey = ends.client(new ClusterConfig(ours.id(), founders, null));
        assertThatThrownBy(() -> Ends.echo(noKey, node.address(), PING)).hasCauseInstanceOf(IOException.class);

        byte[] large = new byte[1 << 20];
        new Random(2).nextBytes(large);
        assertThat(Ends.echo(ends.client(ours), node.address(), large)).isEqualTo(large);
        assertThat(PosixFilePermissions.toString(
                        Files.getPosixFilePermissions(ours.credentials().key())))
                .isEqualTo("rw-------");
    }

    @Test
    void whoeverListensOnANodesPortLearnsNothingThatAdmitsThem() throws Exception {
        ClusterConfig config = ClusterConfig.onLoopback(FreePorts.onLoopback(1));
        End node = ends.node(config, config.founders().getFirst(), false);
        try (var squatter = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            var _ = ends.client(config)
                    .request(Address.loopback(squatter.getLocalPort()), Service.PING, PING, Timeouts.SLOW_ANSWER);
            try (Socket caller = squatter.accept();
                    Socket relayed = connect(node)) {
                Frame answer;
                do {
                    Frame heard = read(caller);
                    assertThat(heard.text()).doesNotContain(config.id());
                    relayed.getOutputStream().write(bytesOf(heard));
                    answer = read(relayed);
                    assertThat(answer.text()).doesNotContain(config.id());
                    caller.getOutputStream().write(bytesOf(answer));
                } while (answer.text().startsWith("challenge"));
                assertThat(answer.kind()).isEqualTo(Frame.Kind.TURNED_AWAY);
            }
        }
    }

    @Test
    void theOldestOfTooManySilentCallersIsDroppedAndATrueOneGetsIn() throws Exception {
        ClusterConfig config = ClusterConfig.onLoopback(FreePorts.onLoopback(1));
        End node = ends.node(config, config.founders().getFirst(), false);
        Transport early = ends.client(config);
        Ends.echo(early, node.address(), PING);
        List<Socket> silent = new ArrayList<>();
        try {
            while (silent.size() < 2_200) {
                silent.add(connect(node));
            }
            // Well within the time that a caller is given to greet.
            silent.getFirst().setSoTimeout(8_000);
            assertThat(silent.getFirst().getInputStream().read()).isEqualTo(-1);
            assertThat(Ends.echo(ends.client(config), node.address(), PING)).isEqualTo(PING);
            assertThat(early.counters()).containsEntry("net.resets", 0L);
        } finally {
            for (Socket socket : silent) {
                socket.close();
            }
        }
    }

    /** Returns what the node says before it hangs up, which it must. */
    private static String answerTo(End node, byte[]... writes) throws IOException {
        try (Socket socket = connect(node)) {
            return answerOn(socket, writes);
        }
    }

    /** Does the same after a greeting, which proves the id in {@code hello}. */
    private static String answerTo(End node, Hello hello, byte[]... writes) throws IOException {
        try (Socket socket = connect(node)) {
            Challenge challenge = new Challenge(hello.cluster(), true);
            socket.getOutputStream().write(bytesOf(challenge.pose(hello).toFrame()));
            challenge.hear(Hello.parse(read(socket)), socket.getLocalSocketAddress(), socket.getRemoteSocketAddress());
            socket.getOutputStream().write(bytesOf(challenge.prove(hello).toFrame()));
            return answerOn(socket, writes);
        }
    }

    private static String answerOn(Socket socket, byte[]... writes) throws IOException {
        try {
            for (byte[] bytes : writes) {
                socket.getOutputStream().write(bytes);
            }
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1);
        } catch (SocketException reset) {
            return "";
        }
    }

    private static Socket connect(End node) throws IOException {
        Socket socket = new Socket(node.address().host(), node.address().port());
        socket.setSoTimeout(15_000);
        return socket;
    }

    private static Frame read(Socket socket) throws IOException {
        var in = new DataInputStream(socket.getInputStream());
        FrameReader reader = new FrameReader();
        Frame frame;
        do {
            frame = reader.next(Unpooled.wrappedBuffer(new byte[] {in.readByte()}), Hello.MAX_BYTES);
        } while (frame == null);
        return frame;
    }

    private static byte[] routed(long... stops) {
        return bytesOf(
                new Frame(Frame.Kind.MESSAGE, Service.HOST, Label.NONE, PING).in(new Envelope(1, 1, 0, 0, stops)));
    }

    private static byte[] bytesOf(Frame frame) {
        ByteBuf out = Unpooled.buffer();
        frame.writeHeader(out, 0);
        return Arrays.copyOf(out.writeBytes(frame.body()).array(), out.readableBytes());
    }
}
