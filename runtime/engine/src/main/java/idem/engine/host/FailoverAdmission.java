package idem.engine.host;

import idem.engine.ports.SharedHeap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The shards that came to a node while others were away. One is not fetched unless its checkpoint fits twice, as bytes and as
 * objects. It may take more, so the heap is weighed after each too. When that is full, the run that shelters most gives way. The host changes it under its own lock.
 */
final class FailoverAdmission {
    private final Map<Integer, ShardRunner> runners = new ConcurrentHashMap<>();
    private volatile SharedHeap room = SharedHeap.ENDLESS;

    void useRoom(SharedHeap nodesRoom) {
        room = nodesRoom;
    }

    void add(int shard, ShardRunner runner) {
        runners.put(shard, runner);
    }

    void remove(int shard) {
        runners.remove(shard);
    }

    /** Any thread may ask. It is 0 only if there are no such shards. */
    long sizeBytes() {
        return runners.values().stream()
                .mapToLong(runner -> Math.max(1, runner.stateBytes()))
                .sum();
    }

    /** Says whether the run must give the node up. It may collect garbage. */
    boolean mustGiveWay() {
        return sheltersMost() && room.isFull();
    }

    /** Says at once whether there is no need to ask {@link #mustGiveWayBefore}. */
    boolean surelyFit(long checkpointBytes) {
        return !room.mayLackRoomFor(2 * checkpointBytes);
    }

    /** As {@link #mustGiveWay}, before checkpoints of so many bytes are fetched. */
    boolean mustGiveWayBefore(long checkpointBytes) {
        return sheltersMost() && room.lacksRoomFor(2 * checkpointBytes);
    }

    private boolean sheltersMost() {
        long ownBytes = sizeBytes();
        return room.neighbours().stream().allMatch(bytes -> bytes <= ownBytes);
    }
}
