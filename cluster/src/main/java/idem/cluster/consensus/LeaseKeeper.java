package idem.cluster.consensus;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Keeps a node's {@link Lease} up to date. It is thread-safe. */
final class LeaseKeeper {
    private final SeatDisk disk;
    /** An earlier process's floors. Each gives way to this one's first, which covers the earlier promises too. */
    private final Map<String, Fence.Floor> inherited = new TreeMap<>();

    private final Map<String, Fence.Floor> own = new TreeMap<>();

    LeaseKeeper(SeatDisk disk) {
        this.disk = disk;
        Lease found = disk.lease();
        if (found.holdsAt(disk.uptimeNs())) {
            inherited.putAll(found.floors());
            inherited.keySet().retainAll(disk.found());
        }
    }

    synchronized Optional<Fence.Floor> floorOf(String seat) {
        return Optional.ofNullable(own.getOrDefault(seat, inherited.get(seat)));
    }

    /** Renews the lease, even if the seat had promised as much before. */
    synchronized void promised(String seat, Fence.Floor floor) throws IOException {
        own.merge(seat, floor, Fence.Floor::max);
        Map<String, Fence.Floor> floors = new TreeMap<>(inherited);
        floors.putAll(own);
        disk.keepLease(new Lease(floors, disk.uptimeNs()));
    }

    synchronized void forget(String seat) {
        inherited.remove(seat);
        own.remove(seat);
    }
}
