package idem.cluster.overlay;

import idem.cluster.time.Loop;
import idem.cluster.transport.Address;
import idem.cluster.transport.Frame;
import idem.cluster.transport.Links;
import idem.cluster.transport.Route;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Hands frames to the connections with this node's neighbours. It is thread-safe.
 *
 * <p>Both ends of a connection that is reset would dial at once, and a node that has lost them all would pay for two
 * handshakes with each neighbour. So one end holds its frames back until the other has dialled, or has taken too long.
 */
final class NeighbourSender {
    private static final Duration PATIENCE = Duration.ofMillis(1_500);
    private static final long MOST_HELD_BYTES = 2 << 20;

    private final Links links;
    private final Map<Address, Held> heldByHop = new ConcurrentHashMap<>();

    private static final class Held {
        final List<Runnable> sends = new ArrayList<>();
        Loop.Timer timer = () -> {};
        long bytes;
    }

    NeighbourSender(Links links) {
        this.links = links;
    }

    /** Returns false if the frame was dropped before it left. */
    boolean send(Route route, Frame frame) {
        return (!heldByHop.isEmpty() && hold(route.address(), frame, () -> links.send(route, frame)))
                || links.send(route, frame);
    }

    void forward(Route route, Frame frame) {
        if (heldByHop.isEmpty() || !hold(route.address(), frame, () -> links.forward(route, frame))) {
            links.forward(route, frame);
        }
    }

    /** Leaves it to {@code hop} to dial. */
    synchronized void await(Address hop) {
        heldByHop.computeIfAbsent(hop, _ -> {
            var held = new Held();
            held.timer = links.loop().after(PATIENCE, () -> release(hop));
            return held;
        });
    }

    /** Sends what waits for {@code hop}, which dials unless there is a connection by now. */
    void release(Address hop) {
        if (!heldByHop.isEmpty()) {
            sendHeld(hop);
        }
    }

    /** It leaves the map last, so that no later frame can overtake these. */
    private synchronized void sendHeld(Address hop) {
        Held held = heldByHop.get(hop);
        if (held != null) {
            held.timer.cancel();
            held.sends.forEach(Runnable::run);
            heldByHop.remove(hop);
        }
    }

    private synchronized boolean hold(Address hop, Frame frame, Runnable send) {
        Held held = heldByHop.get(hop);
        if (held == null) {
            return false;
        }
        held.sends.add(send);
        held.bytes += frame.wireBytes();
        if (held.bytes > MOST_HELD_BYTES) {
            sendHeld(hop);
        }
        return true;
    }
}
