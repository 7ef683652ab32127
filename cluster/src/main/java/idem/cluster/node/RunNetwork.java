package idem.cluster.node;

import idem.cluster.membership.Membership;
import idem.cluster.protocol.Leader;
import idem.cluster.transport.Address;
import idem.cluster.transport.Label;
import idem.cluster.transport.Linger;
import idem.cluster.transport.Service;
import idem.cluster.transport.Transport;
import idem.engine.ports.Network;

/** One run's packets, from one node. They go straight to the transport, with a label beside them. */
final class RunNetwork implements Network {
    private final long run;
    private final int self;

    private final Transport transport;
    private final Membership membership;

    RunNetwork(long run, int self, Transport transport, Membership membership) {
        this.run = run;
        this.self = self;

        this.transport = transport;
        this.membership = membership;
    }

    @Override
    public void toHost(int node, byte[] packet) {
        toHostLingering(node, packet, 0);
    }

    @Override
    public void toHostLingering(int node, byte[] packet, long lingerNs) {
        Address address = membership.directory().addressOf(node);
        if (address != null) {
            transport.send(address, Service.HOST, new Label(run, self, node), packet, Linger.upTo(lingerNs));
        }
    }

    @Override
    public boolean isSwamped() {
        return transport.isSwamped();
    }

    @Override
    public void toCoordinator(byte[] packet) {
        Leader leader = membership.lastLeader();
        if (leader != null) {
            transport.send(leader.address(), Service.COORDINATOR, new Label(run, self, 0), packet);
        }
    }
}
