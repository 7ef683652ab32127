package idem.engine.links;

import idem.engine.ports.Network;
import idem.engine.wire.PacketKind;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds a shard's packets until it has made them all. Handed over one by one, each would wake a network thread and get a
 * system call to itself, which costs more than making it did.
 */
final class Burst {
    private final Network network;
    private final List<Addressed> packets = new ArrayList<>();

    private record Addressed(int node, byte[] packet) {}

    Burst(Network network) {
        this.network = network;
    }

    void add(int node, byte[] packet) {
        packets.add(new Addressed(node, packet));
    }

    void flush() {
        packets.forEach(each -> network.toHost(each.node, each.packet));
        packets.clear();
    }

    /** Flushes, but hurries only the packets that their receivers have asked for, or must answer. */
    void flushUnhurried() {
        for (Addressed each : packets) {
            if (PacketKind.of(each.packet) == PacketKind.BATCH) {
                network.toHostUnhurried(each.node, each.packet);
            } else {
                network.toHost(each.node, each.packet);
            }
        }
        packets.clear();
    }
}
