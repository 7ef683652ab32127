package idem.engine.protocol;

import idem.engine.checkpoint.NewLayers;
import idem.engine.placement.ShardLoad;
import idem.engine.ports.BlobRef;
import idem.engine.replay.Verdict;
import idem.engine.run.Progress;
import idem.engine.run.SavedResult;
import idem.engine.trace.ResultTrace;
import idem.engine.wire.MalformedException;
import idem.engine.wire.RecordCodec;
import idem.verifier.outcome.Outcome;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Predicate;

/** What a host tells the coordinator. It repeats a report until it sees the effect. */
public sealed interface Report {
    RecordCodec<Report> CODEC = RecordCodec.of(Report.class);

    default byte[] toPacket() {
        return CODEC.encode(this);
    }

    /** Says, without decoding it, whether a packet is one that results are waiting for. */
    static boolean isOfResults(byte[] packet) {
        return CODEC.isOfKind(packet, Published.class)
                || CODEC.isOfKind(packet, ChunksStored.class)
                || CODEC.isOfKind(packet, Handover.class)
                || CODEC.isOfKind(packet, Agreed.class)
                || CODEC.isOfKind(packet, AllAgreed.class);
    }

    /** Finds, without decoding the rest, the shard whose results a packet offers, if it does. Only a shard's latest offer matters. */
    static OptionalInt publisherOf(byte[] packet) {
        try {
            return CODEC.isOfKind(packet, Published.class)
                    ? OptionalInt.of(CODEC.firstIntIn(packet))
                    : OptionalInt.empty();
        } catch (MalformedException _) {
            return OptionalInt.empty();
        }
    }

    /** Says, without decoding it, whether a packet is one of those that each host repeats, so that only its latest matters. */
    static boolean isStatus(byte[] packet) {
        return CODEC.isOfKind(packet, Status.class);
    }

    /**
     * Sent regularly.
     *
     * @param epoch the latest that the host knows of
     * @param checkpointing whether it knows that this epoch's checkpoints are wanted
     * @param idle whether nothing has moved there lately; a hint that it is worth looking for the end
     * @param crowded whether it needs an epoch to commit soon, to free memory
     * @param swamped whether so much is arriving there that answers may be late
     * @param warm whether it has ever run some of the shards, and so has compiled the program
     * @param backlogLimitBytes how much may pile up there before its objects wait for a commit
     * @param unreachable the nodes that its shards are waiting for, and that have long been silent
     * @param loads of the shards that have run for long enough since the last report
     * @param canLend whether it has tasks waiting that other nodes could run
     * @param borrowers the {@link Direction.Borrowers#digest} of those that it knows
     * @param checkpoints of all its shards once all are stored, and otherwise empty
     */
    record Status(
            int epoch,
            boolean checkpointing,
            boolean idle,
            boolean crowded,
            boolean swamped,
            boolean warm,
            long backlogLimitBytes,
            List<Integer> unreachable,
            Progress progress,
            WorkAtRisk exposure,
            List<ShardLoad> loads,
            boolean canLend,
            int borrowers,
            ReplayAgreement agreement,

            List<Checkpoint> checkpoints)
            implements Report {}

    /** Tells at once, while results may be waiting for it, what the host's next status will repeat. */
    record Agreed(ReplayAgreement agreement) implements Report {}

    /** Some coordinator has told the host that all had agreed with the owners of {@code epoch}, so a later one need not ask again. */
    record AllAgreed(int epoch) implements Report {}

    /**
     * Results whose blobs are stored, in the order published.
     *
     * @param taint that of each of them, or if there are none, of the first that is withheld
     * @param savedBefore how many of its other results the shard knows to be saved
     * @param ordinals by name; empty from a shard's first incarnation, which replays nothing
     * @param behind the shard's earlier results that are withheld; if there are any, these can't be saved, and may be none
     */
    record Published(
            int shard,
            int incarnation,
            int taint,
            long savedBefore,
            List<SavedResult> results,
            List<ResultTrace> traces,
            Map<String, Ordinal> ordinals,
            WithheldResults behind)
            implements Report {
        public Published only(Predicate<String> names) {
            return new Published(
                    shard,
                    incarnation,
                    taint,
                    savedBefore,
                    results.stream().filter(result -> names.test(result.name())).toList(),
                    traces.stream().filter(trace -> names.test(trace.name())).toList(),
                    ordinals,
                    behind);
        }
    }

    /** Chunks of a shard's results that are stored, and that it holds in memory until the control group has them on record. */
    record ChunksStored(int shard, int incarnation, List<BlobRef> chunks) implements Report {}

    /** A shard's part of the outcome, when it is asked for; {@code ids} are those of its histories. Its {@code profiles} are encoded, or empty. */
    record Ended(int shard, int[] ids, Outcome part, byte[] profiles) implements Report {
        public Ended(int shard, int[] ids, Outcome part) {
            this(shard, ids, part, new byte[0]);
        }
    }

    /** The same with only the histories, of a shard that may go on. That of an object in the middle of a request has the hash 0. */
    record Histories(Ended soFar, List<TurnEnd> turns) implements Report {}

    /** Answers {@link Direction.SendEarlierTurns}. */
    record EarlierTurns(List<TurnEnd> turns) implements Report {}

    /** The host has replayed a sample of the {@code source}'s, which took that node {@code overheadNs} to record. It is sent only once. */
    record Replayed(long check, int source, long overheadNs, Verdict verdict) implements Report {}

    /**
     * Goes with a status, unless it would be empty.
     *
     * @param wanted the host's shards that would be dear to lose, and have no successor
     * @param held what the host has in memory of other hosts' shards
     */
    record Standbys(List<Integer> wanted, List<StandbyState.Id> held) implements Report {}

    /** The host has what it needs to start a shard that is to move there. */
    record Prefetched(int shard) implements Report {}

    /** How the handing over of one incarnation of a shard stands. */
    record Handover(int shard, int incarnation, Step step) implements Report {
        public enum Step {
            /** From its owner: its last image would be too large for one offer, so it runs on. */
            TOO_LARGE,
            /** From its owner: it has stopped for good. */
            SEALED,
            /** From its successor, which has all of its last image. */
            HELD,
            /** From its owner, which was handed the shard, but no longer has the image to start it from. */
            IMAGE_LOST
        }
    }

    /** A shard will store no checkpoint of {@code epoch}, since too much of its logs is in flight, or the disks are full. It can store a later one. */
    record CheckpointDeclined(int epoch) implements Report {}

    /** Every disk that held part of the shard's checkpoint has said that it lacks it, or has been retired. */
    record CheckpointLost(int shard, int incarnation) implements Report {}

    /** Bytes of a result that is not yet saved can't be had, and the shard has only their hash. */
    record ResultLost(int shard, int incarnation) implements Report {}

    /**
     * Nothing of the shard's checkpoint has come for a second or more, though it may be on disks that are only away.
     *
     * @param isOverdue whether that has lasted longer than even a busy holder takes
     */
    record CheckpointAway(int shard, int incarnation, boolean isOverdue) implements Report {}

    /** All the host's workers are in calls that can't be suspended, so these of its shards can't even start. */
    record WorkersHeld(int epoch, List<Integer> unstarted) implements Report {}

    /** The program, or the state that the wiring gave the shard, is overdue. Nothing can compute those again. */
    record InitialStateAway(int shard, int incarnation) implements Report {}

    /**
     * The run has filled a node, whose host has stopped its shards and waits for them to get new owners.
     *
     * @param epoch the latest that the host knew of
     * @param shards all that it has had or fetched since the last commit, which may still have taken up memory; empty ones only if all are
     */
    record OutOfMemory(int epoch, List<Integer> shards, String why, Strain strain) implements Report {
        /** What the node was coping with beside the run's own needs, and the host after this one can do without. */
        public enum Strain {
            NONE,
            /** A thread whose work had been stopped still held memory. */
            STOPPED_THREAD,
            /** The host had spent memory to save time: on tasks side by side, longer logs, tapes or remembered replies. */
            SPARE_ROOM,
            /** The heap was not full, but the shards of absent nodes had reached the lower limit that they are held to. */
            SHELTER
        }
    }

    /** The node has lately restarted so many {@code times} for a full heap while the run was at work there, before it could report that. */
    record NodeRestarted(int times, String why) implements Report {}

    /** The host has met an error of Idem's own in {@code epoch}, and has stopped its shards. They must start again. */
    record Broken(int epoch) implements Report {}

    /** The run can't go on here. */
    record Failed(String why) implements Report {}

    /**
     * One shard's stored checkpoint, and what it shows.
     *
     * @param awaitsPins whether it still lacks some large values, until it hears which of them are needed
     */
    record Checkpoint(
            int shard,
            NewLayers layer,
            boolean awaitsPins,
            TerminationCounts census,
            UnfilledFutures unfilled,
            Usage usage) {}

    /**
     * What a shard spent.
     *
     * @param load the share of one core that it used since its last checkpoint
     * @param snapshotNs how long this checkpoint kept it from running
     * @param heapBytes about how much memory its state takes
     * @param waitingBytes the part of that which is for queued requests and tasks
     */
    record Usage(double load, long snapshotNs, long heapBytes, long waitingBytes) {}
}
