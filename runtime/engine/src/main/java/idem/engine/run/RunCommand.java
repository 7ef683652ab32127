package idem.engine.run;

import idem.engine.checkpoint.NewLayers;
import idem.engine.ports.BlobRef;
import idem.engine.trace.ResultTrace;
import idem.engine.trace.RunTrace;
import idem.engine.trace.Setback;
import idem.engine.wire.Excerpts;
import idem.verifier.outcome.Outcome;
import idem.verifier.stored.Tag;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** An entry in the control group's log. One that names an epoch has no effect in any other, so repeats are harmless. */
public sealed interface RunCommand {
    /** Ends a run with an outcome that has been stored as {@code blob}. */
    static RunCommand finish(Outcome outcome, BlobRef blob) {
        return outcome.succeeded()
                ? new Finish(blob)
                : new FinishInTrouble(blob, outcome.report().getFirst());
    }

    /**
     * Gives shards new owners.
     *
     * @param carriesOver whether the other shards go on with the checkpoints that they are taking, instead of abandoning them
     * @param afresh whether a rollback passes over the fallbacks, as it must if they too may name what was lost
     * @param losses for the trace
     * @param shelving what becomes of the {@linkplain ExecutionState#shelved shelved} commits, or null if they stay as they are
     */
    @Tag(6)
    record Reassign(
            @Tag(1) int epoch,
            @Tag(2) List<Move> moves,
            @Tag(3) boolean carriesOver,
            @Tag(4) boolean afresh,
            @Tag(5) List<RunTrace.Loss> losses,
            @Tag(6) @Nullable Shelving shelving)
            implements RunCommand {
        public Reassign(int epoch, List<Move> moves, boolean carriesOver, boolean afresh) {
            this(epoch, moves, carriesOver, afresh, List.of(), null);
        }

        public Reassign(int epoch, List<Move> moves) {
            this(epoch, moves, false, false);
        }

        public long count(Cause cause) {
            return moves.stream().filter(move -> move.cause() == cause).count();
        }

        /** Returns the gravest of the causes. */
        public Cause cause() {
            return moves.stream()
                    .map(Move::cause)
                    .max(Comparator.naturalOrder())
                    .orElse(Cause.PLACEMENT);
        }
    }

    /**
     * Commits a checkpoint of every shard, in shard order.
     *
     * @param ranMs how long the shards ran for it
     */
    @Tag(2)
    record Commit(
            @Tag(1) int epoch,
            @Tag(2) List<NewLayers> layers,
            @Tag(3) Verdict verdict,
            @Tag(4) long ranMs) implements RunCommand {}

    /** Sets the committed checkpoints aside as a {@link Fallback}, in place of any that is not yet secured. */
    @Tag(20)
    record BeginFallback() implements RunCommand {}

    /**
     * Says that the servers have a {@link Fallback}, which then takes the place of the one before it.
     *
     * @param holders the further disks that have its layers, by hash
     */
    @Tag(21)
    record SecureFallback(@Tag(1) int committed, @Tag(2) SortedMap<String, List<Integer>> holders)
            implements RunCommand {}

    /** Saves results, unless the shard has since been taken from the copy that published them. */
    @Tag(7)
    record Save(
            @Tag(1) int shard,
            @Tag(2) int incarnation,
            @Tag(3) List<SavedResult> results,
            @Tag(4) List<ResultTrace> traces)
            implements RunCommand {}

    /** Has chunks of results that are still being written kept and repaired, until those are saved or the run stops. */
    @Tag(8)
    record Keep(@Tag(1) List<BlobRef> chunks) implements RunCommand {}

    /** Adds to the trace. */
    @Tag(40)
    record Note(@Tag(1) List<Setback> setbacks) implements RunCommand {}

    @Tag(4)
    record Finish(@Tag(1) BlobRef outcome, @Tag(2) @Nullable BlobRef profiles) implements RunCommand {
        public Finish(BlobRef outcome) {
            this(outcome, null);
        }
    }

    /** Ends a run's probe, if it is running one, and starts the plan that follows. */
    @Tag(31)
    record Probed(@Tag(1) boolean isSame) implements RunCommand {}

    /** Starts a run again with its whole plan, if it has a smaller one. Its results stay. */
    @Tag(30)
    record RunWhole(@Tag(1) String why) implements RunCommand {
        private static final int MOST_CHARS = 500;

        public RunWhole {
            why = Excerpts.of(why, MOST_CHARS);
        }
    }

    /** The reason may quote the program's own names and messages, and is kept for good, so a long one loses its middle. */
    @Tag(3)
    record Fail(@Tag(1) String why) implements RunCommand {
        private static final int MOST_CHARS = 8_000;

        public Fail {
            why = Excerpts.of(why, MOST_CHARS);
        }
    }

    @Tag(1)
    record Cancel() implements RunCommand {}

    /** Ends a run whose outcome is not a success. {@code trouble} is the first line of its report. */
    @Tag(5)
    record FinishInTrouble(@Tag(1) BlobRef outcome, @Tag(2) String trouble) implements RunCommand {
        private static final int MOST_CHARS = 500;

        public FinishInTrouble {
            trouble = Excerpts.of(trouble, MOST_CHARS);
        }
    }

    /**
     * Changes the shelved commits.
     *
     * @param adds whether a rollback shelves the commit that it leaves
     * @param resumes the epoch of the shelved commit that a rollback goes to, or 0 if it goes to the fallback or the beginning
     * @param clears whether those that were shelved earlier are given up
     */
    record Shelving(
            @Tag(1) boolean adds,
            @Tag(2) int resumes,
            @Tag(3) boolean clears) {
        public static final Shelving NONE = new Shelving(false, 0, false);
        public static final Shelving CLEAR = new Shelving(false, 0, true);
    }

    record Move(@Tag(1) int shard, @Tag(2) int node, @Tag(3) Cause cause) {}

    /** Why a shard gets a new owner, from the mildest to the gravest. */
    enum Cause {
        /** The shard has stopped for good, and its new owner has its last image, so nothing is replayed. */
        @Tag(4)
        HANDOVER,
        /** Their first placement, or a move that starts from a checkpoint. */
        @Tag(1)
        PLACEMENT,
        @Tag(2)
        LOST_NODE,
        /** A checkpoint can't be had. Its senders have trimmed their logs, so every shard goes to another commit, or back to the beginning. So they do when a shelved one can be had again. */
        @Tag(3)
        LOST_CHECKPOINT
    }

    /** What the checkpoints show about the run as a whole. */
    enum Verdict {
        @Tag(1)
        MOVING,
        /** Only flow control keeps objects from moving. */
        @Tag(2)
        STALLED,
        @Tag(3)
        ENDED
    }
}
