package idem.cluster.net;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the connection that is in use for each route. A connection that a peer opened serves both directions. If two
 * peers dial each other at the same moment, each goes on sending on its own, which keeps order and needs no tie-break.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class Links {
    private static final long REDIAL_AFTER_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final ClusterConfig config;
    private final Peer self;
    private final Sockets sockets;
    private final Handlers handlers = new Handlers();
    private final Counters counters = new Counters();
    private final DistinctLog log = new DistinctLog();
    private final long heapBytes;
    private final AtomicLong queuedBytes = new AtomicLong();
    private final Map<Route, Connection> routes = new ConcurrentHashMap<>();
    private final Map<Route, Long> failedDialsNs = new ConcurrentHashMap<>();
    private final Set<Connection> open = ConcurrentHashMap.newKeySet();
    private final Pace pace = new Pace();
    private final @Nullable Router router;
    private volatile Grid grid = Grid.UNKNOWN;
    private volatile Faults faults = Faults.NONE;
    private volatile boolean closed;

    Links(ClusterConfig config, Peer self, Sockets sockets, long heapBytes) {
        this.heapBytes = heapBytes;
        this.config = config;
        this.self = self;
        this.sockets = sockets;
        Address address = self.address();
        this.router = address == null ? null : new Router(address, self.life(), this, sockets.nextLoop());
    }

    /** Returns null at a client, which reaches every node directly. */
    @Nullable
    Router router() {
        return router;
    }

    Grid grid() {
        return grid;
    }

    void follow(Grid latest) {
        grid = latest;
        if (router != null) {
            router.wake();
        }
    }

    Pace pace() {
        return pace;
    }

    int openConnections() {
        return open.size();
    }

    Handlers handlers() {
        return handlers;
    }

    Counters counters() {
        return counters;
    }

    Faults faults() {
        return faults;
    }

    Hello hello(Lane lane) {
        return Hello.of(config, lane, self);
    }

    Connection to(Route route) {
        Connection known = routes.get(route);
        return known != null ? known : routes.computeIfAbsent(route, this::dial);
    }

    Connection bulkTo(Address neighbour) {
        return to(new Route(neighbour, Lane.BULK));
    }

    Connection accept(EventLoop loop) {
        return create(loop, null);
    }

    /** Adopts a connection whose caller has greeted us. */
    void accepted(Connection connection, Peer caller) {
        Route route = connection.route();
        if (route == null) {
            return;
        }
        Connection earlier = routes.putIfAbsent(route, connection);
        Peer earlierPeer = earlier == null ? null : earlier.peer();
        if (earlier != null && earlierPeer != null && earlierPeer.life() != caller.life()) {
            // After a power cut nothing closes the old socket.
            routes.replace(route, earlier, connection);
            earlier.reset("the node has restarted");
        }
    }

    void lost(Connection connection, IOException cause, IOException located) {
        open.remove(connection);
        Route route = connection.route();
        boolean wasEstablished = connection.peer() != null;
        if (cause instanceof TurnedAwayException || cause instanceof ProtocolException) {
            counters.turnedAway.increment();
            if (self.address() != null) {
                log.report("dropped the connection with " + Objects.toString(route, "a caller") + ": "
                        + cause.getMessage());
            }
        }
        if (route == null) {
            return;
        }
        if (wasEstablished) {
            counters.resets.increment();
        } else {
            failedDialsNs.put(route, System.nanoTime());
        }
        routes.remove(route, connection);
        if (closed) {
            return;
        }
        if (router != null && route.lane() == Lane.BULK) {
            router.connectionBroke(route.address(), located);
        }
        handlers.reset(route.address());
        if (Sockets.isRefusal(cause) && !faults.cuts(route.address())) {
            handlers.refused(route.address());
        } else if (wasEstablished && route.lane() == Lane.CONTROL) {
            // If the peer was killed this dial is refused, long before a heartbeat is missed.
            to(route);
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

    void close() {
        closed = true;
        open.forEach(connection -> connection.reset("this end is shutting down"));
        if (router != null) {
            router.close();
        }
    }

    private Connection create(EventLoop loop, @Nullable Route route) {
        Connection connection = new Connection(this, loop, route, new Outbox(queuedBytes, heapBytes));
        open.add(connection);
        return connection;
    }

    private Connection dial(Route route) {
        EventLoop loop = sockets.nextLoop();
        Connection connection = create(loop, route);
        Long failedNs = failedDialsNs.remove(route);
        long waitNs = failedNs == null ? 0 : failedNs + REDIAL_AFTER_NS - System.nanoTime();
        try {
            loop.schedule(() -> connect(route.address(), loop, connection), waitNs, TimeUnit.NANOSECONDS);
        } catch (RejectedExecutionException shutDown) {
            open.remove(connection);
        }
        return connection;
    }

    private void connect(Address address, EventLoop loop, Connection connection) {
        try {
            config.checkAllowed(address);
            sockets.dial(address, loop, connection);
        } catch (TurnedAwayException e) {
            connection.fail(e);
        }
    }
}
