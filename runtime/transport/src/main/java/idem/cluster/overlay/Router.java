package idem.cluster.overlay;

import idem.cluster.time.Loop;
import idem.cluster.transport.Address;
import idem.cluster.transport.Call;
import idem.cluster.transport.Envelope;
import idem.cluster.transport.Frame;
import idem.cluster.transport.Lane;
import idem.cluster.transport.Links;
import idem.cluster.transport.Peer;
import idem.cluster.transport.Principal;
import idem.cluster.transport.Route;
import idem.cluster.transport.Service;
import idem.engine.errors.Errors;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Sends a node's routed frames along the {@link Grid}, and passes on those of others. It is thread-safe. */
public final class Router {
    private static final int MOST_PROBES_PER_SWEEP = 64;

    /**
     * A node that returns has no connections, and may have compiled nothing. It passes on no frames until gossip has
     * opened them one by one, or whatever went through it would wait for all those handshakes.
     */
    private static final Duration WARM_UP = Duration.ofSeconds(20);

    /** A node that has fallen silent passes on no frames for so long. By then it has answered, or is suspected. */
    private static final Duration SHUNNED = Duration.ofSeconds(10);

    /** If more than one neighbour in so many seems silent, the cluster is overloaded, and longer paths would add to that. */
    private static final int NEIGHBOURS_PER_SHUNNED = 3;

    /** A neighbour holds its frames until this node has dialled, and that may be broken off by the same reset. */
    private static final Duration GREET_AGAIN = Duration.ofMillis(250);

    private final Address self;
    private final long ownKey;
    private final Links links;
    private final NeighbourSender hops;
    private final Handlers handlers;
    private final AtomicBoolean tickPending = new AtomicBoolean();
    private final SearchLimits limits;
    private final Map<Address, PeerSession> pairs = new ConcurrentHashMap<>();
    private final Map<Address, BaseDelay> baseDelays = new ConcurrentHashMap<>();
    private final Map<Address, Loop.Timer> warming = new HashMap<>();
    private final Map<Address, Loop.Timer> shunned = new HashMap<>();
    private final Map<Long, Set<Address>> dedicatedByRun = new HashMap<>();
    private volatile Grid grid = Grid.UNKNOWN;

    public Router(Address self, Links links, Handlers handlers) {
        this.self = self;
        this.ownKey = self.key();
        this.links = links;
        this.handlers = handlers;
        hops = new NeighbourSender(links);
        limits = new SearchLimits(links.loop(), pairs::size);
    }

    public Grid grid() {
        return grid;
    }

    /** Routes by a new grid. What was on its way through a node that has failed is reported lost within a round trip. */
    public void follow(Grid view) {
        boolean isSmaller = grid.places().stream().anyMatch(node -> view.addressOf(node.key()) == null);
        Grid latest = adopt(view);
        links.neighboursAre(Set.copyOf(latest.neighboursOf(self)));
        reroute(latest);
        if (isSmaller) {
            pairs.entrySet()
                    .removeIf(pair -> latest.addressOf(pair.getKey().key()) == null
                            && pair.getValue().calls().isEmpty());
        }
    }

    /**
     * Routes around a neighbour that has fallen silent, and tells the others in its row or column to do so. A verdict would take twice
     * as long, and needs a leader.
     */
    public void warnOf(Address silent) {
        Grid now = grid;
        if (now.isLarge()) {
            var warning = Frame.ofCall(Frame.Kind.WARNING, Service.HOST, silent.key(), new byte[0]);
            now.neighboursOf(self).stream()
                    .filter(other -> !other.equals(silent) && now.areNeighbours(other, silent))
                    .forEach(other -> signal(other, warning));
            avoid(silent);
        }
    }

    private void avoid(Address silent) {
        if (shun(silent)) {
            reroute(grid);
        }
    }

    private void reroute(Grid latest) {
        pairs.forEach((peer, pair) -> {
            if (pair.gridChanged(latest)) {
                pair.calls().fail(new IOException(peer + ": it, or a node on the way to it, has failed"));
            }
        });
        wake();
    }

    /** Routes around the nodes that a run keeps for its heaviest hubs, until it names others, or none. */
    public synchronized void dedicate(long runTag, Set<Address> nodes) {
        if (!nodes.equals(dedicatedByRun.getOrDefault(runTag, Set.of()))) {
            dedicatedByRun.compute(runTag, (_, _) -> nodes.isEmpty() ? null : nodes);
            spareIn(grid);
        }
    }

    /** Takes both corners, the path that is in use, and some detours that are drawn anew each time. */
    public void sendEveryWay(Address to, Frame datagram, int detours) {
        Grid now = grid;
        Set<Path> paths = new LinkedHashSet<>(now.shortest(self, to));
        paths.add(pairWith(to).path());
        for (int i = 0; i < detours; i++) {
            now.detour(self, to, 1, links.loop().random()).ifPresent(paths::add);
        }
        paths.forEach(path -> sendUnnumbered(path, datagram));
    }

    public Address firstHop(Address to) {
        return pairWith(to).firstHop(grid);
    }

    public void send(Address to, Frame message) {
        send(pairWith(to), message);
    }

    /** Sends on a connection that routed frames use too, and so leaves it to the same end to open that again. */
    public void sendUnrouted(Route route, Frame message) {
        var _ = hops.send(route, message);
    }

    public void call(Address to, Call call) {
        PeerSession pair = pairWith(to);
        if (!send(pair, pair.calls().open(call))) {
            call.answer()
                    .completeExceptionally(
                            new IOException(to + ": the connection is broken, or too much waits for it"));
        }
    }

    /** Takes a frame that {@code hop} has handed over. One that names a node not yet heard of here is dropped. */
    public void receive(Address hop, Frame frame, Envelope envelope) {
        hops.release(hop);
        long[] stops = envelope.stops();
        for (int i = 1; i < stops.length - 1; i++) {
            if (stops[i] == ownKey) {
                forward(frame.in(timedAtCorner(hop, envelope)), stops[i + 1]);
                return;
            }
        }
        Address source = stops.length == 2 ? hop : grid.addressOf(stops[0]);
        if (source == null || stops[stops.length - 1] != ownKey) {
            links.counters().framesDropped.increment();
            return;
        }
        if (frame.kind() == Frame.Kind.WARNING) {
            Optional.ofNullable(grid.addressOf(frame.call())).ifPresent(this::avoid);
            return;
        }
        PeerSession pair = pairWith(source);
        if (frame.kind() != Frame.Kind.DATAGRAM) {
            if (!pair.receive(frame, envelope, hop)) {
                return;
            }
            reportLoss(source, pair);
            wake();
        }
        Principal sender = frame.viaWorker() ? Principal.ROUTED : Principal.ROUTED_BY_SERVERS;
        // A worker could otherwise ask in another's name, and have the answer taken for that to another request.
        handlers.take(
                new Peer(source, envelope.life(), sender),
                frame,
                pair.calls(),
                reply -> send(pair, reply.cameFrom(sender)));
    }

    /** Sends copies of the frames that are stuck on their way to {@code hop} round that connection. */
    public void bypass(Address hop, List<Frame> copies) {
        Grid now = grid;
        Map<Path, Optional<Path>> ways = new HashMap<>();
        for (Frame copy : copies) {
            Envelope envelope = Objects.requireNonNull(copy.envelope());
            ways.computeIfAbsent(new Path(hop, envelope.stops()), stuck -> now.bypass(self, stuck))
                    .ifPresent(way -> {
                        links.counters().framesCopied.increment();
                        hops.forward(way.route(), copy.in(envelope.copiedAlong(way.stops())));
                    });
        }
    }

    public void connectionBroke(Address hop, boolean wasOpen, IOException why) {
        // It may come back with another clock.
        baseDelays.remove(hop);
        if (wasOpen && grid.isLarge() && grid.isLive(hop.key()) && grid.areNeighbours(self, hop)) {
            reconnect(hop);
        }
        for (PeerSession pair : pairs.values()) {
            if (pair.connectionBroke(hop, wasOpen, grid)) {
                pair.calls().fail(why);
            }
        }
        wake();
    }

    public void close() {
        pairs.values().forEach(pair -> pair.calls().fail(new IOException("this end is shutting down")));
    }

    /** Each node dials half of its neighbours, and tells them so by any frame. */
    private void reconnect(Address hop) {
        boolean lower = ownKey < hop.key();
        if (lower == (Long.bitCount(ownKey ^ hop.key()) % 2 == 0)) {
            hops.await(hop);
        } else {
            greet(hop);
            links.loop().after(GREET_AGAIN, () -> greet(hop));
        }
    }

    private void greet(Address hop) {
        if (grid.isLive(hop.key())) {
            signal(hop, Frame.ofSignal(Frame.Kind.RECEIPT));
        }
    }

    private void signal(Address neighbour, Frame frame) {
        sendUnnumbered(Path.of(List.of(self, neighbour)), frame);
    }

    private void sendUnnumbered(Path path, Frame frame) {
        links.send(path.route(), frame.in(new Envelope(links.self().life(), Envelope.UNNUMBERED, 0, 0, path.stops())));
    }

    private synchronized Grid adopt(Grid view) {
        view.returnedSince(grid).forEach(node -> enter(warming, node, WARM_UP));
        spareIn(view);
        return grid;
    }

    /** Says whether that is news. */
    private synchronized boolean shun(Address node) {
        if (shunned.size() > links.degree() / NEIGHBOURS_PER_SHUNNED) {
            return false;
        }
        Grid before = grid;
        enter(shunned, node, SHUNNED);
        spareIn(before);
        return !grid.equals(before);
    }

    private void enter(Map<Address, Loop.Timer> among, Address node, Duration lasting) {
        Optional.ofNullable(among.put(node, links.loop().after(lasting, () -> leave(among, node))))
                .ifPresent(Loop.Timer::cancel);
    }

    private synchronized void leave(Map<Address, Loop.Timer> among, Address node) {
        among.remove(node);
        spareIn(grid);
    }

    private void spareIn(Grid view) {
        grid = view.sparing(
                warming.keySet(),
                dedicatedByRun.values().stream().flatMap(Set::stream).collect(Collectors.toSet()),
                shunned.keySet());
    }

    /** Starts the timers, which stop whenever no pair needs them: a thousand idle nodes on one machine must cost little. */
    private void wake() {
        if (!tickPending.get() && tickPending.compareAndSet(false, true)) {
            try {
                links.loop().after(Duration.ofMillis(SearchLimits.TICK_MS), this::tick);
            } catch (OutOfMemoryError e) {
                tickPending.set(false);
                throw e;
            }
        }
    }

    private void reportLoss(Address peer, PeerSession pair) {
        if (pair.takeLoss()) {
            links.counters().losses.increment();
            handlers.reset(peer);
        }
    }

    private boolean send(PeerSession pair, Frame frame) {
        boolean queued = pair.send(frame, grid);
        wake();
        return queued;
    }

    private void tick() {
        try {
            limits.tick();
            pairs.forEach((peer, pair) -> Errors.survive("the timers of a path", () -> {
                pair.tick(grid);
                reportLoss(peer, pair);
            }));
            if (limits.spendSweep()) {
                sweep();
            }
        } finally {
            tickPending.set(false);
            if (pairs.values().stream().anyMatch(PeerSession::needsTicks)) {
                wake();
            }
        }
    }

    /**
     * Where one link is broken, others may be. A chain of requests would meet them one after another, and wait a second or
     * two at each, so they are all looked for at once. Peers that this node has talked to come first.
     */
    private void sweep() {
        Stream.concat(List.copyOf(pairs.keySet()).stream(), grid.places().stream())
                .filter(peer -> !peer.equals(self) && grid.isLive(peer.key()))
                .distinct()
                .limit(MOST_PROBES_PER_SWEEP)
                .forEach(peer -> pairWith(peer).probe(grid));
    }

    private Envelope timedAtCorner(Address hop, Envelope envelope) {
        long nowNs = links.loop().nanoTime();
        int differenceUs = envelope.timer().elapsedUs(nowNs);
        BaseDelay base = baseDelays.computeIfAbsent(hop, _ -> new BaseDelay(differenceUs, nowNs));
        return envelope.timedBy(envelope.timer().forward(base.excessUs(differenceUs, nowNs), nowNs));
    }

    private void forward(Frame frame, long nextKey) {
        Address next = grid.addressOf(nextKey);
        if (next == null) {
            links.counters().framesDropped.increment();
        } else {
            hops.forward(new Route(next, Lane.BULK), frame);
        }
    }

    private PeerSession pairWith(Address peer) {
        PeerSession known = pairs.get(peer);
        return known != null
                ? known
                : pairs.computeIfAbsent(peer, _ -> new PeerSession(self, peer, grid, links, hops, limits));
    }
}
