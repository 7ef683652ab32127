package idem.engine.host;

import idem.engine.ports.SharedHeap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The shards that came to a node while others were away. Nobody knows whether they fit until they have been restored, since
 * other runs are there too, and shards share their values. So the heap is weighed after each, and when it is full the run that
 * shelters most gives way. The host changes it under its own lock.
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
        long ownBytes = sizeBytes();
        return room.neighbours().stream().allMatch(bytes -> bytes <= ownBytes) && room.isFull();
    }
}
