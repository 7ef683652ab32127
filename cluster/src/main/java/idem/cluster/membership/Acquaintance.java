package idem.cluster.membership;

import idem.cluster.net.Address;
import idem.cluster.net.Label;
import idem.cluster.net.Service;
import idem.cluster.net.Transport;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Opens a node's connections to its neighbours and to the voters a few at a time, before they are needed, and keeps
 * them in use.
 *
 * <p>Left to itself, a run has hundreds of nodes dial the same few in one instant, and so does a change of leader. That
 * is seconds of handshakes on one core, and a network that sets up its paths on demand can fare far worse.
 */
public final class Acquaintance implements AutoCloseable {
    private static final long TICK_MS = 200;

    /** Every peer hears from us, or we from it, about once in this many ticks. */
    private static final int TICKS_PER_ROUND = 60;

    private static final Label NO_RUN = new Label(0, 0, 0);
    private static final byte[] NOTHING = {};

    private final Transport transport;
    private final Address self;
    private final Set<Address> met = new HashSet<>();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("acquaintance").daemon().factory());
    private int tick;

    public Acquaintance(Transport transport, Address self) {
        this.transport = transport;
        this.self = self;
        transport.onMessage(Service.BULK_GREETING, (_, _, _) -> {});
        transport.onMessage(Service.CONTROL_GREETING, (_, _, _) -> {});
    }

    /** Begins to greet others. Until then it only takes their greetings. */
    public void start() {
        var _ = timer.scheduleWithFixedDelay(this::greetSome, TICK_MS, TICK_MS, TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }

    private void greetSome() {
        tick++;
        boolean metOne = false;
        List<Address> peers = transport.grid().neighboursOf(self).stream()
                .filter(this::isOursToGreet)
                .toList();
        for (int i = 0; i < peers.size(); i++) {
            boolean fresh = !metOne && met.add(peers.get(i));
            metOne |= fresh;
            if (fresh || (isDue(i) && met.contains(peers.get(i)))) {
                transport.send(peers.get(i), Service.BULK_GREETING, NO_RUN, NOTHING);
            }
        }
        for (Address voter : transport.grid().voters()) {
            if (isDue(31 * self.hashCode() + voter.hashCode()) && !voter.equals(self)) {
                transport.send(voter, Service.CONTROL_GREETING, NO_RUN, NOTHING);
            }
        }
    }

    private boolean isDue(int turn) {
        return Math.floorMod(turn, TICKS_PER_ROUND) == tick % TICKS_PER_ROUND;
    }

    /** Gives each pair to one of its two nodes, so that it has one connection, and each node about half of its pairs. */
    private boolean isOursToGreet(Address peer) {
        boolean even = (self.hashCode() + peer.hashCode()) % 2 == 0;
        return even == (self.toString().compareTo(peer.toString()) < 0);
    }
}
