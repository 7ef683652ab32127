package idem.engine.coordinator;

import idem.engine.ports.Effort;
import idem.engine.ports.Network;
import idem.engine.protocol.Direction;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** Sends the hosts their views, and repeats them to those that lag. The coordinator calls it under its own lock. */
final class ViewBroadcaster {
    private static final long REMINDER_GAP_NS = 400_000_000;
    private static final long SENDING_NS_PER_BYTE = 200;

    private final Network network;
    private final NodePool pool;
    private final Effort effort;
    private final LongSupplier nanoClock;
    private final Map<Integer, Long> remindedNs = new HashMap<>();

    ViewBroadcaster(Network network, NodePool pool, Effort effort, LongSupplier nanoClock) {
        this.effort = effort;
        this.network = network;
        this.pool = pool;
        this.nanoClock = nanoClock;
    }

    void forgetLostNodes() {
        remindedNs.keySet().removeIf(node -> !pool.isLive(node));
    }

    /** Tells every host, on the guess that it heard the last announcement. One that didn't will report so. */
    void announce(Views views, int lastAnnounced, boolean checkpointWanted) {
        views.reviewSpared();
        pool.hosts().forEach(member -> tell(views, member.node(), lastAnnounced, checkpointWanted));
    }

    /** A slow node that has no shards causes no view, and would go on holding up the frames that it passes on. */
    void spareSlowNodes(Views views) {
        if (!views.spared().containsAll(pool.laggards())) {
            views.reviewSpared();
            byte[] packet = new Direction.Spare(views.spared()).toPacket();
            effort.count(Effort.Step.VIEW, pool.live().size());
            pool.live().forEach(member -> network.toHost(member.node(), packet));
        }
    }

    /** A report that crossed an announcement looks stale too, and answering each would swamp a leader that is behind. */
    void remind(Views views, int node, int since, boolean checkpointWanted) {
        long nowNs = nanoClock.getAsLong();
        Long lastNs = remindedNs.get(node);
        if (lastNs == null || nowNs - lastNs >= REMINDER_GAP_NS) {
            remindedNs.put(node, nowNs);
            tell(views, node, since, checkpointWanted);
        }
    }

    /** A large view may be queued for long behind those for all the other hosts, and must not be repeated meanwhile. */
    private void tell(Views views, int node, int since, boolean checkpointWanted) {
        effort.count(Effort.Step.VIEW, 1);
        byte[] packet = views.forHost(node, since, checkpointWanted).toPacket();
        long sendingNs = SENDING_NS_PER_BYTE * packet.length * pool.live().size();
        if (sendingNs > REMINDER_GAP_NS) {
            remindedNs.put(node, nanoClock.getAsLong() + sendingNs);
        }
        network.toHost(node, packet);
    }
}
