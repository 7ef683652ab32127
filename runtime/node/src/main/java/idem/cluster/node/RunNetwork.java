package idem.cluster.node;

import idem.cluster.membership.Directory;
import idem.cluster.protocol.Leader;
import idem.cluster.transport.Address;
import idem.cluster.transport.Label;
import idem.cluster.transport.Linger;
import idem.cluster.transport.Service;
import idem.cluster.transport.Transport;
import idem.engine.ports.Network;
import idem.engine.ports.SharedBytes;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One run's packets, from one node. They go straight to the transport, with a label beside them. */
public final class RunNetwork implements Network {
    private final long runTag;
    private final int self;

    private final Transport transport;
    private final Directory directory;
    private final Supplier<@Nullable Leader> lastLeader;
    private final BooleanSupplier isSlow;

    public RunNetwork(
            long runTag,
            int self,
            Transport transport,
            Directory directory,
            Supplier<@Nullable Leader> lastLeader,
            BooleanSupplier isSlow) {
        this.isSlow = isSlow;
        this.runTag = runTag;
        this.self = self;

        this.transport = transport;
        this.directory = directory;
        this.lastLeader = lastLeader;
    }

    @Override
    public void toHost(int node, byte[] packet) {
        toHostLingering(node, packet, 0);
    }

    @Override
    public void toHostLingering(int node, byte[] packet, long lingerNs) {
        send(node, packet, null, lingerNs);
    }

    @Override
    public void toHostSharing(int node, byte[] head, SharedBytes rest, long lingerNs) {
        send(node, head, rest, lingerNs);
    }

    private void send(int node, byte[] head, @Nullable SharedBytes rest, long lingerNs) {
        Address address = directory.addressOf(node);
        if (address != null) {
            transport.send(address, Service.HOST, new Label(runTag, self, node), head, rest, Linger.upTo(lingerNs));
        }
    }

    @Override
    public boolean sharesWrites() {
        return transport.sharesWrites();
    }

    @Override
    public int firstHop(int node) {
        Address address = directory.addressOf(node);
        List<Integer> there = address == null ? List.of() : directory.nodesAt(transport.firstHop(address));
        return there.size() == 1 ? there.getFirst() : node;
    }

    @Override
    public boolean isNeighbour(int node) {
        Address own = directory.addressOf(self);
        Address other = directory.addressOf(node);
        return own != null && other != null && transport.grid().areNeighbours(own, other);
    }

    @Override
    public void dedicate(List<Integer> nodes) {
        transport.dedicate(
                runTag,
                nodes.stream()
                        .map(directory::addressOf)
                        .filter(Objects::nonNull)
                        .collect(Collectors.toSet()));
    }

    @Override
    public boolean isRatedSlow() {
        return isSlow.getAsBoolean();
    }

    @Override
    public boolean isSwamped() {
        return transport.isSwamped();
    }

    @Override
    public void toCoordinator(byte[] packet) {
        toCoordinatorLingering(packet, 0);
    }

    @Override
    public boolean mayCoordinate(int node) {
        Leader leader = lastLeader.get();
        return leader == null || leader.address().equals(directory.addressOf(node));
    }

    @Override
    public void toCoordinatorLingering(byte[] packet, long lingerNs) {
        Leader leader = lastLeader.get();
        if (leader != null) {
            transport.send(
                    leader.address(), Service.COORDINATOR, new Label(runTag, self, 0), packet, Linger.upTo(lingerNs));
        }
    }
}
