package idem.engine.host;

import idem.engine.ports.Network;
import idem.engine.wire.PacketKind;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * Finds the nodes that this one needs and can't reach. The leader's failure detector knows only who can reach the leader.
 *
 * <p>A shard may be slow to answer because it is busy, so a silent node is knocked on, and its host answers at once.
 */
final class UnreachablePeers {
    private static final long KNOCK_AFTER_NS = 2_000_000_000;
    private static final long KNOCK_GAP_NS = 500_000_000;

    /** Well beyond what it takes to suspect a node that is simply dead or paused. */
    private static final long UNREACHABLE_AFTER_NS = 6_000_000_000L;

    /** Links that still need a node probe it far more often than this. */
    private static final long FORGET_AFTER_NS = 2_500_000_000L;

    private static final byte[] KNOCK = PacketKind.KNOCK.wrap(new byte[0]);
    private static final byte[] ECHO = PacketKind.ECHO.wrap(new byte[0]);

    private final Network network;
    private final LongSupplier nanoClock;
    private final Map<Integer, Silence> byNode = new ConcurrentHashMap<>();
    private long knockedNs;

    private record Silence(long sinceNs, long askedNs) {}

    UnreachablePeers(Network network, LongSupplier nanoClock) {
        this.network = network;
        this.nanoClock = nanoClock;
        knockedNs = nanoClock.getAsLong();
    }

    /** Notes that {@code node} has been sent something that it must answer. */
    void asked(int node) {
        long nowNs = nanoClock.getAsLong();
        byNode.compute(node, (_, earlier) -> new Silence(earlier == null ? nowNs : earlier.sinceNs, nowNs));
    }

    void heard(int node) {
        byNode.remove(node);
    }

    void answerKnock(int node) {
        network.toHost(node, ECHO);
    }

    void tick() {
        long nowNs = nanoClock.getAsLong();
        if (nowNs - knockedNs < KNOCK_GAP_NS) {
            return;
        }
        knockedNs = nowNs;
        // This also clears the slate when it was this node that stood still.
        byNode.values().removeIf(silence -> nowNs - silence.askedNs > FORGET_AFTER_NS);
        byNode.forEach((node, silence) -> {
            if (nowNs - silence.sinceNs > KNOCK_AFTER_NS) {
                network.toHost(node, KNOCK);
            }
        });
    }

    List<Integer> unreachable() {
        return byNode.entrySet().stream()
                .filter(entry -> entry.getValue().askedNs - entry.getValue().sinceNs > UNREACHABLE_AFTER_NS)
                .map(Map.Entry::getKey)
                .toList();
    }
}
