package idem.engine.host;

import idem.engine.futures.ValueBatch;
import idem.engine.links.Header;
import idem.engine.ports.Network;
import idem.engine.ports.SharedBytes;
import idem.engine.ports.Transit;
import idem.engine.run.Owner;
import idem.engine.shard.Shard;
import idem.engine.trace.RunClock;
import idem.engine.wire.PacketKind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Hands packets to a node's shards, and is those shards' network. What one sends to another of this node goes straight
 * over. It is thread-safe, and takes no lock unless a packet comes early.
 */
final class PacketRouter implements Network {
    private static final int MOST_EARLY_PACKETS = 16_384;

    private final int node;
    private final Network network;
    private final UnreachablePeers unreachablePeers;
    private final RunClock clock;
    private final Runners runners;
    private volatile List<Owner> owners = List.of();

    /** Packets from nodes that heard of a change of owners before this one did. */
    private final List<Early> early = new ArrayList<>();

    private record Early(int fromNode, byte[] packet) {}

    private volatile boolean hasSent;

    PacketRouter(int node, Network network, UnreachablePeers unreachablePeers, RunClock clock, Runners runners) {
        this.node = node;
        this.network = network;
        this.unreachablePeers = unreachablePeers;
        this.clock = clock;
        this.runners = runners;
    }

    void receive(int fromNode, byte[] packet, Transit transit) {
        if (!route(fromNode, packet, null, transit)) {
            keep(fromNode, packet);
        }
    }

    /** Goes by new owners. The runners must have been told first, and any new ones must be among them. */
    synchronized void follow(List<Owner> next) {
        owners = next;
        // A subscription names no incarnation, so one that is still not for this node may never be.
        early.removeIf(packet ->
                route(packet.fromNode(), packet.packet()) || PacketKind.of(packet.packet()) == PacketKind.SUBSCRIPTION);
    }

    @Override
    public void toHost(int to, byte[] packet) {
        toHostLingering(to, packet, 0);
    }

    @Override
    public void toHostLingering(int to, byte[] packet, long lingerNs) {
        noteTo(to);
        if (to != node && PacketKind.of(packet) == PacketKind.PROBE) {
            unreachablePeers.asked(to);
        }
        if (to != node || PacketKind.of(packet) == PacketKind.DIRECTION || !route(node, packet)) {
            network.toHostLingering(to, packet, lingerNs);
        }
    }

    @Override
    public boolean sharesWrites() {
        return network.sharesWrites();
    }

    @Override
    public void toHostSharing(int to, byte[] head, SharedBytes rest, long lingerNs) {
        noteTo(to);
        if (to != node || !route(node, head, rest, Transit.NONE)) {
            network.toHostSharing(to, head, rest, lingerNs);
        }
    }

    /** Says whether a shard has sent anything to another host. */
    boolean hasSent() {
        return hasSent;
    }

    private void noteTo(int to) {
        if (to != node && !hasSent) {
            hasSent = true;
        }
    }

    @Override
    public void toCoordinator(byte[] packet) {
        network.toCoordinator(packet);
    }

    private boolean route(int fromNode, byte[] packet) {
        return route(fromNode, packet, null, Transit.NONE);
    }

    /** Hands a packet to its shard, or drops it if it is stale. Returns false if the owners known here are too old to tell. */
    private boolean route(int fromNode, byte[] packet, @Nullable SharedBytes rest, Transit transit) {
        List<Owner> known = owners;
        if (known.isEmpty()) {
            return false;
        }
        int to = Header.toShard(packet);
        if (PacketKind.of(packet) == PacketKind.SUBSCRIPTION) {
            if (known.get(to).node() != node) {
                return false;
            }
        } else if (Header.toIncarnation(packet) > known.get(to).incarnation()
                || Header.fromIncarnation(packet)
                        > known.get(Header.fromShard(packet)).incarnation()) {
            return false;
        }
        ShardRunner runner = runners.get(to);
        if (runner != null) {
            long arrivedNs = arrivalOf(fromNode, packet);
            Consumer<Shard> event = shard -> shard.receive(fromNode, packet, rest, transit, arrivedNs);
            if (PacketKind.of(packet) == PacketKind.BATCH) {
                runner.send(new ValueBatch.Origin(Header.fromShard(packet), Header.fromIncarnation(packet)), event);
            } else {
                runner.send(event);
            }
        }
        return true;
    }

    private long arrivalOf(int fromNode, byte[] packet) {
        long sentUs = PacketKind.of(packet) == PacketKind.SUBSCRIPTION ? 0 : Header.sentUs(packet);
        return fromNode == node ? clock.toLocalNs(sentUs) : clock.arrival(sentUs);
    }

    private synchronized void keep(int fromNode, byte[] packet) {
        if (!route(fromNode, packet) && early.size() < MOST_EARLY_PACKETS) {
            early.add(new Early(fromNode, packet));
        }
    }
}
