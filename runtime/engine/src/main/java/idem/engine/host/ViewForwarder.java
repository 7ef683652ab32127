package idem.engine.host;

import idem.engine.ports.Network;
import idem.engine.protocol.Direction;
import java.util.HashMap;
import java.util.Map;

/** Passes the coordinator's views on to the hosts whose packets would come through this node anyway. It is thread-safe. */
final class ViewForwarder {
    private final Network network;
    private final Map<Integer, byte[]> latestByNode = new HashMap<>();
    private long announcement;

    ViewForwarder(Network network) {
        this.network = network;
    }

    synchronized void forward(Direction.Views views) {
        if (!latestByNode.isEmpty() && views.announcement() == announcement) {
            return;
        }
        announcement = views.announcement();
        latestByNode.clear();
        views.followers()
                .forEach(follower -> latestByNode.put(
                        follower.node(), follower.tailor(views.own()).toPacket()));
        latestByNode.forEach(network::toHost);
    }

    /** A host takes a loss for a reason to report only if it was on the way from the coordinator. */
    synchronized void connectionReset(int peer) {
        byte[] latest = latestByNode.get(peer);
        if (latest != null) {
            network.toHost(peer, latest);
        }
    }
}
