package idem.testkit.cluster;

import idem.cluster.consensus.Fence;
import idem.cluster.consensus.Replica;
import idem.cluster.consensus.SeatDisk;
import idem.cluster.protocol.Seat;
import idem.cluster.protocol.Seating;
import idem.cluster.transport.Transport;
import java.util.List;
import java.util.concurrent.Executor;

/** A model of the folders of one process's seats. Their logs are never trimmed, and their disk never fills. */
final class ModelSeats implements SeatDisk {
    private final World world;
    private final ModelDisk disk;
    private final Executor io;
    private final Transport transport;

    ModelSeats(World world, ModelDisk disk, Executor io, Transport transport) {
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
    public Replica create(Seat seat, List<Seat> first, Fence fence, Runnable onChange) {
        disk.seats.put(seat.id(), SeatState.BLANK);
        return open(seat, first, fence, onChange);
    }

    @Override
    public Replica open(Seat seat, List<Seat> first, Fence fence, Runnable onChange) {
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
