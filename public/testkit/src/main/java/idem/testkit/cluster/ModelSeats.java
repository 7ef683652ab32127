package idem.testkit.cluster;

import idem.cluster.consensus.Fence;
import idem.cluster.consensus.Growth;
import idem.cluster.consensus.Lease;
import idem.cluster.consensus.Memo;
import idem.cluster.consensus.Replica;
import idem.cluster.consensus.SeatDisk;
import idem.cluster.protocol.Mark;
import idem.cluster.protocol.Seat;
import idem.cluster.protocol.SeatReport;
import idem.cluster.protocol.Seating;
import idem.cluster.transport.Address;
import idem.cluster.transport.Transport;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A model of the folders of one process's seats. Their logs are never trimmed, and their disk never fills. */
final class ModelSeats implements SeatDisk {
    private final World world;
    private final Server server;
    private final ModelDisk disk;
    private final Executor io;
    private final Transport transport;

    ModelSeats(World world, Server server, ModelDisk disk, Executor io, Transport transport) {
        this.server = server;
        this.world = world;
        this.disk = disk;
        this.io = io;
        this.transport = transport;
    }

    @Override
    public Executor io() {
        return io;
    }

    @Override
    public List<String> found() {
        return List.copyOf(disk.seats.keySet());
    }

    @Override
    public boolean isBlank(String id) {
        return SeatState.BLANK.equals(disk.seats.get(id));
    }

    @Override
    public boolean isTrimmed(String id) {
        return false;
    }

    @Override
    public boolean isRemade(String id) {
        return disk.remade.contains(id);
    }

    @Override
    public void remake(String id) {
        world.coverage.count("seats made again");
        disk.seats.put(id, SeatState.BLANK);
        disk.remade.add(id);
        disk.spoilt.remove(id);
    }

    @Override
    public SeatReport read(Seat seat, List<Seat> first) throws IOException {
        SeatState state = disk.seats.get(seat.id());
        if (state == null || disk.spoilt.contains(seat.id())) {
            throw new IOException("it is gone, or spoilt");
        }
        LogEntry last = state.last();
        return new SeatReport(
                state.term(), state.log(), last == null ? new Seating(first, List.of()) : last.seating, false);
    }

    @Override
    public Mark mark() {
        return disk.mark;
    }

    @Override
    public void keepMark(Mark mark) {
        disk.mark = mark;
    }

    @Override
    public Set<Long> draws() {
        return disk.draws;
    }

    @Override
    public void keepDraws(Set<Long> draws) {
        disk.draws = draws;
    }

    @Override
    public Optional<Address> partner() {
        return Optional.ofNullable(server.partner);
    }

    @Override
    public void keepPartner(@Nullable Address partner) {
        server.partner = partner;
    }

    @Override
    public Growth growth() {
        return server.growth;
    }

    @Override
    public void keepGrowth(Growth growth) {
        server.growth = growth;
    }

    @Override
    public Memo memo() {
        return server.memo;
    }

    @Override
    public void keepMemo(Memo memo) {
        server.memo = memo;
    }

    @Override
    public Lease lease() {
        return server.lease;
    }

    @Override
    public void keepLease(Lease lease) {
        server.lease = lease;
    }

    @Override
    public long uptimeNs() {
        return world.timeline.nowNs();
    }

    @Override
    public Replica create(Seat seat, List<Seat> first, Fence fence, Runnable onChange) {
        disk.seats.put(seat.id(), SeatState.BLANK);
        return open(seat, first, fence, onChange);
    }

    @Override
    public Replica open(Seat seat, List<Seat> first, Fence fence, Runnable onChange) {
        world.coverage.count("servers started");
        return new ModelReplica(world, disk, transport, seat, new Seating(first, List.of()), fence, onChange);
    }

    @Override
    public void keepRoom() {}

    @Override
    public void delete(String id) {
        disk.seats.remove(id);
    }

    @Override
    public void giveUpRoom() {}

    @Override
    public void close() {}
}
