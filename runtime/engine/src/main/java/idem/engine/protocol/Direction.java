package idem.engine.protocol;

import idem.engine.checkpoint.Layer;
import idem.engine.ports.BlobRef;
import idem.engine.ports.Retention;
import idem.engine.replay.Sample;
import idem.engine.wire.PacketKind;
import idem.engine.wire.RecordCodec;
import java.util.List;

/** What the coordinator tells a host. Any of it may be lost; the host's next report prompts it again. */
public sealed interface Direction {
    RecordCodec<Direction> CODEC = RecordCodec.of(Direction.class);

    default byte[] toPacket() {
        return PacketKind.DIRECTION.wrap(CODEC.encode(this));
    }

    /**
     * Brings a host that knows epoch {@code since} up to date.
     *
     * @param owners those that are new since then
     * @param starts those of them that are now this host's
     * @param intake how to start those
     * @param packs the shards as the wiring left them; empty but in a host's first view
     * @param retention what the host's disk must keep
     * @param spared the nodes that are kept for the run's heaviest hubs, and those that are slow
     */
    record View(
            int since,
            Standing standing,
            NewOwners owners,
            List<Start> starts,
            Intake intake,
            List<BlobRef> packs,
            Retention retention,
            List<Integer> spared)
            implements Direction {}

    /** How a host starts the shards that come to it after their first placement. */
    enum Intake {
        /** No node is away. */
        AT_ONCE,
        /** A few at a time, since they may be more than it has room for. */
        PACED,
        /** Likewise, and only while they leave the heap room to spare, since the nodes that they belong on may soon be back. */
        SHELTERED
    }

    /**
     * A host's own view, and what sets apart those that it is to pass on.
     *
     * @param announcement is the same in a repeat, which need not be passed on again
     */
    record Views(long announcement, View own, List<Follower> followers) implements Direction {}

    /** The parts of a {@link View} that differ from host to host. */
    record Follower(int node, List<Start> starts, Retention retention) {
        public View tailor(View other) {
            return new View(
                    other.since,
                    other.standing,
                    other.owners,
                    starts,
                    other.intake,
                    other.packs,
                    retention,
                    other.spared);
        }
    }

    /** Renews {@link View#spared} between two views. */
    record Spare(List<Integer> nodes) implements Direction {}

    /** The run has ended, and the coordinator lacks these shards' parts of the outcome. */
    record SendFindings(List<Integer> shards) implements Direction {}

    /** The restarts that the host tells of came of other nodes' absence, and no longer count against the run. */
    record RestartsForgiven() implements Direction {}

    /** Has all the host's shards remember how their latest turns ended, from now on. */
    record LogTurns() implements Direction {}

    /** Asks how far the objects of these shards have got, and for so many of the turns that each had logged by some time. */
    record SendHistories(List<Integer> shards, long untilUs, int mostTurns) implements Direction {}

    /** Asks for the same turns of each shard that has left the host. */
    record SendEarlierTurns(long untilUs, int mostTurns) implements Direction {}

    /** Has the host record a sample of what it computes, and send that to a {@code checker}. */
    record TakeSample(long check, int checker, Sample.Limits limits, long mostReplayNs) implements Direction {}

    /** From a host to its checker. */
    record Replay(TakeSample order, int source, long overheadNs, byte[] sample) implements Direction {}

    /** Every shard has sealed its checkpoint of {@code epoch}, so these shards of the host's have had all its pins. */
    record PinsArrived(int epoch, List<Integer> shards) implements Direction {}

    /** Names successors for some of the host's shards, which are either about to move or should be guarded against a loss. */
    record Successors(List<StandbyAssignment> successions, boolean moving) implements Direction {}

    /** Has a shard stop for good, and send its last image to its successor, if it can just now. */
    record Seal(int shard, int incarnation, int successor) implements Direction {}

    /** From a shard, or the coordinator, to the shard's successor. */
    record Prefetch(StandbyState offer) implements Direction {}

    /** From a successor to the shard, once it has all that was offered. */
    record Prefetched(StandbyState.Id offer) implements Direction {}

    /** From one shard to the next that can answer it. */
    record Inquire(int shard, DeadlockProbe probe) implements Direction {}

    /** The nodes that the host may lend tasks to. */
    record Borrowers(List<Integer> nodes) implements Direction {
        public static final Borrowers NONE = new Borrowers(List.of());

        /** Returns what a host reports to show that it knows these. */
        public int digest() {
            return nodes.hashCode();
        }
    }

    /** The host on {@code node} has tasks to lend. One that can take none does not answer. */
    record AskForRoom(int node) implements Direction {}

    /** The host on {@code node} would borrow tasks. It has so much of them waiting, and so many cores left for them. */
    record Room(int node, long waitingNs, int spareMillicores) implements Direction {
        public double spareCores() {
            return spareMillicores / 1e3;
        }
    }

    /**
     * The results of a shard are saved, up to and including the one named.
     *
     * @param agreedEpoch as in a {@link Standing}, but as of now
     */
    record Saved(int shard, int incarnation, String last, int agreedEpoch) implements Direction {}

    /** The control group has these chunks on record. */
    record ChunksKept(int shard, int incarnation, List<BlobRef> chunks) implements Direction {}

    /**
     * Replays have yet to catch up, so these results of a shard must wait.
     *
     * @param alreadySaved the others that it reported
     * @param savedThen how many the run has saved, but for those that passed the closed gate. If that grows, these may be among them.
     */
    record Withheld(int shard, int incarnation, List<String> names, List<String> alreadySaved, int savedThen)
            implements Direction {}

    /** The results that a shard was told to withhold may get another answer now. */
    record OfferAgain(int shard, int incarnation) implements Direction {}

    /** Too few machines still hold these chunks of a shard's results, which were therefore not recorded. */
    record StoreAgain(int shard, int incarnation, List<BlobRef> blobs) implements Direction {}

    /** The run is being dealt out again, so the host need not repeat that it ran out of memory in {@code epoch}. */
    record DealtAgain(int epoch) implements Direction {}

    /** A shard to run, and the checkpoint to start it from. */
    record Start(int shard, List<Layer> checkpoint) {}

    /**
     * The state of the run as a whole.
     *
     * @param checkpointEpoch see {@link idem.engine.run.ExecutionState#checkpointEpoch}
     * @param checkpointWanted whether the open epoch's checkpoints are to be taken now
     * @param replaysAgreed whether all the replays of this epoch's owners had caught up when it began
     * @param agreedEpoch the latest change of owners with which all replays are known to have caught up, or 0
     * @param reportGapNs how often a host may report when it has nothing urgent to say
     */
    record Standing(
            int epoch,
            int committed,
            int checkpointEpoch,
            boolean checkpointWanted,
            long slackWords,
            boolean ended,
            boolean replaysAgreed,
            int agreedEpoch,
            long reportGapNs) {

        public static final Standing UNKNOWN = new Standing(0, 0, 0, false, 0, false, false, 0, 500_000_000);

        public boolean isAfter(Standing other) {
            return epoch > other.epoch || (epoch == other.epoch && checkpointWanted && !other.checkpointWanted);
        }
    }
}
