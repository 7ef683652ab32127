package idem.engine.links;

import idem.engine.ports.SharedBytes;
import idem.engine.trace.RunClock;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds a shard's packets until it has made them all. Handed over one by one, each would wake a network thread and get a
 * system call to itself, which costs more than making it did.
 */
final class PacketBuffer {
    private final int shard;
    private final WriteCoalescer coalescer;
    private final RunClock clock;
    private final List<WriteCoalescer.Packet> packets = new ArrayList<>();

    PacketBuffer(int shard, WriteCoalescer coalescer, RunClock clock) {
        this.shard = shard;
        this.coalescer = coalescer;
        this.clock = clock;
    }

    void add(int node, byte[] packet, long lingerNs) {
        packets.add(new WriteCoalescer.Packet(node, packet, lingerNs));
    }

    void add(int node, byte[] header, SharedBytes body, long lingerNs) {
        packets.add(new WriteCoalescer.Packet(node, header, body, lingerNs));
    }

    boolean isEmpty() {
        return packets.isEmpty();
    }

    void flush(boolean turnIsOver) {
        if (!packets.isEmpty()) {
            long nowUs = clock.nowUs();
            packets.forEach(packet -> Header.setSentUs(packet.bytes(), nowUs));
        }
        coalescer.take(shard, packets, turnIsOver);
        packets.clear();
    }
}
