package idem.cluster.net;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One process's end of the network. It is thread-safe, and sending never blocks.
 *
 * <p>Frames of one service to one peer arrive in order while their path lasts. They may be lost or overtaken when it
 * breaks or changes, or when a queue on the way is full; {@link LinkListener#reset} follows. Nobody may change an array
 * once it has been sent.
 */
public final class Transport implements AutoCloseable {
    private final Peer self;
    private final Sockets sockets;
    private final Links links;
    private final Inflow inflow;
    /** Carries what this process sends to itself, so that a handler never runs inside its sender's call. */
    private final EventLoop ownLoop;

    private Transport(ClusterConfig config, @Nullable Address address, int threads, long heapBytes) throws IOException {
        self = new Peer(address, ThreadLocalRandom.current().nextLong());
        sockets = new Sockets(config.credentials(), threads);
        links = new Links(config, self, sockets, heapBytes);
        inflow = new Inflow(links.counters().bytesReceived::sum);
        ownLoop = sockets.nextLoop();
    }

    /** Opens a node's port. Until a service has a handler, its messages are dropped and its requests fail. */
    public static Transport listen(ClusterConfig config, Address address, int threads, boolean allowFaults)
            throws IOException {
        return listen(
                config, address, threads, allowFaults, Runtime.getRuntime().maxMemory());
    }

    /** Opens a node's port, with queues that suit a heap of {@code heapBytes}. */
    static Transport listen(ClusterConfig config, Address address, int threads, boolean allowFaults, long heapBytes)
            throws IOException {
        config.checkAllowed(address);
        Transport transport = new Transport(config, address, threads, heapBytes);
        transport.onRequest(Service.PING, (_, body) -> CompletableFuture.completedFuture(body));
        if (allowFaults) {
            FaultInjection.serve(transport.links, transport.ownLoop);
        }
        try {
            transport.sockets.listen(address, transport.links::accept);
        } catch (IOException e) {
            transport.close();
            throw e;
        }
        return transport;
    }

    /** Makes an end that has no port, and so hears only the answers to its own requests. */
    public static Transport client(ClusterConfig config) throws IOException {
        return new Transport(config, null, 1, Runtime.getRuntime().maxMemory());
    }

    public Peer self() {
        return self;
    }

    public Grid grid() {
        return links.grid();
    }

    /** Routes by a new view of the cluster. Until the first, every peer is reached directly. */
    public void follow(Grid grid) {
        links.follow(grid);
    }

    public void onMessage(Service service, MessageHandler handler) {
        links.handlers().onMessage(service, handler);
    }

    public void onRequest(Service service, RequestHandler handler) {
        links.handlers().onRequest(service, handler);
    }

    public void addListener(LinkListener listener) {
        links.handlers().addListener(listener);
    }

    public void send(Address to, Service service, Label label, byte[] body) {
        Router router = links.router();
        if (to.equals(self.address())) {
            locally(() -> links.handlers().deliver(self, service, label, body));
        } else if (router != null && service.isRouted()) {
            router.send(to, new Frame(Frame.Kind.MESSAGE, service, label, body));
        } else {
            links.to(new Route(to, service.lane())).send(new Frame(Frame.Kind.MESSAGE, service, label, body));
        }
    }

    /**
     * Sends a request once. The future may complete on a network thread. It fails with a {@link TimeoutException}, a
     * {@link TurnedAwayException}, a {@link RequestFailedException}, or another {@link IOException} if the connection
     * breaks; a request that failed may still have been served.
     */
    public CompletableFuture<byte[]> request(Address to, Service service, byte[] body, Duration timeout) {
        CompletableFuture<byte[]> answer = new CompletableFuture<>();
        Router router = links.router();
        if (to.equals(self.address())) {
            locally(() -> {
                var _ = links.handlers().answer(self, service, body).whenComplete((reply, error) -> {
                    var _ = error == null ? answer.complete(reply) : answer.completeExceptionally(error);
                });
            });
        } else if (router != null && service.isRouted()) {
            router.call(to, service, body, answer);
        } else {
            links.to(new Route(to, service.lane())).call(service, body, answer);
        }
        return answer.orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** Says whether so much has lately been arriving that any one answer may be waiting behind it. */
    public boolean isSwamped() {
        return inflow.isHeavy();
    }

    public Map<String, Long> counters() {
        return links.counters().read(links.openConnections());
    }

    private void locally(Runnable delivery) {
        try {
            ownLoop.execute(delivery);
        } catch (RejectedExecutionException closed) {
            links.counters().framesDropped.increment();
        }
    }

    @Override
    public void close() {
        links.close();
        sockets.close();
    }
}
