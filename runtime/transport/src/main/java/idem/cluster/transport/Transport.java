package idem.cluster.transport;

import idem.cluster.overlay.Grid;
import idem.cluster.overlay.Handlers;
import idem.cluster.overlay.Router;
import idem.cluster.time.Loop;
import idem.engine.ports.SharedBytes;
import idem.engine.ports.Transit;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One process's end of the network. It is thread-safe, and sending never blocks.
 *
 * <p>Frames of one service to one peer arrive in order while their path lasts. They may be lost or overtaken when it
 * breaks or changes, or when a queue on the way is full; {@link LinkListener#reset} follows. Nobody may change an array
 * once it has been sent.
 */
public final class Transport implements AutoCloseable {
    /** What the names of the threads that serve the sockets begin with. */
    public static final String THREAD_NAME = "idem-net";

    private static final int DETOURS_IN_TROUBLE = 4;

    private final Peer self;
    private final ClusterGeneration generation;
    private final Links links;
    private final Loop loop;
    private final Handlers handlers = new Handlers();
    private final InboundMonitor inflow;
    private final RoundTrips roundTrips;
    private final LastHeard lastHeard;
    private final RaftRelays raftRelays = new RaftRelays();
    /** The peers whose routed answers have come by way of a worker. Each is called directly where that matters, until such a call fails. */
    private final Set<Address> behindWorkers = ConcurrentHashMap.newKeySet();
    /** Null at a client, which reaches every node directly. */
    private final @Nullable Router router;

    public Transport(Links links) {
        this(links, ClusterGeneration.FIRST);
    }

    private Transport(Links links, ClusterGeneration generation) {
        this.generation = generation;
        this.links = links;
        self = links.self();
        loop = links.loop();
        inflow = new InboundMonitor(links.counters().bytesReceived::sum, loop);
        roundTrips = new RoundTrips(self.address(), loop::nanoTime);
        lastHeard = new LastHeard(loop::nanoTime);
        Address address = self.address();
        router = address == null ? null : new Router(address, links, handlers);
        handlers.onMessage(
                Service.REVOCATIONS, (from, _, body, _) -> links.revocations().hear(from.principal(), body));
        links.deliverTo(new Arrivals());
    }

    /** Opens a node's port. Until a service has a handler, its messages are dropped and its requests fail. */
    public static Transport listen(ClusterConfig config, Address address, int threads, boolean allowFaults)
            throws IOException {
        return listen(
                config, address, threads, allowFaults, Runtime.getRuntime().maxMemory());
    }

    /** Does the same, with its socket at {@code local}, for a node whose greetings draw nobody into its generation until it has joined a control group there. */
    public static Transport listen(
            ClusterConfig config,
            Address address,
            Address local,
            int threads,
            boolean allowFaults,
            BooleanSupplier hasJoined)
            throws IOException {
        return listen(
                config,
                address,
                local,
                threads,
                allowFaults,
                Runtime.getRuntime().maxMemory(),
                hasJoined);
    }

    /** Opens a node's port, with queues that suit a heap of {@code heapBytes}. */
    static Transport listen(ClusterConfig config, Address address, int threads, boolean allowFaults, long heapBytes)
            throws IOException {
        return listen(config, address, address, threads, allowFaults, heapBytes, () -> true);
    }

    private static Transport listen(
            ClusterConfig config,
            Address address,
            Address local,
            int threads,
            boolean allowFaults,
            long heapBytes,
            BooleanSupplier hasJoined)
            throws IOException {
        config.checkAllowed(address);
        config.checkAllowed(local);
        var links = new TcpLinks(config, address, threads, heapBytes);
        var transport = new Transport(links, config.generation());
        transport.onRequest(Service.PING, (_, body) -> CompletableFuture.completedFuture(body));
        if (allowFaults) {
            FaultInjection.serve(transport, links);
        }
        try {
            links.listen(local, hasJoined);
        } catch (IOException e) {
            transport.close();
            throw e;
        }
        return transport;
    }

    /** Makes an end that has no port, and so hears only the answers to its own requests. */
    public static Transport client(ClusterConfig config) throws IOException {
        return new Transport(new TcpLinks(config, null, 1, Runtime.getRuntime().maxMemory()));
    }

    public Peer self() {
        return self;
    }

    /** Returns a loop on the network's thread. Its tasks must be short. */
    public Loop loop() {
        return loop;
    }

    public ClusterGeneration generation() {
        return generation;
    }

    public Grid grid() {
        return router == null ? Grid.UNKNOWN : router.grid();
    }

    /** Routes by a new view of the cluster. Until the first, every peer is reached directly. */
    public void follow(Grid grid) {
        Objects.requireNonNull(router).follow(grid);
    }

    /** Names the nodes that a run keeps for its heaviest hubs, or finds slow, in place of those that it named before. Paths avoid them. */
    public void dedicate(long runTag, Set<Address> nodes) {
        Objects.requireNonNull(router).dedicate(runTag, nodes);
    }

    /** Has the frames of other pairs go round a neighbour that has fallen silent, without waiting for a verdict. */
    public void warnOf(Address silent) {
        Objects.requireNonNull(router).warnOf(silent);
    }

    /** Returns the node that routed frames for {@code peer} go to first just now. */
    public Address firstHop(Address peer) {
        return Objects.requireNonNull(router).firstHop(peer);
    }

    /** Says whether frames that may linger do. */
    public boolean sharesWrites() {
        return Linger.pays(links.degree());
    }

    public void onMessage(Service service, MessageHandler handler) {
        onTimedMessage(service, (from, label, body, _) -> handler.receive(from, label, body));
    }

    public void onTimedMessage(Service service, TimedMessageHandler handler) {
        handlers.onMessage(service, handler);
    }

    /** Has {@code handler} told why a message will never come: this node, or one on the way, has no room for it. */
    public void onOversized(Service service, BiConsumer<Label, String> handler) {
        handlers.onOversized(service, handler);
    }

    public void onRequest(Service service, RequestHandler handler) {
        handlers.onRequest(service, handler);
    }

    /** Until this is called, only holders of a node's certificate are served. No other can send anything but requests. */
    public void authorizeWith(Authorizer authorizer) {
        handlers.authorizeWith(authorizer);
    }

    /** See {@link Links#rejection}. */
    public Optional<String> rejection() {
        return links.rejection();
    }

    /** See {@link Links#signatures}. */
    public Optional<Signatures> signatures() {
        return links.signatures();
    }

    public Revocations revocations() {
        return links.revocations();
    }

    public void addListener(LinkListener listener) {
        handlers.addListener(listener);
    }

    public void send(Address to, Service service, Label label, byte[] body) {
        send(to, service, label, body, Linger.NONE);
    }

    /** Sends a message that may wait at each hop, though never behind a later one. */
    public void send(Address to, Service service, Label label, byte[] body, Linger linger) {
        send(to, service, label, body, null, linger);
    }

    /** Sends a message whose {@code rest}, if there is one, is released once it has been written. */
    public void send(Address to, Service service, Label label, byte[] head, @Nullable SharedBytes rest, Linger linger) {
        Frame message = new Frame(Frame.Kind.MESSAGE, service, label, head, null, linger, rest);

        if (to.equals(self.address())) {
            // A handler never runs inside its sender's call.
            loop.execute(
                    () -> handlers.deliver(self, service, label, message.whole().body(), Transit.NONE));
        } else if (router != null && service.isRouted()) {
            router.send(to, message);
        } else if (router != null && service == Service.GOSSIP) {
            router.sendUnrouted(new Route(to, service.lane()), message);
        } else {
            links.send(new Route(to, service.lane()), message);
        }
    }

    /**
     * Sends a small message along several paths at once, so that it arrives even if nodes on the way have just failed. It
     * may come twice, and nobody is told if it is lost.
     */
    public void sendEveryWay(Address to, Service service, byte[] body) {
        sendEveryWay(to, service, body, false);
    }

    /**
     * Does the same, along more detours if need be.
     *
     * @param troubled whether links near either end are known to be silent, so that one detour may well meet them too
     */
    public void sendEveryWay(Address to, Service service, byte[] body, boolean troubled) {
        if (router == null || to.equals(self.address())) {
            send(to, service, Label.NONE, body);
        } else {
            router.sendEveryWay(
                    to, new Frame(Frame.Kind.DATAGRAM, service, Label.NONE, body), troubled ? DETOURS_IN_TROUBLE : 1);
        }
    }

    /**
     * Sends a request once. The future may complete on a network thread. It fails with a {@link TimeoutException}, a
     * {@link TurnedAwayException}, a {@link RequestFailedException}, or another {@link IOException} if the connection
     * breaks; a request that failed may still have been served. The timeout is for a fast network, and {@link
     * RoundTrips} adds to it.
     */
    public CompletableFuture<byte[]> request(Address to, Service service, byte[] body, Duration timeout) {
        return request(to, service, service, body, timeout);
    }

    /** Does the same for one {@code kind} of a service's requests, which may be slow where its others are not. */
    public CompletableFuture<byte[]> request(Address to, Service service, Object kind, byte[] body, Duration timeout) {
        return request(to, service, kind, body, null, timeout);
    }

    /** Does the same for a body that goes on in the {@code rest}, which must never change. */
    public CompletableFuture<byte[]> request(
            Address to, Service service, Object kind, byte[] body, @Nullable SharedBytes rest, Duration timeout) {
        return request(to, service, kind, body, rest, false, timeout);
    }

    /**
     * Sends a request that fails unless its answer comes with a certificate that {@link Principal#mayLead}. If its path in the grid has a
     * worker's certificate on it, it is sent again on a connection of its own. A worker takes a routed answer as it is, since nobody relies on its word.
     */
    public CompletableFuture<byte[]> requestOfServer(
            Address to, Service service, Object kind, byte[] body, Duration timeout) {
        boolean isRouted = router != null && service.isRouted();
        return request(
                to, service, kind, body, null, !isRouted || links.principal().mayLead(), timeout);
    }

    private CompletableFuture<byte[]> request(
            Address to,
            Service service,
            Object kind,
            byte[] body,
            @Nullable SharedBytes rest,
            boolean needsServer,
            Duration timeout) {
        CompletableFuture<byte[]> answer = new CompletableFuture<>();
        long askedNs = loop.nanoTime();
        var call = new Call(
                service, body, rest, needsServer, answer, () -> roundTrips.answered(to, service, kind, askedNs));

        if (to.equals(self.address())) {
            byte[] whole = rest == null ? body : rest.copyAfter(body);
            loop.execute(() -> {
                var _ = handlers.answer(self, service, whole).whenComplete((reply, error) -> {
                    call.onAnswer().run();
                    var _ = error == null ? answer.complete(reply) : answer.completeExceptionally(error);
                });
            });
        } else if (router == null || !service.isRouted()) {
            links.call(new Route(to, service.lane()), call);
        } else if (!needsServer) {
            router.call(to, call);
        } else if (behindWorkers.contains(to)) {
            callPastWorkers(to, call);
        } else {
            router.call(to, call.orIfNoServerAnswers(() -> callPastWorkers(to, call)));
        }
        return loop.limit(answer, timeout.plus(roundTrips.allowance(to, kind)));
    }

    private void callPastWorkers(Address to, Call call) {
        behindWorkers.add(to);
        var _ = call.answer().whenComplete((_, failure) -> {
            if (failure != null) {
                behindWorkers.remove(to);
            }
        });
        links.call(new Route(to, call.service().lane()), call);
    }

    public RoundTrips roundTrips() {
        return roundTrips;
    }

    public LastHeard lastHeard() {
        return lastHeard;
    }

    public RaftRelays raftRelays() {
        return raftRelays;
    }

    /** Says whether so much has lately been arriving that any one answer may be waiting behind it. */
    public boolean isSwamped() {
        return inflow.isHeavy();
    }

    /** Counts the bytes that one life of a node has sent or passed on to this process. */
    public long bytesFrom(Peer node) {
        return links.bytesFrom(node);
    }

    public long bytesFromNodes() {
        return links.bytesFromNodes();
    }

    /** See {@link Links#isolate}. */
    public void isolate(boolean isolated) {
        links.isolate(isolated);
    }

    public Map<String, Long> counters() {
        return links.counters().read(links.openConnections());
    }

    @Override
    public void close() {
        links.close();
        if (router != null) {
            router.close();
        }
    }

    private final class Arrivals implements Links.Receiver {
        @Override
        public void receive(Peer from, Frame frame, PendingCalls calls, Consumer<Frame> back) {
            Envelope envelope = frame.envelope();
            if (envelope == null) {
                Optional.ofNullable(from.address()).ifPresent(lastHeard::heard);
                handlers.take(from, frame, calls, back);
            } else {
                Objects.requireNonNull(router)
                        .receive(Objects.requireNonNull(from.address()), frame.cameFrom(from.principal()), envelope);
            }
        }

        @Override
        public void broke(Route route, boolean wasOpen, IOException why) {
            if (router != null && route.lane() == Lane.BULK) {
                router.connectionBroke(route.address(), wasOpen, why);
            }
            handlers.reset(route.address());
        }

        @Override
        public void stalled(Address hop, List<Frame> copies) {
            Objects.requireNonNull(router).bypass(hop, copies);
        }

        @Override
        public void overflowed(Address peer) {
            handlers.reset(peer);
        }

        @Override
        public void refused(Address peer) {
            lastHeard.refused(peer);
            handlers.refused(peer);
        }

        @Override
        public void met(ClusterGeneration other) {
            handlers.met(other);
        }
    }
}
