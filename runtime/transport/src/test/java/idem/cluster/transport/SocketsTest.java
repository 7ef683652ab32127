package idem.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.junit.jupiter.api.Assumptions.abort;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class SocketsTest {
    private static final long HEAP_BYTES = 1 << 30;
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final List<Path> SOCKET_TABLES = List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"));

    /** The system goes through its ports for outgoing connections, and so comes to the one that is being called. */
    @Test
    void aSocketThatReachesItselfIsRefusedAndLeavesThePortFree() throws IOException {
        Address down = Address.loopback(portOfAnOutgoingConnection());
        try (var links = new TcpLinks(ClusterConfig.onLoopback(List.of(down)), null, 1, HEAP_BYTES);
                var sockets = new Sockets(links.authenticator(), 1)) {
            for (long startNs = System.nanoTime(); System.nanoTime() - startNs < PATIENCE.toNanos(); ) {
                EventLoop loop = sockets.nextLoop();
                var connection = new Connection(links, loop, null, new SendQueue(new AtomicLong(), HEAP_BYTES));
                var answer = new CompletableFuture<byte[]>();
                connection.call(new Call(Service.RAFT, new byte[0], null, false, answer, () -> {}));
                sockets.dial(down, loop, connection, false);

                String failure =
                        answer.handle((_, thrown) -> String.valueOf(thrown)).join();
                assertThat(failure).contains("refused");
                if (failure.contains("itself")) {
                    if (Files.exists(SOCKET_TABLES.getFirst())) {
                        assertThat(socketsToThemselves(down.port())).isEmpty();
                    } else {
                        sockets.listen(down, _ -> connection);
                    }
                    return;
                }
            }
        }
        abort("this system never called a port from itself");
    }

    /** This is surer than listening on the port, since any other process may be calling out from it too. */
    private static List<String> socketsToThemselves(int port) throws IOException {
        String end = ":%04X ".formatted(port);
        List<String> found = new ArrayList<>();
        for (Path table : SOCKET_TABLES) {
            if (Files.exists(table)) {
                Files.readAllLines(table).stream()
                        .filter(row -> row.indexOf(end) != row.lastIndexOf(end))
                        .forEach(found::add);
            }
        }
        return found;
    }

    @Test
    void aDialThatComesJustAfterClosingThrowsNothingForNettyToPrint() throws IOException {
        try (var links = new TcpLinks(ClusterConfig.onLoopback(FreePorts.onLoopback(1)), null, 1, 1 << 20)) {
            Sockets sockets = new Sockets(links.authenticator(), 1);
            EventLoop loop = sockets.nextLoop();
            var connection = new Connection(links, loop, null, new SendQueue(new AtomicLong(), 1 << 20));
            sockets.close();
            assertThatNoException()
                    .isThrownBy(() -> sockets.dial(new Address("192.0.2.1", 7700), loop, connection, false));
        }
    }

    @Test
    void aDialThatClosingOvertakesGivesNettyNoSocket() throws IOException {
        List<Address> down = FreePorts.onLoopback(1);
        try (var links = new TcpLinks(ClusterConfig.onLoopback(down), null, 1, HEAP_BYTES)) {
            var sockets = new Sockets(links.authenticator(), 1);
            EventLoop loop = sockets.nextLoop();
            List<String> calls = new ArrayList<>();
            InvocationHandler closeFirst = (_, method, arguments) -> {
                sockets.close();
                calls.add(method.getName());
                try {
                    return method.invoke(loop, arguments);
                } catch (InvocationTargetException e) {
                    throw e.getTargetException();
                }
            };
            var overtaken = (EventLoop)
                    Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {EventLoop.class}, closeFirst);
            var connection = new Connection(links, loop, null, new SendQueue(new AtomicLong(), HEAP_BYTES));

            sockets.dial(down.getFirst(), overtaken, connection, false);

            assertThat(calls).isNotEmpty().doesNotContain("register");
        }
    }

    private static int portOfAnOutgoingConnection() throws IOException {
        try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                var socket = new Socket(server.getInetAddress(), server.getLocalPort())) {
            socket.setSoLinger(true, 0);
            return socket.getLocalPort();
        }
    }
}
