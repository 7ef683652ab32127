package idem.engine.links;

import idem.engine.ports.Network;
import idem.engine.trace.RunClock;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds a shard's packets until it has made them all. Handed over one by one, each would wake a network thread and get a
 * system call to itself, which costs more than making it did.
 */
final class Burst {
    private final Network network;
    private final RunClock clock;
    private final List<Addressed> packets = new ArrayList<>();

    private record Addressed(int node, byte[] packet, long lingerNs) {}

    Burst(Network network, RunClock clock) {
        this.clock = clock;
        this.network = network;
    }

    void add(int node, byte[] packet, long lingerNs) {
        packets.add(new Addressed(node, packet, lingerNs));
    }

    void flush(long leastLingerNs) {
        if (packets.isEmpty()) {
            return;
        }
        long nowUs = clock.nowUs();
        for (Addressed each : packets) {
            Header.setSentUs(each.packet, nowUs);
            network.toHostLingering(each.node, each.packet, Math.max(each.lingerNs, leastLingerNs));
        }
        packets.clear();
    }
}
