package idem.engine.run;

import idem.engine.trace.ResultTrace;
import idem.engine.wire.RecordCodec;
import idem.verifier.outcome.Outcome;
import java.util.List;

/** What a host tells the coordinator. It repeats a report until it sees the effect. */
public sealed interface Report {
    RecordCodec<Report> CODEC = RecordCodec.of(Report.class);

    default byte[] toPacket() {
        return CODEC.encode(this);
    }

    /**
     * Sent regularly.
     *
     * @param epoch the latest that the host knows of
     * @param checkpointing whether it knows that this epoch's checkpoints are wanted
     * @param idle whether nothing has moved there lately; a hint that it is worth looking for the end
     * @param crowded whether it needs an epoch to commit soon, to free memory
     * @param swamped whether so much is arriving there that answers may be late
     * @param withdrawal empty, or how the run filled its memory while gathered there, so that it runs no shard any more
     * @param backlogLimitBytes how much may pile up there before its objects wait for a commit
     * @param unreachable the nodes that its shards are waiting for, and that have long been silent
     * @param checkpoints of all its shards once all are stored, and otherwise empty
     */
    record Status(
            int epoch,
            boolean checkpointing,
            boolean idle,
            boolean crowded,
            boolean swamped,
            String withdrawal,
            long backlogLimitBytes,
            List<Integer> unreachable,
            Progress progress,
            Exposure exposure,
            List<Checkpoint> checkpoints)
            implements Report {}

    /** Results whose blobs are stored, in the order published. */
    record Published(int shard, int incarnation, List<SavedResult> results, List<ResultTrace> traces)
            implements Report {}

    /** A shard's part of the outcome, when it is asked for; {@code ids} are those of its histories. */
    record Ended(int shard, int[] ids, Outcome part) implements Report {}

    /** The latest interim checkpoints of some of the host's shards. */
    record Stored(List<Interim> interims) implements Report {}

    /** The host has what it needs to start a shard that is to move there. */
    record Prefetched(int shard) implements Report {}

    record CheckpointLost(int shard, int incarnation) implements Report {}

    record Failed(String why) implements Report {}

    /** One shard's stored checkpoint, and what it shows. */
    record Checkpoint(int shard, RunCommand.NewLayer layer, Census census, Usage usage) {}

    /**
     * What a shard spent.
     *
     * @param load the share of one core that it used since its last checkpoint
     * @param stepsPerSecond how often it started or resumed a request, over the same time
     * @param snapshotNs how long this checkpoint kept it from running
     * @param heapBytes about how much memory its state takes
     * @param mainReceiver the shard that has had more of its batches than all others together, or {@link #NO_RECEIVER}
     */
    record Usage(double load, double stepsPerSecond, long snapshotNs, long heapBytes, int mainReceiver) {
        public static final int NO_RECEIVER = -1;
    }
}
