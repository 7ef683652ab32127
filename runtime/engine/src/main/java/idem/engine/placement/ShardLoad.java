package idem.engine.placement;

/**
 * What a shard did since its host last reported on it.
 *
 * @param busyNs how long it held a worker for what only its own node can do
 * @param receivingNs the part of that which went on taking in packets and timers
 * @param steps how often it started or resumed a request
 * @param lendableNs how long it held one besides, for tasks that could have been lent
 * @param moveStallNs how long it would stand still if it moved now, for a replay or an interim checkpoint
 * @param deniedNs the part of {@code busyNs} and {@code lendableNs} for which it only waited, since other runs had the workers
 */
public record ShardLoad(
        int shard,
        long elapsedNs,
        long busyNs,
        long receivingNs,
        long steps,
        long lendableNs,
        Traffic traffic,
        long moveStallNs,
        long deniedNs) {
    public ShardLoad(
            int shard, long elapsedNs, long busyNs, long receivingNs, long steps, long lendableNs, Traffic traffic) {
        this(shard, elapsedNs, busyNs, receivingNs, steps, lendableNs, traffic, 0, 0);
    }

    /** Returns the load of a shard in a call that can't be suspended, which holds a core and would be lost by a move. */
    public ShardLoad inLongCall() {
        return new ShardLoad(shard, elapsedNs, elapsedNs, receivingNs, steps, lendableNs, traffic, Long.MAX_VALUE, 0);
    }

    /** Returns what it would have been on a node that is so many times as fast. */
    ShardLoad fasterBy(double factor) {
        return new ShardLoad(
                shard,
                elapsedNs,
                (long) ((double) busyNs / factor),
                (long) ((double) receivingNs / factor),
                steps,
                lendableNs,
                traffic,
                moveStallNs,
                (long) ((double) deniedNs / factor));
    }

    public ShardLoad withMoveStall(long stallNs) {
        return new ShardLoad(shard, elapsedNs, busyNs, receivingNs, steps, lendableNs, traffic, stallNs, deniedNs);
    }
}
