package idem.engine.links;

import idem.engine.ports.Network;
import java.util.ArrayList;
import java.util.List;

/** The network of a node in a large cluster, which keeps what it is given. */
final class Recorder implements Network {
    private final List<WriteCoalescer.Packet> packets = new ArrayList<>();

    List<WriteCoalescer.Packet> take() {
        List<WriteCoalescer.Packet> taken = List.copyOf(packets);
        packets.clear();
        return taken;
    }

    @Override
    public void toHost(int node, byte[] packet) {
        toHostLingering(node, packet, 0);
    }

    @Override
    public void toHostLingering(int node, byte[] packet, long lingerNs) {
        packets.add(new WriteCoalescer.Packet(node, packet, lingerNs));
    }

    @Override
    public boolean sharesWrites() {
        return true;
    }

    @Override
    public void toCoordinator(byte[] packet) {
        throw new AssertionError("links have nothing to tell the coordinator");
    }
}
