package idem.cluster.node;

import idem.cluster.membership.Attendance;
import idem.cluster.net.Address;
import idem.cluster.net.Label;
import idem.cluster.net.Service;
import idem.cluster.net.Transport;
import idem.cluster.protocol.Leader;
import idem.engine.ports.Network;

/** One run's packets, from one node. They go straight to the transport, with a label beside them. */
final class RunNetwork implements Network {
    private final long run;
    private final int self;
    private final Service toHosts;
    private final Transport transport;
    private final Attendance attendance;

    /** Takes the service for packets to hosts: a host's follow the grid, and a coordinator's go directly. */
    RunNetwork(long run, int self, Service toHosts, Transport transport, Attendance attendance) {
        this.run = run;
        this.self = self;
        this.toHosts = toHosts;
        this.transport = transport;
        this.attendance = attendance;
    }

    @Override
    public void toHost(int node, byte[] packet) {
        send(node, toHosts, packet);
    }

    @Override
    public void toHostUnhurried(int node, byte[] packet) {
        send(node, Service.UNHURRIED_HOST, packet);
    }

    @Override
    public boolean isSwamped() {
        return transport.isSwamped();
    }

    @Override
    public void toCoordinator(byte[] packet) {
        Leader leader = attendance.lastLeader();
        if (leader != null) {
            transport.send(leader.address(), Service.COORDINATOR, new Label(run, self, 0), packet);
        }
    }

    private void send(int node, Service service, byte[] packet) {
        Address address = attendance.directory().addressOf(node);
        if (address != null) {
            transport.send(address, service, new Label(run, self, node), packet);
        }
    }
}
