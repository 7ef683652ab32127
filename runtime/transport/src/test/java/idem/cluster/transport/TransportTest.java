package idem.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.cluster.transport.Ends.End;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TransportTest {
    private static final byte[] PING = {1, 2, 3};

    private final Ends ends = new Ends();
    private ClusterConfig config;
    private End a;
    private End b;
    private Transport client;

    @BeforeEach
    void start() throws IOException {
        config = ClusterConfig.onLoopback(FreePorts.onLoopback(2));
        a = ends.node(config, config.founders().get(0), true);
        b = ends.node(config, config.founders().get(1), true);
        client = ends.client(config);
    }

    @AfterEach
    void stop() {
        ends.close();
    }

    @Test
    void framesOfEverySizeArriveWholeAndInOrderDespiteJitter() throws Exception {
        FaultInjection.set(client, a.address(), Faults.NONE.withDelay(Duration.ofMillis(1), Duration.ofMillis(5)))
                .get();
        Random random = new Random(1);
        List<byte[]> bodies = new ArrayList<>();
        for (int i = 0; i < 2_000; i++) {
            byte[] body = new byte[i % 500 == 499 ? 3 << 20 : random.nextInt(1 << random.nextInt(15))];
            random.nextBytes(body);
            bodies.add(body);
            a.send(b, i, body);
        }
        for (int i = 0; i < bodies.size(); i++) {
            Ends.Heard heard = b.next();
            assertThat(heard.label()).isEqualTo(new Label(7, i, 0));
            Peer sender = a.transport().self();
            assertThat(heard.from()).isEqualTo(new Peer(sender.address(), sender.life(), Principal.ROUTED_BY_SERVERS));
            assertThat(Arrays.equals(heard.body(), bodies.get(i))).isTrue();
        }
    }

    @Test
    void anInjectedDelayIsPaid() throws Exception {
        Ends.echo(a.transport(), b.address(), PING);
        FaultInjection.set(client, a.address(), Faults.NONE.withDelay(Duration.ofMillis(150), Duration.ZERO))
                .get();
        long startNs = System.nanoTime();
        Ends.echo(a.transport(), b.address(), PING);
        assertThat(Duration.ofNanos(System.nanoTime() - startNs)).isGreaterThanOrEqualTo(Duration.ofMillis(150));
    }

    @Test
    void aRequestFailsWithItsHandlersMessageOrTimesOut() {
        b.transport().onRequest(Service.RAFT, (_, _) -> {
            throw new IllegalStateException("no replica");
        });
        b.transport().onRequest(Service.BLOBS, (_, _) -> new CompletableFuture<>());
        for (Transport caller : List.of(client, b.transport())) {
            assertThatThrownBy(caller.request(b.address(), Service.RAFT, PING, Ends.PATIENCE)::get)
                    .cause()
                    .isInstanceOf(RequestFailedException.class)
                    .hasMessage("no replica");
            assertThatThrownBy(caller.request(b.address(), Service.BLOBS, PING, Duration.ofMillis(50))::get)
                    .hasCauseInstanceOf(TimeoutException.class);
        }
    }

    @Test
    void aDeathIsReportedAndARestartIsFoundAgain() throws Exception {
        Ends.echo(a.transport(), b.address(), PING);
        b.transport().close();
        assertThat(Ends.await(a.resets())).isEqualTo(b.address());
        assertThatThrownBy(() -> Ends.echo(a.transport(), b.address(), PING)).hasCauseInstanceOf(IOException.class);
        assertThatThrownBy(() -> Ends.echo(a.transport(), b.address(), PING)).hasCauseInstanceOf(IOException.class);
        assertThat(Ends.await(a.refusals())).isEqualTo(b.address());

        ends.node(config, b.address(), false);
        assertThat(Ends.echo(a.transport(), b.address(), PING)).isEqualTo(PING);
        assertThatThrownBy(FaultInjection.resetConnections(client, b.address())::get)
                .hasCauseInstanceOf(RequestFailedException.class);
    }

    @Test
    void aCutLosesOneDirectionAndItsEndIsReportedAsAReset() throws Exception {
        FaultInjection.set(client, a.address(), Faults.NONE.withCuts(Set.of(b.address()), Set.of()))
                .get();
        b.send(a, 1, PING);
        assertThat(a.next().label().fromNode()).isEqualTo(1);
        a.send(b, 2, PING);

        FaultInjection.set(client, a.address(), Faults.NONE).get();
        assertThat(Ends.await(a.resets())).isEqualTo(b.address());
        assertThat(Ends.await(b.resets())).isEqualTo(a.address());
        a.send(b, 3, PING);
        assertThat(b.next().label().fromNode()).isEqualTo(3);
    }

    @Test
    void theQueueForAPeerThatReadsNothingIsBounded() throws Exception {
        try (ServerSocket paused = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            byte[] body = new byte[1 << 20];
            for (long sent = 0; sent < Runtime.getRuntime().maxMemory() / 5; sent += body.length) {
                a.transport().send(Address.loopback(paused.getLocalPort()), Service.HOST, Label.NONE, body);
            }
            assertThat(a.transport().counters().get("net.framesDropped")).isPositive();
            assertThat(a.transport()
                            .request(Address.loopback(paused.getLocalPort()), Service.BLOBS, PING, Ends.PATIENCE))
                    .isCompletedExceptionally();
            assertThat(Ends.echo(a.transport(), b.address(), PING)).isEqualTo(PING);
        }
    }
}
