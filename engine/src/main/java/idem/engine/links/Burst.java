package idem.engine.links;

import idem.engine.ports.Network;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds a shard's packets until it has made them all. Handed over one by one, each would wake a network thread and get a
 * system call to itself, which costs more than making it did.
 */
final class Burst {
    private final Network network;
    private final List<Addressed> packets = new ArrayList<>();

    private record Addressed(int node, byte[] packet, long lingerNs) {}

    Burst(Network network) {
        this.network = network;
    }

    void add(int node, byte[] packet, long lingerNs) {
        packets.add(new Addressed(node, packet, lingerNs));
    }

    void flush(long leastLingerNs) {
        packets.forEach(
                each -> network.toHostLingering(each.node, each.packet, Math.max(each.lingerNs, leastLingerNs)));
        packets.clear();
    }
}
