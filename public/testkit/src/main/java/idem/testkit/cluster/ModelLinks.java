package idem.testkit.cluster;

import idem.cluster.time.Loop;
import idem.cluster.transport.Address;
import idem.cluster.transport.Call;
import idem.cluster.transport.Counters;
import idem.cluster.transport.Frame;
import idem.cluster.transport.Links;
import idem.cluster.transport.Peer;
import idem.cluster.transport.Revocations;
import idem.cluster.transport.Route;
import idem.testkit.simulation.Timeline;
import java.io.IOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A model of one process's sockets. */
final class ModelLinks implements Links {
    private static final long REDIAL_AFTER_NS = 100 * Timeline.MS;
    private static final Duration IDLE_SWEEP = Duration.ofSeconds(5);

    final World world;
    final Server server;
    final Core core;
    /** Where this process's clock stands in the periods that frames linger for. */
    final long phaseNs;

    private final Peer self;
    private final Counters counters = new Counters();
    private final Map<Route, ModelSocket> routes = new HashMap<>();
    private final Set<ModelSocket> open = new LinkedHashSet<>();
    private final Map<Route, Long> failedDialsNs = new HashMap<>();
    private final Map<Peer, Long> bytesByPeer = new HashMap<>();
    private @Nullable Receiver receiver;
    private Set<Address> neighbours = Set.of();
    private long bytesFromNodes;

    /** Takes a null address for a client. */
    ModelLinks(World world, Server server, Core core, @Nullable Address address) {
        this.world = world;
        this.server = server;
        this.core = core;
        phaseNs = core.random().nextLong(Timeline.SECOND);
        self = new Peer(address, core.random().nextLong());
        if (address != null) {
            core.every(() -> IDLE_SWEEP, () -> List.copyOf(open).forEach(socket -> socket.closeIfIdle(neighbours)));
        }
    }

    @Override
    public Peer self() {
        return self;
    }

    @Override
    public Loop loop() {
        return core;
    }

    /** The model has no certificates. */
    @Override
    public Revocations revocations() {
        return new Revocations();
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
        to(route).send(frame);
        return true;
    }

    @Override
    public void forward(Route route, Frame frame) {
        to(route).send(frame);
    }

    @Override
    public void call(Route route, Call call) {
        ModelSocket socket = to(route);
        socket.send(socket.calls.open(call));
    }

    @Override
    public long bytesFrom(Peer node) {
        return bytesByPeer.getOrDefault(node, 0L);
    }

    @Override
    public long bytesFromNodes() {
        return bytesFromNodes;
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

    /** Only a real node's watchdog asks for this. A schedule cuts the server off instead. */
    @Override
    public void isolate(boolean now) {
        throw new UnsupportedOperationException("a simulated disk never hangs");
    }

    /** Ends the process's connections as its kernel would, or silently if that has lost power too. */
    @Override
    public void close() {
        List.copyOf(open).forEach(socket -> socket.abandon(server.powered));
    }

    /** Breaks every connection with another node. */
    void reset() {
        List.copyOf(open).stream()
                .filter(socket -> socket.route != null)
                .forEach(socket -> core.execute(() -> socket.fail("the connection was reset")));
    }

    /** Counts the connections that {@link #reset} breaks, which a client's is not among. */
    int connectionsWithNodes() {
        return (int) open.stream().filter(socket -> socket.route != null).count();
    }

    /** Counts the nodes that it has a connection with. */
    long peers() {
        return routes.keySet().stream().map(Route::address).distinct().count();
    }

    void pending(ModelSocket socket) {
        open.add(socket);
    }

    void accepted(ModelSocket socket, Peer caller) {
        Route route = socket.route;
        ModelSocket earlier = route == null ? null : routes.putIfAbsent(route, socket);
        if (earlier != null && earlier.isWithAnotherLifeThan(caller)) {
            routes.put(route, socket);
            earlier.fail("the node has restarted");
        }
    }

    void received(ModelSocket socket, Peer from, List<Frame> packet, long bytes) {
        counters.bytesReceived.add(bytes);
        if (from.address() != null) {
            bytesByPeer.merge(from, bytes, Long::sum);
            bytesFromNodes += bytes;
        }
        packet.forEach(frame -> Objects.requireNonNull(receiver).receive(from, frame, socket.calls, socket::send));
    }

    void lost(ModelSocket socket, boolean wasOpen, IOException why) {
        open.remove(socket);
        Route route = socket.route;
        if (route != null) {
            routes.remove(route, socket);
            if (!wasOpen) {
                failedDialsNs.put(route, world.timeline.nowNs());
            }
            Objects.requireNonNull(receiver).broke(route, wasOpen, why);
            if (why instanceof ConnectException) {
                receiver.refused(route.address());
            }
        }
        socket.calls.fail(why);
    }

    private ModelSocket to(Route route) {
        ModelSocket socket = routes.get(route);
        if (socket == null) {
            socket = new ModelSocket(this, world.serverAt(route.address()), route, true);
            routes.put(route, socket);
            open.add(socket);
            Long failedNs = failedDialsNs.remove(route);
            core.after(failedNs == null ? 0 : failedNs + REDIAL_AFTER_NS - world.timeline.nowNs(), socket::dial);
        }
        return socket;
    }
}
