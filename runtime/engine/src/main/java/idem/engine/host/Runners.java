package idem.engine.host;

import idem.engine.protocol.Report;
import idem.engine.shard.Shard;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The runners of a node's shards, by shard. The host changes it under its own lock, and any thread may read it or send to them. */
final class Runners {
    private final Map<Integer, ShardRunner> byShard = new ConcurrentHashMap<>();

    void put(int shard, ShardRunner runner) {
        byShard.put(shard, runner);
    }

    @Nullable
    ShardRunner remove(int shard) {
        return byShard.remove(shard);
    }

    @Nullable
    ShardRunner get(int shard) {
        return byShard.get(shard);
    }

    boolean has(int shard) {
        return byShard.containsKey(shard);
    }

    int size() {
        return byShard.size();
    }

    /** Adds up the shards' state, as their last checkpoints found it. Queues have their own account. */
    long unqueuedBytes() {
        long bytes = 0;
        for (ShardRunner runner : all()) {
            bytes += runner.unqueuedBytes();
        }
        return bytes;
    }

    boolean isEmpty() {
        return byShard.isEmpty();
    }

    Set<Integer> shards() {
        return byShard.keySet();
    }

    Collection<ShardRunner> all() {
        return byShard.values();
    }

    Map<Integer, ShardRunner> byShard() {
        return Collections.unmodifiableMap(byShard);
    }

    /** Sends an event to whichever incarnation of a shard is here, if any is. */
    void tell(int shard, Consumer<Shard> event) {
        ShardRunner runner = get(shard);
        if (runner != null) {
            runner.send(event);
        }
    }

    /** Sends an event to one incarnation of a shard, if that is here. */
    void tell(int shard, int incarnation, Consumer<Shard> event) {
        ShardRunner runner = get(shard);
        if (runner != null && runner.incarnation() == incarnation) {
            runner.send(event);
        }
    }

    void tellAll(Consumer<Shard> event) {
        all().forEach(runner -> runner.send(event));
    }

    long workersInLongCalls() {
        return all().stream().filter(ShardRunner::holdsWorkerInLongCall).count();
    }

    /** Lists the shards that pass a test. */
    List<Integer> shardsThat(Predicate<ShardRunner> test) {
        return byShard.entrySet().stream()
                .filter(runner -> test.test(runner.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Tells of the shards that have stopped for good, and wait for new owners. */
    List<Report> sealed() {
        return byShard.entrySet().stream()
                .filter(runner -> runner.getValue().isSealed())
                .<Report>map(runner -> new Report.Handover(
                        runner.getKey(), runner.getValue().incarnation(), Report.Handover.Step.SEALED))
                .toList();
    }

    /** As {@link ShardRunner#awaitsTurn}. */
    boolean awaitsTurn(int shard) {
        ShardRunner runner = get(shard);
        return runner != null && runner.awaitsTurn();
    }
}
