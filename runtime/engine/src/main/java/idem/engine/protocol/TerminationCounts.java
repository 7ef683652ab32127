package idem.engine.protocol;

/**
 * What a checkpoint shows about whether a shard, or the sum of all shards, can still move.
 *
 * @param activity a count that grows whenever anything happens
 * @param busy how many objects can run, results are unsaved, and shards have batches that may still be on their way
 * @param held how many objects flow control is holding back
 * @param imbalance a sum over what was sent, less the same sum over what was received. Over all shards it is zero when
 *     every pair agrees on its count and hash.
 * @param published all that objects have published since the run began, whether or not it is saved
 * @param withheld those that wait for replays, and that keep no shard busy
 * @param doubts how many shards have something that a replay has yet to agree with
 * @param unfinished as {@code busy}, but counting other shards' futures that lack their values, instead of batches.
 *     Those that {@link UnfilledFutures} names are left out.
 */
public record TerminationCounts(
        long activity,
        long busy,
        long held,
        long imbalance,
        Publications published,
        WithheldResults withheld,
        long doubts,
        long unfinished) {
    public static final TerminationCounts NOTHING =
            new TerminationCounts(0, 0, 0, 0, Publications.NONE, WithheldResults.NONE, 0, 0);
    public static final TerminationCounts IN_FLIGHT =
            new TerminationCounts(0, 1, 0, 0, Publications.NONE, WithheldResults.NONE, 0, 0);

    public TerminationCounts plus(TerminationCounts other) {
        return new TerminationCounts(
                activity + other.activity,
                busy + other.busy,
                held + other.held,
                imbalance + other.imbalance,
                published.plus(other.published),
                withheld.plus(other.withheld),
                doubts + other.doubts,
                unfinished + other.unfinished);
    }
}
