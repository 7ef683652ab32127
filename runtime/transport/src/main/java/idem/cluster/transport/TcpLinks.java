package idem.cluster.transport;

import idem.cluster.time.Loop;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the connection that is in use for each route. A connection that a peer opened serves both directions. If two
 * peers dial each other at the same moment, each goes on sending on its own, which keeps order and needs no tie-break.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class TcpLinks implements Links {
    private static final Duration IDLE_SWEEP = Duration.ofSeconds(5);
    private static final String ISOLATED = "this end is keeping out of the cluster";

    private record Tally(long life, AtomicLong bytes) {}

    private final ClusterConfig config;
    private final Peer self;
    private final Authenticator authenticator;
    private final CertificateMonitor certificates;
    private final Sockets sockets;
    private final Loop loop;
    private final Counters counters = new Counters();
    private final DistinctLog log = new DistinctLog();
    private final long heapBytes;
    private final AtomicLong queuedBytes = new AtomicLong();
    private final Map<Route, Connection> routes = new ConcurrentHashMap<>();
    private final Redials redials = new Redials();
    private final Set<Connection> open = ConcurrentHashMap.newKeySet();
    private final UnauthenticatedConnections unauthenticated = new UnauthenticatedConnections();
    private final Map<Address, Tally> tallies = new ConcurrentHashMap<>();

    private volatile @Nullable Receiver receiver;
    private volatile Set<Address> neighbours = Set.of();

    private volatile BooleanSupplier joined = () -> true;
    private volatile Faults faults = Faults.NONE;
    private volatile boolean isolated;
    private volatile boolean closed;

    /** Takes a null address for a client. */
    TcpLinks(ClusterConfig config, @Nullable Address address, int threads, long heapBytes) throws IOException {
        this.heapBytes = heapBytes;
        this.config = config;

        authenticator = new Authenticator(config, address != null);
        sockets = new Sockets(authenticator, threads);
        loop = sockets.sharedLoop();
        self = new Peer(address, loop.random().nextLong());
        certificates = new CertificateMonitor(authenticator, open, loop);
        certificates.start();
    }

    /** Opens a node's port. */
    void listen(Address address, BooleanSupplier hasJoined) throws IOException {
        joined = hasJoined;
        unauthenticated.fitToProcess();
        sockets.listen(address, this::accept);
        loop.every(() -> IDLE_SWEEP, this::closeIdle);
    }

    @Override
    public Peer self() {
        return self;
    }

    @Override
    public Loop loop() {
        return loop;
    }

    @Override
    public Counters counters() {
        return counters;
    }

    @Override
    public void deliverTo(Receiver only) {
        receiver = only;
    }

    @Override
    public boolean send(Route route, Frame frame) {
        return to(route).send(frame);
    }

    @Override
    public void forward(Route route, Frame frame) {
        to(route).forward(frame);
    }

    @Override
    public void call(Route route, Call call) {
        to(route).call(call);
    }

    @Override
    public long bytesFrom(Peer node) {
        Tally tally = tallies.get(Objects.requireNonNull(node.address()));
        return tally == null || tally.life() != node.life() ? 0 : tally.bytes().get();
    }

    @Override
    public long bytesFromNodes() {
        return tallies.values().stream().mapToLong(tally -> tally.bytes().get()).sum();
    }

    @Override
    public void neighboursAre(Set<Address> latest) {
        neighbours = latest;
    }

    @Override
    public int degree() {
        return neighbours.size();
    }

    @Override
    public int openConnections() {
        return open.size();
    }

    @Override
    public void isolate(boolean now) {
        isolated = now;
        if (now) {
            open.forEach(connection -> connection.reset(ISOLATED));
        }
    }

    @Override
    public Revocations revocations() {
        return authenticator.revocations();
    }

    @Override
    public Optional<String> rejection() {
        return authenticator.rejection();
    }

    @Override
    public Principal principal() {
        return authenticator.principal();
    }

    @Override
    public Optional<Signatures> signatures() {
        return authenticator.signatures();
    }

    Authenticator authenticator() {
        return authenticator;
    }

    Receiver receiver() {
        return Objects.requireNonNull(receiver);
    }

    Faults faults() {
        return faults;
    }

    /** Returns the count of the bytes from a peer, which all connections with it share. A client's is not kept. */
    AtomicLong tallyOf(Peer peer) {
        Address address = peer.address();
        return address == null
                ? new AtomicLong()
                : tallies.merge(
                                address,
                                new Tally(peer.life(), new AtomicLong()),
                                (old, next) -> old.life() == next.life() ? old : next)
                        .bytes();
    }

    Hello hello(Lane lane) {
        Hello hello = Hello.of(config, lane, self);
        return joined.getAsBoolean() ? hello : hello.asTentative();
    }

    /** Returns null if TLS keeps the id from strangers. */
    @Nullable
    Challenge newChallenge(boolean dialled) {
        return config.credentials() == null ? new Challenge(config.id(), dialled) : null;
    }

    private Connection to(Route route) {
        Connection known = routes.get(route);
        return known != null ? known : routes.computeIfAbsent(route, this::dial);
    }

    /** Adopts a connection whose caller has greeted us. */
    void accepted(Connection connection, Peer caller) {
        unauthenticated.remove(connection);
        Route route = connection.route();
        if (route == null) {
            return;
        }
        redials.reached(route);
        Connection earlier = routes.putIfAbsent(route, connection);
        Peer earlierPeer = earlier == null ? null : earlier.peer();
        if (earlier != null && earlierPeer != null && earlierPeer.life() != caller.life()) {
            // After a power cut nothing closes the old socket.
            routes.replace(route, earlier, connection);
            earlier.reset("the node has restarted");
        }
    }

    void lost(Connection connection, IOException cause, IOException located) {
        unauthenticated.remove(connection);
        open.remove(connection);
        Route route = connection.route();
        boolean wasEstablished = connection.peer() != null;
        if (route != null) {
            free(route, connection, wasEstablished, cause);
        }
        if (cause instanceof TurnedAwayException || cause instanceof ProtocolException) {
            counters.turnedAway.increment();
            authenticator.hearObjection(String.valueOf(cause.getMessage()));
            if (self.address() != null) {
                log.report("dropped the connection with " + Objects.toString(route, "a caller") + ": "
                        + cause.getMessage());
            }
        }
        if (route == null || closed) {
            return;
        }
        receiver().broke(route, wasEstablished, located);
        if (Sockets.isRefusal(cause) && !faults.cuts(route.address())) {
            receiver().refused(route.address());
        }
    }

    /** Even on a full heap, or the route would keep its broken connection for good. */
    private void free(Route route, Connection broken, boolean wasEstablished, IOException cause) {
        try {
            if (wasEstablished) {
                counters.resets.increment();
                redials.reached(route);
            } else {
                redials.failed(route, Sockets.isRefusal(cause), loop.nanoTime());
            }
        } finally {
            routes.remove(route, broken);
        }
    }

    /** Replaces the injected faults. A link that heals is reset, because that is how its losses become known. */
    void inject(Faults next) {
        Faults previous = faults;
        faults = next;
        resetIf(address -> previous.cuts(address)
                && !(next.cuts(address)
                        && next.cutTo().equals(previous.cutTo())
                        && next.cutFrom().equals(previous.cutFrom())));
    }

    /** Resets the connections with some nodes. Those of clients are left alone. */
    void resetIf(Predicate<Address> chosen) {
        for (Connection connection : open) {
            Route route = connection.route();
            if (route != null && chosen.test(route.address())) {
                connection.reset("the connection was reset by an injected fault");
            }
        }
    }

    @Override
    public void close() {
        closed = true;
        open.forEach(connection -> connection.reset("this end is shutting down"));
        sockets.close();
        certificates.close();
    }

    /** Every node calls the leader to join, and the leader must not be left with all of them for peers. */
    private void closeIdle() {
        routes.forEach((route, connection) -> {
            if (!neighbours.contains(route.address())) {
                connection.closeIfIdle();
            }
        });
    }

    private Connection create(EventLoop thread, @Nullable Route route) {
        Connection connection = new Connection(this, thread, route, new SendQueue(queuedBytes, heapBytes));
        open.add(connection);
        return connection;
    }

    private Connection accept(EventLoop thread) {
        Connection connection = create(thread, null);
        unauthenticated.add(connection);
        if (isolated) {
            connection.reset(ISOLATED);
        }
        return connection;
    }

    private Connection dial(Route route) {
        EventLoop thread = sockets.nextLoop();
        Connection connection = create(thread, route);
        OptionalLong waitNs = redials.begin(route, loop.nanoTime());
        try {
            thread.schedule(
                    () -> connect(route.address(), thread, connection, waitNs.isPresent()),
                    waitNs.orElse(0),
                    TimeUnit.NANOSECONDS);
        } catch (RejectedExecutionException shutDown) {
            open.remove(connection);
        }
        return connection;
    }

    private void connect(Address address, EventLoop thread, Connection connection, boolean again) {
        if (isolated) {
            connection.reset(ISOLATED);
            return;
        }
        try {
            config.checkAllowed(address);
            sockets.dial(address, thread, connection, again);
        } catch (TurnedAwayException e) {
            connection.fail(e);
        }
    }
}
