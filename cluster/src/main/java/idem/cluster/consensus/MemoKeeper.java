package idem.cluster.consensus;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Keeps a node's {@link Memo} up to date. It is thread-safe. */
final class MemoKeeper {
    private final SeatDisk disk;
    /** An earlier process's floors. Each gives way to this one's first, which covers the earlier promises too. */
    private final Map<String, Fence.Floor> inherited;

    private final Map<String, Fence.Floor> own = new TreeMap<>();
    private Growth growth;

    MemoKeeper(SeatDisk disk) {
        this.disk = disk;
        Memo found = disk.memo();
        inherited = new TreeMap<>(found.floors());
        inherited.keySet().retainAll(disk.found());
        growth = found.growth();
    }

    synchronized Optional<Fence.Floor> floorOf(String seat) {
        return Optional.ofNullable(own.getOrDefault(seat, inherited.get(seat)));
    }

    synchronized Growth growth() {
        return growth;
    }

    /** It is written even if nothing has changed, which keeps the memo from lapsing. */
    synchronized void promised(String seat, Fence.Floor floor) throws IOException {
        own.merge(seat, floor, Fence.Floor::max);
        keep();
    }

    synchronized void grown(Growth next) throws IOException {
        growth = next;
        keep();
    }

    synchronized void forget(String seat) {
        inherited.remove(seat);
        own.remove(seat);
    }

    private void keep() throws IOException {
        Map<String, Fence.Floor> floors = new TreeMap<>(inherited);
        floors.putAll(own);
        disk.keepMemo(new Memo(floors, growth));
    }
}
