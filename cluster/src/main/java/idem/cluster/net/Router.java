package idem.cluster.net;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/** Sends a node's routed frames along the {@link Grid}, and passes on those of others. It is thread-safe. */
final class Router {
    private static final int MOST_PROBES_PER_SWEEP = 64;

    private final Address self;
    private final long ownKey;
    private final long life;
    private final Links links;
    private final EventLoop loop;
    private final AtomicBoolean tickPending = new AtomicBoolean();
    private final Temper temper = new Temper();
    private final Trails trails = new Trails();
    private final Map<Address, Pair> pairs = new ConcurrentHashMap<>();

    Router(Address self, long life, Links links, EventLoop loop) {
        this.self = self;
        this.ownKey = self.key();
        this.life = life;
        this.links = links;
        this.loop = loop;
    }

    void send(Address to, Frame message) {
        send(pairWith(to), message);
    }

    void call(Address to, Service service, byte[] body, CompletableFuture<byte[]> answer) {
        Pair pair = pairWith(to);
        if (!send(pair, pair.calls().open(service, body, answer))) {
            answer.completeExceptionally(new IOException(to + ": the connection is broken, or too much waits for it"));
        }
    }

    /** Takes a frame that {@code hop} has handed over. One that names a node not yet heard of here is dropped. */
    void receive(Address hop, Frame frame, Envelope envelope) {
        long[] stops = envelope.stops();
        for (int i = 1; i < stops.length - 1; i++) {
            if (stops[i] == ownKey) {
                forward(frame, stops[i + 1]);
                return;
            }
        }
        Address source = stops.length == 2 ? hop : links.grid().addressOf(stops[0]);
        if (source == null || stops[stops.length - 1] != ownKey) {
            links.counters().framesDropped.increment();
            return;
        }
        Pair pair = pairWith(source);
        pair.receive(frame.kind(), envelope, hop);
        wake();
        links.handlers().take(new Peer(source, envelope.life()), frame, pair.calls(), reply -> send(pair, reply));
    }

    void connectionBroke(Address hop, IOException why) {
        for (Pair pair : pairs.values()) {
            if (pair.connectionBroke(hop)) {
                pair.calls().fail(why);
            }
        }
    }

    /** Starts the timers, which stop whenever no pair needs them: a thousand idle nodes on one machine must cost little. */
    void wake() {
        if (!tickPending.get() && tickPending.compareAndSet(false, true)) {
            try {
                var _ = loop.schedule(this::tick, Temper.TICK_MS, TimeUnit.MILLISECONDS);
            } catch (RejectedExecutionException shutDown) {
                close();
            }
        }
    }

    void close() {
        pairs.values().forEach(pair -> pair.calls().fail(new IOException("this end is shutting down")));
    }

    private boolean send(Pair pair, Frame frame) {
        boolean queued = pair.send(frame, links.grid());
        wake();
        return queued;
    }

    private void tick() {
        temper.tick();
        try {
            pairs.forEach((peer, pair) -> {
                if (pair.tick(links.grid())) {
                    links.counters().losses.increment();
                    links.handlers().reset(peer);
                }
            });
            if (temper.spendSweep()) {
                sweep(links.grid());
            }
        } finally {
            tickPending.set(false);
            if (pairs.values().stream().anyMatch(Pair::needsTicks)) {
                wake();
            }
        }
    }

    /**
     * Where one link is broken, others may be. A chain of requests would meet them one after another, and wait a second or
     * two at each, so they are all looked for at once. Peers that this node has talked to come first.
     */
    private void sweep(Grid grid) {
        Stream.concat(List.copyOf(pairs.keySet()).stream(), grid.places().stream())
                .filter(peer -> !peer.equals(self) && grid.isLive(peer.key()))
                .distinct()
                .limit(MOST_PROBES_PER_SWEEP)
                .forEach(peer -> pairWith(peer).probe(grid));
    }

    private void forward(Frame frame, long nextKey) {
        Address next = links.grid().addressOf(nextKey);
        if (next == null) {
            links.counters().framesDropped.increment();
        } else {
            links.bulkTo(next).forward(frame);
        }
    }

    private Pair pairWith(Address peer) {
        Pair known = pairs.get(peer);
        return known != null
                ? known
                : pairs.computeIfAbsent(peer, _ -> new Pair(self, life, peer, links.grid(), links, temper, trails));
    }
}
