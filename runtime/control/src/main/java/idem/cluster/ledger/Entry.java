package idem.cluster.ledger;

import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterGeneration;
import idem.engine.ports.ClusterScale;
import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import idem.engine.run.SavedResult;
import idem.verifier.stored.Tag;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A change to the {@link Ledger}. Each may be committed twice without harm. */
public sealed interface Entry {
    @Tag(6)
    record Join(@Tag(1) NodeIdentity who) implements Entry {}

    @Tag(14)
    record Suspect(@Tag(1) List<Integer> nodes) implements Entry {}

    @Tag(11)
    record Revive(@Tag(1) List<Integer> nodes) implements Entry {}

    /** With {@code earlierDisks}, it also applies to the disks that were last at this one's address, and may return */
    @Tag(3)
    record Drain(
            @Tag(1) int disk,
            @Tag(2) boolean draining,
            @Tag(3) boolean earlierDisks) implements Entry {}

    /** Drains a node for as long as this process of it lives. */
    @Tag(50)
    record Leave(@Tag(1) int node) implements Entry {}

    /**
     * Retires those of the nodes that are still suspected.
     *
     * @param keepsAhead whether the record of a worker that bars new keys is safe from erasure; false in logs before format 11
     */
    @Tag(51)
    record Forget(@Tag(1) List<Integer> nodes, @Tag(2) boolean keepsAhead) implements Entry {
        public Forget(List<Integer> nodes) {
            this(nodes, true);
        }
    }

    @Tag(23)
    record Rescale(@Tag(1) ClusterScale scale) implements Entry {}

    @Tag(9)
    record Remove(@Tag(1) int disk) implements Entry {}

    /** Sets {@link NodeRecord#forfeits}. */
    @Tag(5)
    record Forfeit(@Tag(1) int disk, @Tag(2) int inARow) implements Entry {}

    @Tag(13)
    record Submit(
            @Tag(1) String identity,
            @Tag(2) Origin origin,
            @Tag(3) RunState state,
            @Tag(30) long leadersNonce,
            @Tag(31) @Nullable SubmitStamp stamp)
            implements Entry {
        public Submit(String identity, Origin origin, RunState state, long leadersNonce) {
            this(identity, origin, state, leadersNonce, null);
        }

        public Submit(String identity, Origin origin, RunState state) {
            this(identity, origin, state, 0);
        }

        boolean mayFollowAnotherTry() {
            return stamp != null && stamp.leadersNonce() != leadersNonce;
        }
    }

    @Tag(2)
    record Advance(@Tag(1) long run, @Tag(2) RunCommand command) implements Entry {}

    @Tag(7)
    record Move(@Tag(1) String sha256, @Tag(2) List<Integer> holders) implements Entry {}

    @Tag(22)
    record MoveAll(@Tag(1) List<Move> moves) implements Entry {}

    /** Takes a disk off the record of some blobs, since it is about to drop its surplus copies of them. */
    @Tag(21)
    record Trim(@Tag(1) int disk, @Tag(2) Set<String> hashes) implements Entry {}

    /** Gives no later run a number up to this one. */
    @Tag(12)
    record SkipRuns(@Tag(1) long lastRun) implements Entry {}

    /**
     * Adds what a recovery found of a run.
     *
     * @param queued what logs of format 7 have in place of a {@code start}: the state of a run that waited for its first turn
     * @param start given if the run is to wait in the queue again, or if what has no holder in {@code run} is to be computed again
     * @param moreFollows whether later entries bring more of its confirmed results
     * @param keepsEnd whether a run that had finished keeps that end while it makes good a loss; false in logs of format 7
     * @param keepsCancel whether a cancelled run that lacks results stays cancelled; false in logs before format 12
     * @param revives whether a run that an earlier recovery could not start may wait in the queue again; false in logs before format 14
     */
    @Tag(10)
    record Restore(
            @Tag(1) RunListing run,
            @Tag(2) @Nullable RunState queued,
            @Tag(3) @Nullable RunStart start,
            @Tag(4) boolean moreFollows,
            @Tag(5) boolean keepsEnd,
            @Tag(6) boolean keepsCancel,
            @Tag(7) boolean revives)
            implements Entry {
        public Restore(RunListing run, @Nullable RunStart start) {
            this(run, null, start, false, true, true, true);
        }

        public Restore(RunListing run) {
            this(run, null);
        }

        @Nullable
        RunStart startInAnyFormat() {
            return queued == null
                    ? start
                    : new RunStart(run.lifecycle().serial(), 0, RunStart.Stage.WAITING, queued, 0);
        }
    }

    /**
     * Does the same for many small runs, in their order.
     *
     * @param renews whether the retention rule counts afresh for the runs that this changes, as it did not before format 15
     */
    @Tag(20)
    record RestoreAll(@Tag(1) List<Restore> parts, @Tag(2) boolean renews) implements Entry {}

    /** Has some of a run's results name other copies of the same bytes, since those that they name are lost. */
    @Tag(61)
    record Mend(@Tag(1) String identity, @Tag(2) List<SavedResult> results) implements Entry {
        public static List<Mend> pagesOf(String identity, List<SavedResult> results) {
            return results.stream()
                    .gather(Gatherers.windowFixed(IndexUpdate.MOST_RESULTS))
                    .map(page -> new Mend(identity, page))
                    .toList();
        }
    }

    /**
     * Lets the group serve clients again.
     *
     * @param unmarked leaves the {@link LeaderHistory} as it is, as an imported entry must if its build noted no recoveries there
     * @param atMs by the leader's wall clock, or 0 in an imported entry
     */
    @Tag(4)
    record EndRecovery(
            @Tag(1) ClusterGeneration generation,
            @Tag(2) boolean unmarked,
            @Tag(3) long atMs) implements Entry {
        public EndRecovery(ClusterGeneration generation) {
            this(generation, false, 0);
        }
    }

    /** Is a leader's first entry. See {@link LeaderHistory}. */
    @Tag(15)
    record TermBegun(@Tag(1) long nonce) implements Entry {}

    /** Halts the group, since a node's disk was told of committed entries that this history lacks. */
    @Tag(16)
    record TwoHistories(@Tag(1) Address node) implements Entry {}

    /** Closes the group to clients until a recovery has ended, since its voters have come back with older data. */
    @Tag(57)
    record WentBack() implements Entry {}

    /** Names the nodes that did not answer a recovery. */
    @Tag(17)
    record Unanswered(@Tag(1) List<Address> nodes) implements Entry {}

    /**
     * Part of an entry that is too large for the log. That takes effect with the last of its {@link PartialEntries}.
     *
     * @param term of the leader that cut it
     * @param whole the hash of the encoded entry
     */
    @Tag(8)
    record Piece(
            @Tag(1) long term,
            @Tag(2) String whole,
            @Tag(3) int index,
            @Tag(4) int count,
            @Tag(5) byte[] bytes) implements Entry {}

    /** Sets {@link NodeRecord#account}, unless another process has joined with the disk since. */
    @Tag(1)
    record Accounted(@Tag(1) int node, @Tag(2) DiskReconciliation account) implements Entry {}

    /** Does as {@link Join} does, for a disk that is {@link DiskReconciliation#AHEAD}. As two entries, the second might be lost. */
    @Tag(18)
    record JoinAhead(@Tag(1) NodeIdentity who) implements Entry {}

    /**
     * Stands in an imported log for an entry that changed a run, and says what the earlier build made of it.
     *
     * @param run without its results, and with only the traces that were added
     * @param results those that are new or have changed, by their place
     * @param count how many results the run now has
     */
    @Tag(19)
    record Import(
            @Tag(1) RunRecord run,
            @Tag(2) SortedMap<Integer, SavedResult> results,
            @Tag(3) int count) implements Entry {
        /** Returns the whole record, given the run's state before. */
        RunRecord appliedTo(RunState before) {
            List<SavedResult> all = IntStream.range(0, count)
                    .mapToObj(place -> results.containsKey(place)
                            ? results.get(place)
                            : before.results().get(place))
                    .toList();
            return run.with(run.state()
                    .withResults(all)
                    .withTrace(before.trace().with(run.state().trace().results())));
        }
    }
    /** Lets runs out of the queue, or sends them back to it. */
    @Tag(40)
    record Reissue(@Tag(1) List<QueueTicket.Change> changes) implements Entry {}

    /** Starts a run again on another build, if it still has so many {@link Origin#earlierBuilds}. */
    @Tag(41)
    record Rewire(
            @Tag(1) long run,
            @Tag(2) int earlierBuilds,
            @Tag(3) Rewiring rewiring) implements Entry {}

    /** Applies a client's change, unless it is among the {@link RecentCommands}. */
    @Tag(45)
    record Once(@Tag(1) long nonce, @Tag(2) Entry change) implements Entry {
        /** Returns the change itself if it has no id. */
        public static Entry of(@Nullable CommandId id, Entry change) {
            return id == null ? change : new Once(id.nonce(), change);
        }
    }

    /** Deletes a run with its twin, unless {@link Deletions#objectionTo} objects. */
    @Tag(30)
    record Delete(@Tag(1) String identity) implements Entry {}

    /** Repeats what has been committed before: in another history, or in this one, whose log then shows that it was. */
    @Tag(31)
    record AddTombstones(@Tag(1) Tombstones tombstones) implements Entry {}

    /**
     * Changes a run's {@link Holds}. An empty reason only releases them.
     *
     * @param seen the holds that the client knew of. No other is lifted, but for one of version 0.2.0, which is older than any request.
     */
    @Tag(38)
    record ChangeHold(
            @Tag(1) String identity,
            @Tag(2) String reason,
            @Tag(3) long leadersNonce,
            @Tag(4) List<Holds.Hold> seen) implements Entry {}

    /** Adds to the {@link Holds} those that only the runs' own records show. */
    @Tag(39)
    record AdoptHolds() implements Entry {}

    /** Sets {@link Lifecycle#hold}, unless that has a later change. Only logs before format 11 have it. */
    @Tag(32)
    record Hold(
            @Tag(1) String identity,
            @Tag(2) String reason,
            @Tag(3) long atMs) implements Entry {}

    /** Sets the {@link RetentionRule}, and ends the {@link Deletions#suspension} if that is the one that it {@code confirms}. */
    @Tag(33)
    record Retain(
            @Tag(1) long keepMs,
            @Tag(2) boolean awaitsArchive,
            @Tag(3) long confirms) implements Entry {
        public Retain(long keepMs, boolean awaitsArchive) {
            this(keepMs, awaitsArchive, Deletions.NOT_SUSPENDED);
        }
    }

    /** Sets the {@link Deletions#suspension}. It is a recovery's first entry. */
    @Tag(60)
    record SuspendDeletions(@Tag(1) long suspension) implements Entry {}

    /** Keeps the retention rule from the runs that there are. See {@link Deletions#doubtedUpTo}. */
    @Tag(62)
    record ColdStart(@Tag(1) long suspension) implements Entry {}

    /**
     * Adds some {@code runs} to {@link RetentionRule#archived}, and takes out those that are {@code lacking}, if the {@code archive} is still the cluster's.
     *
     * @param isChecked see {@link RetentionRule#reportsAreChecked}
     */
    @Tag(35)
    record Archived(
            @Tag(1) NumberRanges runs,
            @Tag(2) List<Long> lacking,
            @Tag(3) long archive,
            @Tag(4) boolean isChecked) implements Entry {
        public Archived(NumberRanges runs, List<Long> lacking, long archive) {
            this(runs, lacking, archive, true);
        }
    }

    /** Changes the {@link Safeguards}. The time is by the leader's wall clock. */
    @Tag(36)
    record Safeguard(
            @Tag(1) Safeguards asked,
            @Tag(2) boolean replaces,
            @Tag(3) long atMs) implements Entry {}

    /** Has the {@link RetentionRule} wait until each run is reported anew. One that {@code disputes} is from a folder that names another archive. */
    @Tag(37)
    record AwaitArchive(@Tag(1) boolean disputes) implements Entry {}

    /** Moves the {@link RetentionRule}'s clock, if it still shows {@code fromMs}, and deletes the runs whose time is up, but for the {@code spared} identities. */
    @Tag(34)
    record Age(
            @Tag(1) long fromMs, @Tag(2) long toMs, @Tag(3) Set<String> spared) implements Entry {
        public Age(long fromMs, long toMs) {
            this(fromMs, toMs, Set.of());
        }
    }
}
